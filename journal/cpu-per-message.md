# CPU per message

## Roofline

CPU microseconds for the whole cluster, with 1.3 recipients. Unit costs are the cheapest variant in single-purpose
benchmarks; estimates are marked. An `inbound` message has 11 KB of text and 10 KB of attachments on average, and its
costs for text are scaled from `corpus`.

| Step | `corpus`, 5.5 KB | `inbound`, 21 KB |
|---|---|---|
| SMTP transaction on an open connection | 30 | 30 |
| Connections: 0.51 per message, 86 each | | 44 |
| TLS handshakes: 0.11 per message, 280 each | | 31 |
| Reading and decrypting the larger body (estimate) | | 15 |
| zstd, and one decompression | 26 | 85 |
| Sending one copy, writing two, and a share of their fsyncs (estimate) | 40 | 73 |
| Parsing, scoring and the signature scan | 38 | 93 |
| Mailbox record: 9 per write, on 3 replicas | 35 | 35 |
| A share of a Raft operation (estimate) | 20 | 20 |
| Parsing again for the index | 21 | 43 |
| Inverting extracted terms: 55 per recipient | 72 | 98 |
| Total | 282 | 567 |

The first roofline for `corpus` was 368. It parsed once per recipient and inverted on two members, which the code no longer does.

| Other lower bounds per message, counted from the design | `corpus` | `inbound` |
|---|---|---|
| System calls: two reads and two writes per transaction, about 8 per connection and 8 per STARTTLS. Batches share the others | 4 | 9 |
| Copies of the raw body: from the socket | 1 | 1 |
| Copies of the compressed body: into and out of a socket, and into two files | 4 | 4 |
| Disk bytes per message byte: two compressed bodies | 0.84 | 1.04 |
| Bytes between nodes per message byte: one compressed body | 0.42 | 0.52 |

System calls and copies were not measured. [Performance](../docs/performance.md) has the measured CPU and bytes, which
also include the index, its merges, Raft and mailbox records.

## Legitimate mail

Under overload the nodes should take legitimate mail, which averages 38 KB: 19 KB of text and 20 KB of base64. The node
columns are shares of one 30 s profile each of `peak --nodes 3 --spam-share 0`, on two machines. Both runs cost 1,630 µs per
message without postponed writes. The bounds come from single-purpose benchmarks on the same busy hosts, so they are higher than above.

| Step | Bound, µs | On a node before | After [decoded base64](body-compression.md#base64) and [block scans](mime-extraction.md#scanning-in-blocks) |
|---|---|---|---|
| zstd, and one decompression | 118 | 10.1% | 8.5% |
| Parsing, scoring and the signature scan | 78 | 7.9% | 6.9% |
| Index: analysis and both copies, for one recipient | 139 | 10.2% | 8.9% |
| Writing and syncing two copies of 20 KB | 47 | 9.1% | 7.7% |
| Reading bodies | 5 | 1.8% | 1.9% |
| SMTP, TLS and all socket reads (estimate) | 70 | 10.9% | 12.5% |
| JIT compiler and garbage collection | 0 | 14.6% | 10.7% |
| Raft, mailbox state, readers, transport and scheduling | 55, without readers | 35.4% | 42.9% |

The guess that per-byte work sets the cost of large mail was half right: the first five steps were 39%. All array copies
together were under 2%, and the largest one 0.2%, so the buffers stayed as they are. Decompressing chunks again for scoring was 0.9%,
and fell below 0.35% with the new codec, so no cache of chunks was built then.

In isolation the changes save 88 µs, or 5% of a message. Whole runs could not resolve that. One machine had peaks of 880/s per
core with them and then 545 without; the other had 548 without and then 420 with them. Both became slower between the runs, for an unknown reason.
What resolved 3% was one JVM that loads each build in its own class loader and alternates between them every 100 messages.

| Thread CPU µs, three interleaved rounds | Page cache | With `fallocate` | `O_DIRECT` |
|---|---|---|---|
| Append 128 KiB and sync | 180; 147; 594 | 155; 129; 544 | 152; 104; 143 |
| Read 8 KiB of it | 4; 5; 5 | 4; 4; 4 | 27; 32; 38 |

Except in the third round, which probably met [hypervisor faults](#the-page-cache-of-a-virtual-machine), direct writes would save about 11 µs per message.
Every read of recent mail would cost 27 µs more and a disk access. Preallocation would save 7 µs, but a segment's size is how a truncation is detected. Neither was built.

## First profiles

5 nodes of one core each on a shared virtual machine. Equal runs on different hosts differed by up to 1.5x, so the
decisions below rest on shares within one profile.

| Finding | Change | Effect |
|---|---|---|
| Lucene's inverter ran twice per recipient and led the profile | [Own inversion](index-inversion.md) | See there |
| Writing bodies to the page cache took 6-7%; the log's thread 9-10% in all | zstd level 1 per record | zstd takes 3.7%, the log's thread 5.4%. Disk bytes per message byte: 2.9-3.1 before, 2.3 after |
| RocksDB compaction took 7-9% | A base level as small as level 0 | Not measured by itself |
| An append per 4 ms and a delivery flush per 40 ms at any load | Up to 16 and 60 ms near saturation | Not measured by itself. 20 and 80 ms used too much of the target delay: with one entry node, `OverloadTest` fell to 82% of capacity |
| Page faults on first touch | Transparent huge pages | 763 against 861 µs on two different hosts, which is within their spread. Not kept |

LZ4 was not tried. Without compression the disk target of 2.5x is out of reach, so there is no switch for it.

## Background threads

On one core, a Lucene merge and the JIT compiler took 41% and 31% of the CPU during a storm, and the event loop 14%.
Admission saw the loop's delay and closed: goodput was 63% of peak. Indexing was not deferred either, because deferral
began at a load of 0.9 and connections are refused from 0.6. Deferred tasks and merges now run at nice 10, and deferral
begins at 0.5. The two were changed together, and so was the generator's retry mix. Goodput in a 2-minute surge went from 90% of peak to 157%.

## The JIT compiler

The compiler needs over 45 CPU seconds per node, and more whenever the traffic changes. It took 37% of a one-core node
after a minute of load, 4-12% after three minutes, and 50% of a half-core node at the start of a tenfold surge.
A restarted node is therefore slow for minutes, and short benchmarks understate the peak.

Four 3-node clusters side by side on one saturated host, twice, in the first 135 s:

| Options | Compiler seconds | Other CPU per message in the last 45 s, µs |
|---|---|---|
| Default | 141; 133 | 1,601; 1,741 |
| Less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=7`) | 79; 79 | 2,196; 1,920 |
| The same without uncommon traps | 87; 84 | 1,965; 1,827 |
| C1 only | 13; 12 | 2,054; 1,997 |

Each saves start-up time and costs 5-37% for good. Nodes run for months, so the default stays.

## Measuring small changes

One virtual machine's speed varied by 1.6x within an hour, and two clusters side by side starved each other's JIT
compilers. What worked was a temporary build that switches a change on and off every 2, 4 or 8 s during one
`bench peak`, while a script sums each thread's CPU time by window. Several changes share a run with different periods.
Figures are µs per message from one run each.

| Change | Without | With |
|---|---|---|
| The index reads up to 256 bodies per step, by size, instead of 29. `corpus`: read threads per indexed delivery | 10.8 | 7.0 |
| The same: index worker per delivery; deliveries indexed per accepted message | 70; 1.20 | 64; 1.87 |
| A saturated loop [polls its sockets](threads-and-batches.md#polling) every 3 ms. Event loop, `corpus`; `inbound` | 223; 509 | 207; 478 |
| Lingering [follows the partners' backlog](threads-and-batches.md#when-to-linger). `inbound`, without the compiler | 655 | 628 |

These were judged by their share of the profile before the change, or in isolation:

| Finding | Change |
|---|---|
| On heaps up to 512 MiB, Netty allocated and cleared each 32 KiB receive buffer: 0.9-1.1% | `io.netty.allocator.lowMemory=false` |
| The log read RocksDB before each fsync, for an earlier copy of the batch: 0.7-0.9% | The highest sequence per stream and pair proves a batch new |
| Dot unstuffing made three buffer calls per line: 0.7-0.9% | It searches the array for a line feed and a dot |
| A small body was copied to trim its buffer: 2-3% of allocation | The first buffer has the exact size |
| Each chunk forced a batch, also on a saturated node | Chunks linger there. Not measured by itself |
| The index read and decompressed attachments to find their end | [Scoring tells it where to stop](large-bodies.md#measured) |
| Compaction took 5% for `corpus` | See below |

Eight million mailbox entries in a single-purpose benchmark, with 12.8 MB memtables:

| Compaction | µs per entry | Written, GB | Seek, µs |
|---|---|---|---|
| Leveled: 4 files in level 0, multiplier 10 | 5.7 | 3.2 | 102 |
| Leveled: 8 files, multiplier 4 (chosen) | 3.5 | 2.2 | 125 |
| Universal | 2.0 | 1.4 | 127 |

Universal compaction can need free space as large as the store, which the disk reserve does not cover.

### Clusters side by side

Options of the JVM cannot be switched during a run. For them, two or three 3-node clusters take the same fixed rate on one host, and
their nodes move to the next of six cores every 2 s. The host's drift then affects all alike: the event loop's CPU time per message follows
the other clusters' within about 2%, while it varies by 20% between periods. With a fixed assignment of cores, the cluster that shared them most lost whatever its options.

| Tried this way, one run each | Result |
|---|---|
| `SCHED_BATCH` for all threads | A quarter fewer thread switches, but only 1-2% less CPU on the event loop. Not kept |
| Huge pages for `malloc`, with Netty's pooled allocator | No difference in two periods, after which the disk was full |
| Delivery rounds twice as long | The same |

## The page cache of a virtual machine

Our hosts take free memory back, so each new page of the page cache costs a fault in the hypervisor, even on a machine that has
used all its memory before. A server's page cache is always full, and reuses its pages. Reading sparse files as large as the
memory before a run reproduces that. The log's write thread fell from 14% to 7% of the CPU for `inbound`. This is a
change of method, not a gain, so the baseline and Postfix get it too. Deleting a run's data frees memory again: page allocation
took 2.1% of the CPU in a machine's first run (`surge`), and 3.8% and 5.6% in the next two (`peak`, larger mail).

## Largest remaining gaps

CPU µs per message by thread on saturated one-core nodes, one run each.

| Threads | `corpus` | `inbound` |
|---|---|---|
| Event loop: SMTP, TLS, zstd, transport, Raft and mailbox state | 161 | 321 |
| Index: reads, inversion, commits and merges | 93 | 149 |
| Scoring | 30 | 69 |
| Writes and fsyncs of both logs | 26 | 51 |
| JIT compiler | 21 | 44 |
| Garbage collection, RocksDB flushes and compactions | 19 | 28 |

No function has more than 4% of a profile. zstd is the largest single part, at about a tenth for `inbound`, and
[its alternatives cost disk space](body-compression.md). Small nodes and large clusters pay more, because their batches are smaller.

A healthy half-core node in minute 4 of a `bad-day` on 40 machines (9091e3e), from one profile:

| Work | Share of the CPU |
|---|---|
| Raft, its log and mailbox state | 16% |
| Index, with the log's reads | 12% |
| Refusals, and their gossip | 11% |
| SMTP, TLS and socket reads | 10% |
| Writes and syncs of the message log | 9% |
| Scoring | 6% |
| zstd | 5% |
| IMAP sessions | 5% |
| JIT compiler and garbage collection | 5% |
| Transport, timers and scheduling | The rest |

Merging gossiped refusals took 1.4%, one cache miss after another. A first pass now only loads their buckets. With a cold cache, a key
takes 145-242 ns instead of 397-467, in two alternating runs each.

## One client for Postfix and Stageflow

A closed-loop Python client replayed the corpus to 10,000 mailboxes, without TLS or readers. Each system ran on the same three cores,
alternately: 4,000 messages for Postfix + Dovecot, and 30,000 or 90,000 for three nodes after a warm-up of up to 300,000. CPU ms per
accepted message include the index and the JIT compiler, but not mailbox writes that were still postponed.

| Connections | Postfix + Dovecot | 0.1.0 | Now | Postfix + Dovecot divided by now |
|---|---|---|---|---|
| 33 | 5.04; 4.61; 7.46 | 0.70; 0.66; 0.86 | 0.51; 0.44; 0.60 | 9.9; 10.4; 12.4 |
| 600 | 5.79; 6.54; 7.29 | 0.39; 0.42; 0.41 | 0.39; 0.36; 0.42 | 14.8; 18.2; 17.5 |

The target of 20 is missed. These messages have 5.5 KB, so the work on large mail saves only about 7 µs of each. With 600 connections
the nodes deferred 0.7-5.9% of the messages, and 0.1.0 at most 0.2%.

The same comparison for ec4c16c, on another 8-core machine, after a warm-up of about 500,000 messages:

| Connections | Postfix + Dovecot | Stageflow | Ratio | Ratio 20 minutes earlier, with 61c1214 |
|---|---|---|---|---|
| 33 | 8.32; 7.12; 8.84 | 0.64; 0.67; 0.60 | 13.1; 10.6; 14.8 | 11.3; 12.2; 13.7 |
| 600 | 7.32; 7.87; 9.61 | 0.40; 0.34; 0.42 | 18.2; 23.4; 22.8 | 19.3; 22.7; 23.3 |

The median exceeds 20 only with 600 connections, where the nodes deferred 0.5-7% of the messages. Stageflow's figures are no lower than
before, and Postfix's are higher. No earlier build ran on this machine, so the higher ratio does not show a gain. With 33 connections, a
node's batch has at most 11 messages.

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

## Largest remaining gaps

Shares of all CPU in the last profiles of saturated one-core nodes, one run each. The `inbound` one precedes the longer
batch intervals.

| Part | `corpus` (19daa67) | Its share of the roofline | `inbound` (599219d) | Its share of the roofline |
|---|---|---|---|---|
| Index | 30%; analysis is 19% | 33% | 16% | 25% |
| SMTP, sockets and TLS | 15.5% | 11% | 21% | 21% |
| Log writes | 6.8% | 14% | 15% | 13% |
| Scoring | 7.8% | 13% | 8.3% | 16% |
| Raft and mailbox state | 10.4% | 20% | 9% | 10% |
| JIT compiler | 9.6% | None | 10% | None |

No part dominates any more. In order of what they cost a deployment:

1. Overload. Refusals and the shift to larger messages take a quarter to a third of the goodput once the index is at its cap.
2. Small nodes and larger clusters, whose batches are smaller. An `inbound` message cost 1,220 µs on 25 half-core nodes,
   against 900 on 5 one-core nodes.
3. Tokenizing for the index, which repeats a parse that scoring has done.
4. The JIT compiler in a node's first minutes.

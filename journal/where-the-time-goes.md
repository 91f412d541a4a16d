# Where the time goes

`bench bad-day --time-table` prints the table for a run. Add one here after each big change, with the build and the machines.

## The limit

The least CPU time that we think the work needs, on one core of an AMD Zen 4 virtual machine. About a third of it is estimated.

| Unit | µs | Parts |
|---|---|---|
| Accepted message | 138 | The kernel's side of SMTP 47 (a discarding server in C), TLS 26, parsing, admission and routing 25, mailbox records and Raft 20, wake-ups and garbage collection 20 |
| KB of it | 7 | Per average `inbound` message: zstd 44, one pass for score and index 42, two index copies 33, two log copies 33 |
| IMAP session | 900 | Eight round trips and one Raft operation. An estimate, without the TLS handshake of about 170 |
| Refused connection | 14 | The kernel's part |

That is 335 µs for an `inbound` message with its readers. The bad day accepts larger messages and refuses five connections for each, which makes 493.
The constants do not follow the host's speed, so compare ratios only between runs on one kind of machine.

## b4d3e84c at full size

One run per size, before `--time-table` existed: thread samples came from a script, and work categories from async-profiler on 5 to 16 nodes.
Each three-core machine ran two half-core nodes on one CPU, or up to eight quarter-core nodes on two. 4% of the nodes, and at least two, had a tenth of their CPU.
**Only the smallest run was valid, and all four failed.** A disk nearly filled among the 300. The quarter-core nodes were still compiling, and their generators lagged.

| | 16 x 0.5 cores | **300 x 0.5** | 40 x 0.25 | 1,000 x 0.25 |
|---|---|---|---|---|
| Peak, messages/s per core | 413 | 407 | 162 | 141 |
| Legitimate messages/s per core in the overload, before the verdict | 442 | **380** | 176 | 75 |
| Duration with postponed work; limit, s | | **450; 90** | | |
| Indexed on half; 90%; all nodes, s after the load | 70; 121; 121 | 101; 151; 175 | 90; 107; 127 | 64; 119; 191 |
| Acknowledgment: median; p99, s | 0.17; 0.57 | 0.17; 0.60 | 0.33; 1.1 | 0.44; 1.4 |
| Delivery: median; p99, s | 1.7; 9.0 | 1.7; 4.5 | 2.3; 5.6 | 3.0; 7.1 |
| IMAP command: median; p99, s | 0.17; 1.6 | 0.19; 1.7 | 0.27; 1.8 | 0.37; 3.1 |
| Oldest undelivered message, s; the verdict allows 30 | 48 | 49 | 72 | 202 |
| Attempts that slow nodes left unanswered | 95% | 68% | 22% | 3% |
| Computing; kernel and tunnel; steal; idle; disk | | 63%; 28%; 6%; 3%; 0.1% | | |
| **CPU µs per accepted message**, without the postponed index | 1,435 | **1,754** | 2,770 | 3,985 |
| Bytes: TLS, zstd, page cache, score, index | 415 | 404 | 437 | 359 |
| Client sockets, SMTP, refusals | 230 | 264 | 341 | 436 |
| Wake-ups, interrupts, event loop | 186 | 218 | 409 | 640 |
| RPC, routing, heartbeats, gossip | 107 | 188 | 284 | 772 |
| Mailbox records, RocksDB | 91 | 182 | 126 | 191 |
| Message log, index scheduling | 130 | 159 | 262 | 385 |
| IMAP | 99 | 142 | 203 | 293 |
| Raft | 83 | 97 | 246 | 402 |
| JIT compiler, garbage collection, monitoring | 95 | 102 | 458 | 506 |
| Writes to peers; fsyncs, per message | 1.0; 0.22 | 2.7; 0.29 | 3.1; 0.53 | 10.9; 0.91 |

The 450 s are 362 s of load, in which 26.5 million messages of 38 KB were accepted, and 88 s of all 144.6 cores for the postponed index.

| The last ones | Cause |
|---|---|
| Deliveries on 300 nodes | A fault: the slow nodes. The median writer's oldest message was 6 s old |
| Deliveries on 1,000 nodes | Waiting for others. A slow node had about the CPU that an idle one needs, and 951 of 960 healthy writers held mail for over 100 s |
| The index on 300 nodes | More work: five of the last six started with 59,000 to 74,000 items, and the median node with 53,000 |
| One partition | More work: 1.8 times the median. Its index was 146 s behind at the peak, before any fault |

So the machines are busy, and each needs less to do. Only 23% of their time touches a message's bytes; the rest is paid per event.
The cost of talking to peers is the part that grows with the cluster. Larger nodes do not help yet: six cores reached 80-85% of the peak per core of one, an eighth of them idle.

## Corrections to the benchmark

These change the method, and are no gain. Figures from before and after them are not comparable; run the older build with `--node-build`.

### A late index passed the verdict

Among the 300, `bench` judged the index complete. 100 s later the hot partition reported 80,000 items, up to 750 s old.
Only a partition's leader reports its backlog, and that left two holes.

| Hole | Evidence | Now |
|---|---|---|
| One sample with no old item ended the recovery. A new leader reports an age of 0 until it has polled the members | In the simulation, a backlog of 40 s read 0 for 0.2 s after a change of leader, and for 2 s if the old leader was paused | The recovery needs 15 s without a report. A later report that lasts 5 s and passes the deadline fails the run |
| Each machine waited for its own nodes to drain. A backlog escaped if its leader moved to a machine that had finished | From the code. An age of 750 s reaches back to the first peak, so the drain after that peak must have missed it, or the report was false | The machines repeat the wait until none finds a backlog |

The run's data is gone, so this is the likely cause and no proof. A false report is possible too: an output with one copy counts as unindexed while
its holder is unreachable. The 15 s of confirmation are left out of the cost of the postponed work, because half of peak costs more per message than the peak and would inflate it.
The node's gauge still reads 0 in that gap, which can restart the timer of an alert.

### IMAP latency

A p99 above 500 ms on healthy nodes now fails a run. The first version timed only the commands of established sessions. A server that delays its
greeting or refuses sessions would have passed it, so `LOGIN` now includes everything since the connect, and a failed session adds a command of 30 s.

### Waking the generator

On loopback, the node that writes a reply also wakes the generator's thread, and often a halted virtual CPU. In profiles that was 4% of a node's CPU on a
quiet host and 10-16% on a busy one. The generator now never waits on a socket: it polls, and sleeps 0.2 ms on a timer after an empty poll. Readers moved to the same
kind of event loop, and use TLS with full handshakes; an earlier prototype put that at 4-7% of the CPU.

Three pinned one-core nodes of b4d3e84c on tmpfs, 400 messages/s, a generator on two CPUs. Four alternating runs of 13 s:

| Generator | Node µs per message, in the threads that serve sockets | Generator's cores | Median IMAP command, ms |
|---|---|---|---|
| Blocks in `epoll_wait` | 762; 869; 663; 967 | 0.53-0.65 | 0.7-0.9 |
| Spins, with `sched_yield` | 849; 768; 684; 949 | 2.0 | 0.6-0.8 |
| Polls | 866; 988; 746; 947 | 0.55-0.93 | 0.9-1.2 |
| **Polls, and readers use TLS** | 819; 767; 699; 782 | 0.57-0.65 | 1.1-1.2 |

**This did not resolve the effect on the nodes**, nor did three longer rounds of total CPU: other work on the host moved each variant by more than the variants differ.
The mechanism holds, though: in 800 samples of the loops' `wchan`, none was in `epoll_wait`. The runs do show the costs. Polling adds about 0.3 ms per round trip. Spinning takes every CPU that the generator may use, which it would have to share with its own
readers and, on small machines, with the network tunnel. Without CPU limits, as in the demo, the generator still blocks.

### Disk bytes

`bench` reported 3.4 disk bytes per message byte at the peak, and the device received 1.4 to 1.8. The Raft log padded its segments with one write of 256 KiB, for which Linux
allocates one large folio, and `/proc/PID/io` charged the whole folio for each append. The padding is now written page by page. At 300 messages/s on three nodes, where syncs
are small, the charge fell from 10.0 and 9.9 to 2.7 and 2.9 in alternating runs. It saves no CPU and no device traffic. `bench` now reads the device's own counter.

## 16 nodes after the starved-node design, credits and cycles (07fe7620)

`bench bad-day --nodes 16 --node-cores 0.25 --heap-mib 768 --warm-up 150s --duration 90s --pin --cgroup DIR --check-one-in 97 --time-table`, one run on
16 otherwise idle Xeon CPUs. **The data was on tmpfs, so fsync was free**; the table shows shares, and is no figure of the product. A first attempt with half-core
nodes on a disk filled its 67 GB before the overload began, at a peak of 1,320 messages/s per core.

| Phase | first_peak | bad_day | recovery | second_peak |
| --- | --- | --- | --- | --- |
| Accepted messages; mean KB | 161,711; 23 | 379,048; 38 | 91,783; 23 | 172,475; 23 |
| Cores | 4.0 | 3.6 | 4.0 | 4.0 |
| Load, s | 60 | 91 | 65 | 60 |
| **With postponed work on all cores; limit, s** | 60; 14.0 (4.3x) | 118; 49.0 (2.4x) | 65; 7.9 (8.3x) | 60; 15.0 (4.0x) |
| Delivered on half; 90%; all nodes, s after the load | 1; 1; 1 | 1; 1; 1 | 0; 1; 1 | 1; 1; 1 |
| Indexed on half; 90%; all nodes, s after the load | 1; 2; 2 | 47; 49; 49 | 2; 2; 2 | 2; 3; 3 |
| Acknowledgment: median; p99, ms | 93; 481 | 105; 430 | 54; 246 | 75; 389 |
| Delivery: median; p99, ms | 885; 3064 | 950; 3195 | 643; 1409 | 766; 2212 |
| IMAP command: median; p99, ms | 101; 700 | 95; 823 | 45; 334 | 76; 639 |
| Computing | 79.8% | 82.7% | 71.5% | 78.8% |
| Kernel: sockets, files and wake-ups | 10.3% | 12.2% | 8.4% | 11.5% |
| Steal, which can overlap those two | 7.3% | 3.9% | 1.6% | 3.6% |
| Waiting for the disk | 0.0% | 0.0% | 0.0% | 0.0% |
| Waiting for work, or for other processes | 2.6% | 1.2% | 18.4% | 6.0% |
| Meanwhile, the block device was busy | - | - | - | - |
| **CPU µs per message; limit** | 1362; 347 | 803; 460 | 2508; 343 | 1298; 348 |
| `event-loop` | 652 + 106 (3873) | 379 + 59 (2566) | 864 + 154 (6577) | 588 + 103 (3523) |
| `worker-low` | 136 + 1 (4148) | 0 + 0 (26) | 555 + 1 (7084) | 142 + 1 (3312) |
| `C2 CompilerThre` | 98 + 1 (2375) | 57 + 1 (2059) | 156 + 2 (2153) | 46 + 1 (1089) |
| `worker` | 55 + 1 (1186) | 58 + 1 (1315) | 66 + 2 (938) | 54 + 1 (965) |
| `ForkJoinPool` | 54 + 4 (2109) | 22 + 1 (1093) | 62 + 4 (1396) | 49 + 4 (1618) |
| `log-write` | 24 + 14 (1201) | 19 + 17 (1148) | 35 + 17 (944) | 23 + 13 (950) |
| `rocksdb:low` | 22 + 2 (549) | 16 + 1 (769) | 107 + 9 (1388) | 29 + 2 (689) |
| `index-commit` | 27 + 1 (756) | 6 + 0 (409) | 112 + 7 (1480) | 27 + 2 (596) |
| `smtp-accept` | 6 + 8 (1729) | 11 + 31 (1839) | 8 + 11 (2187) | 5 + 8 (1475) |
| `log-read` | 18 + 8 (952) | 8 + 4 (561) | 63 + 28 (1386) | 17 + 8 (707) |
| `VM Thread` | 27 + 0 (193) | 18 + 0 (144) | 47 + 0 (280) | 26 + 0 (169) |
| `worker-due` | 0 + 0 (0) | 34 + 0 (1154) | 19 + 0 (440) | 0 + 0 (0) |
| `Lucene Merge Th` | 0 + 0 (0) | 0 + 0 (0) | 35 + 10 (423) | 49 + 12 (2116) |
| `stage-score` | 10 + 0 (224) | 16 + 0 (414) | 9 + 0 (97) | 10 + 0 (204) |
| Other and ended threads | 87 | 44 | 123 | 76 |

Thread rows give µs per accepted message: user code + kernel (waiting for a CPU). Shares are of the healthy nodes' allowance.

The run was valid and **failed**: IMAP p99 was above 500 ms in the overload and at both peaks, and healthy nodes left 0.10% of the attempts without a reply (limit 0.01%).
The oldest message waited 4.6 s, and the worst minute had 148% of peak. The slow nodes left 36% unanswered. There was no tail: all nodes finished within 2 s of each other.

The nodes compute, and the event loop alone is 55% of a message in the overload. It holds TLS, SMTP, compression, Raft, applying and queries, so a profile of that thread comes next.
It waits for the CPU six times as long as it runs, which is also where IMAP's latency comes from: four nodes share a CPU, and a command visits 7 to 12 loops.
The cause of the unanswered attempts on healthy nodes is not established. Goodput fell to 511/s in the second before their largest burst.

### Cycles in the bad day

9165da23 on a 32-core EPYC machine whose CPUs waited for the host for 10-24% of the time. Sixteen half-core nodes, 45 s at an assumed peak: 80,000 attempts/s, which was about 20 times the goodput.
All runs are therefore invalid. Three alternating pairs, while the host grew quieter:

| | Cycles off | Cycles on |
|---|---|---|
| Goodput, messages/s | 2,514; 3,397; 3,960 | 2,642; 3,814; 4,135 |
| Oldest undelivered message, s | 9.0; 6.3; 6.2 | 8.7; 6.1; 6.2 |
| IMAP median, ms | 120; 68; 57 | 143; 118; 113 |
| IMAP p99, ms | 971; 647; 606 | 680; 721; 618 |
| Attempts on healthy nodes without a reply | 41%; 26%; 20% | 4.7%; 2.6%; 2.1% |

The goodput follows the host, not the switch. Cycles double the median IMAP command and leave its p99, and they answer far more senders, so they stay on.
That the accept thread loses so much without them suggests that the event loop's nice value of -12 starves it; nobody has tested that.

### A comparison that did not finish

Three alternating pairs of b4d3e84c and 85ec5215 on 16 half-core nodes (`--warm-up 2m --duration 90s`) each had a timeout of 540 s. Such a run needs about 720 s,
and the time for stopping then cut off the output of five. **There is no ratio of the two builds yet.** The one surviving output is b4d3e84c's under the new generator: a peak of 5,464/s,
goodput 5,264/s, the oldest message 38 s, IMAP p99 1,180 ms, 81% unanswered on slow nodes and **none on healthy nodes**. So the unanswered attempts on healthy nodes are probably a regression.

## 100 nodes on separate machines (38ef07e6)

Questions, written before the run. One machine holds 30 nodes, where most records need no relay and wake-ups cost a tenth of what they did among the 300.

1. What is the ratio to b4d3e84c on the same machines?
2. Do the unanswered attempts and IMAP's p99 also fail where nodes have their own kernel and disk?
3. What do the overload and the postponed index spend their CPU on, once nearly every delivery is relayed and every read remote?

Those shares stop growing at about 100 nodes, so 50 three-core machines answer this.

A message costs twice as much there as on one machine, which suggests cold caches. So a further question for the same machines: do more inlining, `SCHED_BATCH`, longer cycles
or rarer appends gain there, although they gained nothing locally? One of each machine's two nodes gets a variant, and the other is its control.

### Answers

`bench bad-day --hosts ... --nodes 100 --pin --cgroup DIR --node-cores 0.5 --heap-mib 1024 --warm-up 3m --duration 3m --check-one-in 997 --time-table`, on 50 three-core AMD EPYC
virtual machines, with steal under 1%. **One run per build**, in the order of the second, first and third column, all valid. The third had the variants below on half of its nodes.

| The overload | b4d3e84c | 38ef07e6 | 970f1ece |
|---|---|---|---|
| Verdict | Failed: IMAP | Passed | Passed |
| **Legitimate messages/s per core** | **447** | 390, or about 447 without the probe's error | **543** |
| Peak per core | 463 | 467 | 520 |
| Duration with postponed work; limit, s | 212; 49 | 244; 49 | 184; 52 |
| Indexed on half; 90%; all nodes, s after the load | 66; 74; 78 | 59; 64; 67 | 3; 5; 14 |
| Acknowledgment: median; p99, ms | 167; 549 | 133; 449 | 78; 279 |
| IMAP command: median; p99, ms | 183; 1,147 | 66; 399 | 34; 204 |
| Oldest undelivered message, s | 22.9 | 5.0 | 4.0 |
| Attempts without a reply on slow nodes | 60% | 40% | 36% |
| Computing; kernel; idle or the tunnel | 66%; 27%; 6% | 64%; 27%; 8% | 64%; 26%; 8% |
| CPU µs per message during the load | 1,650, with under half of the index | 1,641, likewise | 1,567, with nearly all of it |
| Writes to peers; fsyncs; thread switches, per message | 1.9; 0.28; 5.1 | 2.2; 0.29; 5.2 | 1.5; 0.32; 6.7 |

1. **The starved-node design, credits and cycles turned a failure into a pass, and gained no throughput.** The gain of the third column is mostly the index, which no longer reads bodies.
2. Neither failure of the 16 quarter-core nodes appears where two nodes share a CPU instead of four.
3. The profile is flat. In the third run the largest parts were SMTP with its refusals 10%, scoring with the index's terms 10%, client sockets 10%, the rest of the index 7%, the message log 7%, Raft 6% and
   its log 2%, wake-ups 5%, interrupts 5%, TLS 5% and compression 4%.

The 390 includes 315 µs per message for postponed mailbox writes, of which these builds have none. The probe always measured mailboxes with mail first, so any decaying background work became its result.
I took it for real work at first. It now alternates the order.

| Variant on one node of a machine, against the other | Pairs | Accepted in the overload | Its CPU | Decision |
|---|---|---|---|---|
| The JDK's inlining limits | 13 | -1.9% ± 2.0 | +2.1% | No: the guess that less inlining costs more with cold caches was wrong |
| `SCHED_BATCH` | 12 | +3.5% ± 2.6 | -0.8% | 16% fewer thread switches, and no clear gain |
| Cycles of 30 ms | 10 | +9.1% ± 4.1 | +0.5% | A lead. The neighbour pays for part of it |
| Appends every 120 ms | 11 | -26% ± 1.8 | -6.6% | The admission window takes the linger for load, so this says nothing about its cost |

The uncertainties are standard errors. Pairing on one CPU resolves about 5% in a single run, whereas machines differ by 30%.

## Batching in an overload, on 72 nodes

Question, written before the runs: do longer cycles and rarer appends on *all* nodes gain, and within the limits of latency? One machine could not resolve it, and the pairs above cannot either,
because a node's peers pay for its packets. Two runs on 36 machines, with and without `disabled_mechanisms=overload_batching`.

403b78a8, one valid run each, with an overload of 2 minutes; both passed.

| | With | Without |
|---|---|---|
| Legitimate messages/s per core | 655 | 598 |
| Peak per core, which the switch should not affect | 537 | 510 |
| CPU µs per message | 1,259 | 1,383 |
| fsyncs; thread switches, per message | 0.22; 5.2 | 0.27; 5.6 |
| p99 of acknowledgments; of IMAP, ms | 375; 276 | 334; 257 |

The gain is 4% relative to each run's peak, and 10% otherwise. It stays on.

## 300 nodes after the read path, summaries and batching

Questions, written before the runs. The project's number is defined at this size, and no smaller cluster has its two relay hops over 1,200 partitions.

1. Does `bad-day` pass on 300 nodes, and what is the ratio to b4d3e84c on the same 150 machines?
2. Where does the time go now, and what grew between 100 and 300 nodes?

### Answers

The command of the 100-node runs with `--nodes 300`, on 150 three-core AMD EPYC virtual machines: 97c636c5, and then b4d3e84c under the same generator. **One run each**, both valid.
The overload lasted 3 minutes, because the disks hold no more. Twelve nodes had a tenth of their CPU.

**`bad-day` passes, with 419 legitimate messages/s per core against 318: 1.32 times. The target of 2 is missed.** Two things flatter that ratio. The probe for postponed writes is
noise around zero, and charged b4d3e84c 173 µs per message against 21; without it the figures are about 423 and 338, or **1.25 times**. The hosts also took 4.7% from that run, against 2.1%.

| | b4d3e84c: peak | Overload | 97c636c5: peak | **Overload** |
|---|---|---|---|---|
| Verdict | | Failed: IMAP, oldest message | | **Passed** |
| Goodput, messages/s | 53,601 | 65,601 | 66,522 | 85,468 |
| Duration with postponed work; limit, s | 60; 7.3 | 239; 39 (6.1x) | 60; 9.2 | **244; 51 (4.8x)** |
| Delivered on half; 90%; all nodes, s after the load | 2; 2; 4 | 3; 4; 5 | 1; 2; 3 | 3; 4; 5 |
| Indexed on half; 90%; all nodes, s after the load | 2; 4; 7 | 83; 93; 115 | 2; 3; 7 | **7; 16; 120** |
| Acknowledgment: median; p99, ms | 65; 371 | 173; 602 | 67; 307 | 119; 432 |
| Delivery: median; p99, ms | 995; 2,703 | 1,737; 4,456 | 1,016; 2,212 | 1,311; 2,474 |
| IMAP command: median; p99, ms | 80; 799 | 212; 1,638 | 41; 336 | 69; 446 |
| Oldest undelivered message, s | 5.1 | 64.1 | 4.5 | 10.2 |
| Oldest unindexed message at the two peaks, s | 177; 88 | | 41; 59 | |
| Failed IMAP sessions | 0 | 212 of 238,331 | 0 | 62 of 287,470 |
| Attempts without a reply on slow nodes | | 68% | | 28% |
| Computing | 64.3% | 65.5% | 63.7% | 65.9% |
| Kernel: sockets, files and wake-ups | 22.1% | 23.7% | 21.0% | 22.4% |
| Steal; disk; waiting or the tunnel | 4.9%; 0.1%; 8.5% | 4.7%; 0.1%; 6.0% | 2.5%; 0.4%; 12.3% | 2.1%; 0.2%; 9.4% |
| CPU µs per message during the load; limit | 2,478; 339 | 1,957; 472 | 1,944; 347 | **1,493; 476** |
| Of that, the event loop | 1,398 | 981 | 1,154 | 741 |
| Writes to peers; fsyncs; thread switches, per message | | 2.8; 0.31; 6.2 | | 1.8; 0.17; 5.7 |

Each run read back over 70,000 deliveries without a violation.

**The tail is one partition, and it costs a quarter of the number.** Ninety percent of the nodes had indexed the overload after 16 s. The last three were those that applied the most items, 1.7 times the median, and a backlog of up to
74,000 items moved between them, so they are taken to be the hottest partition's members. They used all their CPU even at half of peak, 190-220 of 500 ms/s of it in the event loop, and processed 85-170 items/s each.
`bench` charges the backlog with all CPU time of the recovery beyond what its mail costs at the peak. Half of peak costs 3,066 µs per message against 1,944, so 135 s of waiting for that partition
made most of the 9,047 core-seconds. The goodput alone is 559 per core; on 72 and 100 nodes, which had no such tail, the charge was 2-4%. What those members spend their CPU on is not established, because none was profiled.
The time table's count of 464,792 items for one of them is far above every sample, and unexplained.

| Share of the overload's CPU, from profiles of 13 nodes | |
|---|---|
| Scoring with the index's terms; the rest of the index; compression | 9%; 8%; 4% |
| Client sockets; SMTP and refusals; TLS | 9%; 7%; 4% |
| Raft and its log; mailbox state and RocksDB | 8%; 7% |
| Wake-ups; interrupts; the loop itself | 5%; 5%; 3% |
| Message log; body reads | 6%; 4% |
| Admission and routing; RPC and peers' sockets | 5%; 5% |
| IMAP sessions; searches | 3%; 3% |
| JIT compiler; garbage collection | 3%; 3% |

From 100 to 300 nodes, remote body reads grew from 0.05 to 0.26 per message, searches from 1.8% to 3.3%, and writes to peers from 1.5 to 1.8 although the later build batches more.

**What stands in the way of 2x.** Without the tail the ratio would be about 1.6-1.7. Beyond that, no part exceeds a tenth of the CPU, and a quarter of it is the kernel's.

## 1,000 nodes

Questions, written before the run. b4d3e84c held mail for 202 s at this size, because a slow node had about the CPU that an idle one needs, and no smaller cluster has nodes that small with that many peers.

1. Does `bad-day` pass on 1,000 quarter-core nodes, and does a warm-up of 8 minutes make the run valid?
2. What does a message cost there against 40 nodes of the same shape, and which parts grow?
3. What do the busiest partition's members spend their CPU on while its index is late?

### Answers

c5814c27, with the command of the 100-node runs and `--nodes 1000 --node-cores 0.25 --heap-mib 768 --warm-up 8m`, on 125 four-core AMD EPYC virtual machines: eight nodes on two CPUs, and two for the generator.
The 40 nodes ran beside them on five more. **One run each. The large one failed and is invalid, and the small one filled its disks in the overload's third minute.**
One machine was so slow that its generator gave up in the second peak, and the generators' p99 lag was 0.7 s. 128,958 deliveries were read back without a violation.

| | 40 nodes: peak | Overload | 1,000 nodes: peak | **Overload** |
|---|---|---|---|---|
| Goodput, messages/s | 4,613 | 4,675 and 4,084 in the first two minutes | 63,585 | 88,141; 63,905; 59,919 by minute |
| Per core; in the overload only legitimate mail, with postponed work | 462 | | 256 | **220** |
| Duration with postponed work; limit, s | | | 60; 5.3 | 223; 26 (8.6x) |
| Delivered on half; 90%; all nodes, s after the load | | | 2; 3; 5 | 2; 4; 7 |
| Indexed on half; 90%; all nodes, s after the load | | | 4; 6; 10 | 51; 67; 127 |
| Acknowledgment: median; p99, ms | 160; 541 | 229; 766 | 167; 668 | 295; 967 |
| IMAP command: median; p99, ms | 103; 391 | 123; 627 | 144; 954 | 203; **1,343** |
| Oldest undelivered message, s | 3.4 | | 18.7 | **33.9** |
| Attempts without a reply on slow nodes | | 63% | | 15% |
| Computing; kernel; steal; waiting | | | 70%; 19%; 7%; 4% | 70%; 19%; 10%; 2% |
| CPU µs per message during the load | | 2,187 | 3,453 | 2,954 (**1.35x**) |
| Writes to peers; remote body reads, per message | | 3.1; 0.9 | 10.5 | 8.3; 1.5 |

1. It does not pass, but the starvation of b4d3e84c is gone: 34 s against 202. That build had 75 legitimate messages/s per core, on colder nodes of other machines, so the two figures are no ratio.
   `bench` counted the warm-up in steps, which take up to two seconds among 125 generators, so it lasted 18 minutes. It now counts seconds.
2. A node makes about 600 writes to peers per second, whatever its load, against 330 among 40. At half of peak the nodes still used 86% of their CPU. Delivery requests grew tenfold per message.
   In the overload the summaries expired before their ranges ran, so the median node's index was a minute behind, bodies were read again, and goodput fell by 30% after the first minute.
3. Not established here: the profiler missed those nodes. [Ten local nodes](hot-partition.md) showed that searches of the hottest mailbox were the cause.

## 300 nodes after the busiest partition and the relays

Questions, written before the runs. The hottest partition's share, and relays that fail over, appear only at this size.

1. Is the index's tail gone, and what is the ratio to b4d3e84c on the same 150 machines now?
2. Where does the time go after it?

### Answers

The same command, on 150 three-core AMD EPYC virtual machines: b4d3e84c, and then 036f4471, under the generator of f26bce56. **One run each**, both valid. These machines were faster than the earlier ones, so compare only the ratios.

**`bad-day` passes, with 596 legitimate messages/s per core against 410: 1.45 times. The target of 2 is missed.** Neither run was charged for postponed writes. The hosts took 3.5% from b4d3e84c and 1.9% from the other, which flatters the ratio a little.

| | b4d3e84c: peak | Overload | 036f4471: peak | **Overload** |
|---|---|---|---|---|
| Verdict | | Failed: IMAP, oldest message | | **Passed** |
| Goodput, messages/s | 62,469 | 78,056 | 97,359 | 104,855 |
| Duration with postponed work; limit, s | 60; 8.4 | 220; 46 (4.7x) | 60; 13.5 | **211; 65 (3.2x)** |
| Delivered on half; 90%; all nodes, s after the load | 2; 2; 3 | 2; 3; 4 | 2; 2; 3 | 2; 3; 3 |
| Indexed on half; 90%; all nodes, s after the load | 3; 4; 9 | 79; 86; 91 | 2; 3; 27 | **7; 11; 99** |
| Acknowledgment: median; p99, ms | 59; 344 | 172; 590 | 81; 340 | 155; 469 |
| Delivery: median; p99, ms | 913; 2,605 | 1,671; 4,358 | 1,524; 2,474 | 1,573; 2,736 |
| IMAP command: median; p99, ms | 71; 815 | 208; 1,556 | 57; 352 | 71; 420 |
| Oldest undelivered message, s | 7.0 | 69.7 | 7.1 | 10.8 |
| Oldest unindexed message at the two peaks, s | 151; 92 | | 123; 41 | |
| Failed IMAP sessions | 0 | 189 of 284,259 | 106 of 319,785 | 121 of 420,615 |
| Attempts without a reply on slow nodes | | 68% | | 41% |
| Computing; kernel | 65%; 22% | 66%; 25% | 67%; 20% | 64%; 23% |
| Steal; disk; waiting or the tunnel | 3.4%; 0.1%; 8.7% | 3.5%; 0.1%; 6.5% | 1.6%; 0.3%; 11.4% | 1.9%; 0.3%; 10.8% |
| CPU µs per message during the load; limit | 2,148; 337 | 1,654; 472 | 1,361; 346 | **1,194; 493** |
| Writes to peers; fsyncs; thread switches, per message | | 2.5; 0.28; 5.9 | | 1.5; 0.15; 4.8 |

The runs read back 84,272 and 109,643 deliveries without a violation. The peak rose to 1.47 times that of b4d3e84c, from 1.21.

**The tail is still there, and costs a sixth of the number.** Without its 4,323 core-seconds the figure would be about 695, or 1.7 times. [Cheaper searches](hot-partition.md) were not enough, because the faster cluster also sends that mailbox half as much again.
This time its three members were profiled during the recovery, and sampled throughout:

| | |
|---|---|
| Their load | About 2,000 applied items/s each. They also accepted 50-180 messages/s each, a third to a half of the others' rate, and in the overload refused 1,700 connections/s |
| Their CPU in the recovery | The event loop 41%, IMAP threads 14%, mostly inverting unindexed mail for searches, index queries 13%, commits and merges 10%, and exports for index copies 5%. The workers that index the backlog had under 2% |
| Their state | Always busy, and slow in turn: each made 30 to 40 transfers of leadership in six minutes. Each transfer restarts the scheduler |
| The backlog | About 50,000 items at the end of the first peak and of the overload. Up to 260,000 had one copy, because a slow member gets no results |

So the members are saturated by work that other nodes could do: SMTP, refusals and IMAP sessions. The guess that admission already keeps enough of that away was wrong. Next to try: a member with an old backlog in a cluster with
spare CPU lowers its own admission, as it does for a full backlog; leadership stays where all three members are equally slow; and index copies wait while the source is busy, not only the leader.

The rest is flat, from profiles of 14 nodes: SMTP with its refusals 8%, scoring 7%, Raft 7%, client sockets 9%, the message log 6%, interrupts 5%, admission and routing 5%, wake-ups 5%, and 4% each for RocksDB's flushes and compactions, the JIT compiler, TLS, compression and inverting.

## 1,000 nodes after the relays' fix

Question, written before the run: the first run lost nearly all summaries to a bug of the relays, which only that size showed in full. What remains of its cost per message, its IMAP p99 and its 34 s without that bug?
Five quarter-core nodes per machine, because eight would now fill the disks.

### Answer

036f4471 on 200 three-core machines, with `--warm-up 6m`. **One run, which would have failed and been invalid.** The generators had one CPU each, lagged by 15 s at p99, and offered 809,000 attempts/s. It was stopped before the second peak
to stay within its allowance of machine time, so it has no verdict, no charge for postponed work and no read-back. The machines and their share per node differ from the first run's, so the times are no ratio; the counts compare.

| | c5814c27 | 036f4471 |
|---|---|---|
| Peak per core | 256 | 326 |
| Goodput in the overload, by minute | 88,141; 63,905; 59,919 | 102,560; 102,477; 101,944 |
| CPU µs per message during the overload | 2,986 | 2,138 |
| Writes to peers; Raft operations with deliveries; remote body reads, per message | 8.3; 0.84; 1.5 | 3.9; 0.064; 0.22 |
| Indexed deliveries that had a summary | 2% | 94% |
| Oldest undelivered message in the overload, s | 33.9 | 18.4 |
| IMAP p99 at the peak; in the overload, ms | 954; 1,343 | **938; 979** |
| Oldest unindexed message in the overload, on the median node; on the worst, s | 62; 178 | 18; **505** |
| Indexed on all nodes, s after the load | 127 | 206 |

Goodput now holds, and no mail waits 30 s. Two things still fail. IMAP's p99 is twice its limit, and already at the peak, with a median of 138 ms. And the busiest partition is worse off than among 300, since its members are half as large.
At half of peak the nodes still use 85% of their CPU, and write to peers 460 times a second. That cost per second, not per message, is what a quarter of a core cannot carry.

## 300 nodes at the end of the round

Questions, written before the runs. The busiest partition's tail has appeared only at this size, and the ratio so far rests on one run per build.

1. Is that tail gone, and what do the smaller savings add?
2. How much does the ratio to b4d3e84c vary when the builds alternate on the same machines?

### Answers

The same command on 150 three-core AMD EPYC virtual machines, under the generator of 2d5f7d1f. Six valid runs in this order; **each of the four new builds ran once**, and b4d3e84c twice. The last build differs from the round's final code by one fix of `check-stop`.

| | 3bd41fbe | b4d3e84c | 7d0579c3 | 8f85e5d7 | b4d3e84c | e55979d0 |
|---|---|---|---|---|---|---|
| What it adds | [Commit priority](commit-priority.md), [IMAP's visits](imap-visits.md) | | [Idle CPU](idle-cpu.md), [call sites](cold-call-sites.md) | A longer queue in the overload | | That queue removed |
| Verdict | Passed | Failed | Passed | Passed | Failed | Passed |
| **Legitimate messages/s per core** | **691** | **457** | **683** | **663** | **411** | **593** |
| Goodput, messages/s | 106,428 | 88,084 | 105,316 | 103,564 | 79,265 | 101,093 |
| Postponed work, core-seconds | 433 | 6,229 | 470 | 796 | 6,110 | 3,364 |
| Peak per core | 631 | 472 | 675 | 663 | 421 | 660 |
| Duration with postponed work; limit, s | 184; 66 | 224; 52 | 184; 66 | 187; 65 | 223; 47 | 204; 63 |
| Indexed on half; 90%; all nodes, s after the load | 7; 9; 15 | 78; 86; 99 | 7; 10; 15 | 7; 11; 34 | 83; 91; 100 | 7; 11; 24 |
| Oldest undelivered message, s | 7.1 | 47 | 8.5 | 7.7 | 42 | 7.8 |
| Oldest unindexed message at the two peaks, s | 19; 25 | 154; 75 | 24; 22 | 143; 27 | 166; 80 | 24; 31 |
| Acknowledgment: median; p99, ms | 142; 444 | 170; 578 | 142; 463 | 181; 541 | 172; 586 | 143; 461 |
| IMAP command: median; p99, ms | 57; 324 | 203; 1,516 | 58; 352 | 72; 446 | 209; 1,556 | 59; 365 |
| Attempts without a reply on slow nodes | 50% | 68% | 55% | 59% | 69% | 53% |
| CPU µs per message; limit | 1,194; 491 | 1,524; 473 | 1,206; 499 | 1,242; 496 | 1,674; 469 | 1,247; 498 |
| Steal | 0.4% | 0.3% | 0.5% | 0.7% | 1.1% | 1.1% |

In the last run, half, 90% and all of the nodes had delivered 3, 4 and 6 s after the load, and a delivery took 1.6 s at the median and 2.7 s at p99. The nodes computed for 63% of their allowance and were in the kernel for 24%.
They waited 0.3% for the disk, and 11% for work or for the machines' network tunnel, which is about half of that. The last node to index was on a machine with 6% of steal time, and the next held the busiest partition.

1. **The tail is gone, and the target of 2 is missed.** The final build has 1.44 times the run of b4d3e84c before it. The means of all runs are 657 and 434, or 1.5 times. The smaller savings are not visible: a higher peak raises the offered load, and so the refusals, from 4.5 to 5.0 per message.
2. The same machines gave b4d3e84c a tenth less after 50 minutes, so the decline of the new builds may be the hosts'. The guess of 1.7 had used one slow run of b4d3e84c.

**The last run was charged 152 µs per message for [postponed writes](benchmark-method.md#postponed-writes)**, where the other new builds had 11, 0 and 0. Its samples ranged from -278 to 984 µs per mailbox, and no change between those builds postpones a write, so this is probably the noise of that estimate.
Without the charge the figure would be about 655. The method is unchanged, and 593 stands. The estimate needs more samples.

The index's age still has spikes: each overload of a new build had a report of 86 to 148 s, while samples every 10 s of two of them showed at most 35 s. [Results with one copy](commit-priority.md#what-stands-in-the-way) are the probable cause.
One or two IMAP sessions a second also fail at the peak, of about 5,000, where b4d3e84c has almost none. They are probably the busiest mailbox's searches (HP1).

**What stands in the way of 2x.** The nodes are busy, at 2.5 times the limit per message, and the profile is flat: scoring 10%, SMTP 8%, client sockets 7%, Raft 6%, and 4-5% each for admission, compression, interrupts, the index's analysis, wake-ups, TLS, the log and the JIT compiler.
Another quarter of the CPU per message would have to go. Three passes over that profile found about 2 points each ([options](jvm-options-screening.md), [store](state-store-cost.md), [call sites](cold-call-sites.md)). 1,000 nodes did not run again.

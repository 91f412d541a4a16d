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

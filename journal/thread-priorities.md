# Which threads run first on a saturated node

## Problem

On 16 quarter-core nodes, healthy nodes left 0.1% of the attempts without a reply, and several percent at twenty times the peak. b4d3e84c had left none. IMAP's p99 was 640-820 ms.

## Cause of the unanswered attempts

A temporary log in the generator gave the cause of each. On every node it was the generator's limit of open connections per node, which is 937 with 16 nodes. So a node loses attempts
once its listen backlog is about half a second old. The poll interval of 20 ms was a wrong guess: it adds 20 to 80 connections.

The accept thread needs 5-7% of a node at ten times the peak, and 14% when the host slowed the node down. Since the [event loop has nice -12](imap-latency.md), it got a fifteenth of the CPU while the loop ran, and
shared the rest with five other threads. It then waited 12 to 18 times as long as it ran.

## Measurements

Eight half-core nodes on four CPUs, two members of a copyset at 10%, 30,000 to 35,000 attempts/s, data on tmpfs. The nice values changed at random every 5 s within one run, for three or four windows per variant.
Goodput scattered more between windows than between variants.

| Run | Variant | Unanswered: healthy; slow nodes | IMAP median; p99, ms |
|---|---|---|---|
| 1: the host took 60% and 29% of the time | Only the loop at -12 | 19%; 78% | 262; 3,233 |
| | Also the accept and session threads | 0; 39% | 100; 1,044 |
| 2: a quiet host | Only the loop | 0; 20% | 87; 460 |
| | The accept thread at -8 | 0; 7% | 71; 354 |
| | And the garbage collector at -12 | 0; 8% | 86; 411 |
| | **And sessions, the Raft log, body reads and index queries at -8: chosen** | 0; 17% | 63; 314 |
| 3: the same, with more readers | Accept thread and collector | 0; 3% | 83; 380 |
| | **The chosen variant** | 0; 3% | 75; 321 |
| | Instead, a time slice of 0.2 ms for those four at nice 0 | 0; 3% | 74; 345 |
| | And a slice of 0.5 ms for the loop | 0; 3% | 75; 398 |
| | Both slices, and nice -4 | 0; 4% | 66; 313 |

The first run is confounded by the host, and only shows the direction. The collector's value cut the 90th percentile of its pauses from 89-94 ms to 57-61, because the compilers and native code keep running in a pause.
Short slices (`sched_setattr`) would need no privilege and take no share from mail, but they gained less, and need Linux 6.12.

**Why -8.** The accept thread takes whatever a flood asks of it, up to its weight. At -8 that is six times a worker's, and the worker has a tenth of a message's work. By calculation, an unlimited flood
then gets 37% of the node; at -12 it would get 59%. Beside a loop that never sleeps, the thread still gets a quarter.

The threads that take work from the loop on larger nodes (front ends, transport, partitions) have -8 too, so that refusals do not outrank the connections that were admitted. That was not measured.

## What remains in a visit to the loop

| Cause | Measurement | Decision |
|---|---|---|
| Cycles | In the overload, IMAP's median is 78 ms with cycles of 10 ms, 25 without and 115 with 20 ms; the p99 386, 339 and 482. The loop's CPU per message was 454, 416 and 436 µs, within the scatter | See [cycles](cycles.md) |
| Young collections | One per node and second, of 35-55 ms under the quota. They copy 20-55 MB, mostly of age 1 | Kept. They are 2.5% of the CPU |
| Full collections | 0.45-0.55 s on a half-core node. All nodes had their first within the same minute | [See below](#the-first-full-collection) |
| Long tasks | By the profile, compressing an append takes about 1.3 ms | Letting readers' frames overtake them would save about a millisecond per visit. Not built |
| The quota | A node is throttled in 40-70% of its periods of 20 ms | The benchmark's |

The second in which goodput fell to a tenth was probably the host's: the nodes got 1.6 of their 3.6 cores in it, and the generator a fifth less than usual. A full collection would have used CPU.

## The first full collection

With the new priorities, a whole run on 16 quarter-core nodes still had 0.04% unanswered and a p99 of 561 ms in the overload. In a repetition with the collector's log, 11 of 14 healthy nodes had a full collection
within 72 s. Each took 0.66-0.84 s, and together they overlapped 85 of the 156 commands above 500 ms. A pause of 0.85 s also fills the generator's 937 connections.

| Question | Answer |
|---|---|
| Why so long, for 130 MB of live objects? | Of 530 ms under the quota, unloading classes and compiled code took 190, marking 110 and adjusting pointers 120. Little of that depends on the garbage |
| Why so soon? | The local launcher started with half of the heap, and the serial collector resizes the young generation only in a full collection. Its survivor spaces held 21 MB, and 20-43 MB survive |
| With the whole heap from the start | 5-19 MB were promoted per node in 75 s of overload, which means a full collection every half hour. None ran. The launcher for several machines already did that |
| Larger survivor spaces, on half of the nodes of that run | 8-18 MB at a `SurvivorRatio` of 4, 5-19 at 3, and 15-19 at 2. No gain |

A production node starts with 40% of its heap, so a small one still has that one early collection. A concurrent collector would shorten the pause, but was not tried, because its barriers cost CPU on every message.

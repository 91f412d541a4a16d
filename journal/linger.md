# When a hop flushes

## Problem

Seven timers grew with the admission load, and linger itself counted as load. Below saturation, batches were as small as
possible: three one-core nodes used a third of their CPU at a tenth of peak, and three quarters at half.

## Decision

`LingerPolicy` never reads the load. An idle hop flushes at once, for its first eight batches. A hop that flushes in every second
interval or more often is busy, and waits for fixed times of the wall clock.

| Hop | Interval | Why |
|---|---|---|
| Append | 40 ms | An fsync costs about 0.5 ms of CPU here, so even this is 2% of a core. The 100 ms for an acknowledgment set the bound |
| Delivery round | 400 ms, or 600 ms from 6 nodes | About 50 delivery and Raft requests a second, until the budget of 2 s binds |
| Raft fsync, socket poll | None | IMAP commands share them. The entries of a round arrive together anyway |

Three cases end a linger, because it could gain nothing or a person waits: a full batch, a request whose client waits for its
application, and an append batch to which all sessions of the previous one have returned. Without the last, one connection could
send only 25 messages a second.

## Against the old timers

`bench peak --warm-up 60s`, `inbound` with readers, one one-core node per machine. Each column is one run, and runs of one size
used the same machines. The new build (4b3bffd) also has two commits that made IMAP commands cheaper.

| | 3 nodes, old | Old again | New | 5 nodes, old | New |
|---|---|---|---|---|---|
| Peak per core | 564 | 523 | 572 | 431 | 446 |
| CPU at half of peak | 78% | 74% | 53% | 73% | 57% |
| CPU at a tenth | 33% | 31% | 22% | 34% | 27% |
| Acknowledgment p50 at a tenth, ms | 5 | 5 | 24 | 5 | 24 |
| Acknowledgment p99 at half, ms | 69 | 49 | 56 | 65 | 59 |
| Delivery p99 at half, ms | 348 | 287 | 700 | 418 | 709 |
| IMAP p99 at half, ms | 102 | 70 | 30 | 96 | 43 |
| IMAP p99 at peak, ms | 297 | 311 | 218 | 334 | 279 |

Four clusters of 10 nodes used 59-64% at half and 25-31% at a tenth, with an IMAP p99 of 45-63 ms at half. Forty nodes used 55%
and 26%, with 61 ms. The targets of 25% and 50 ms are therefore missed narrowly beyond three and five nodes.

## Each part by itself

A temporary patch changed one rule every 6 s, on five machines at 240 messages/s each. The figures are means of eight periods on
each machine, without the JIT compiler, compactions and merges. Take 4% as noise.

| Variant | CPU, ms per second | Verdict |
|---|---|---|
| As chosen | 479 | |
| Appends every 2 ms, as before | 641 | The append interval saves 25% |
| Deliveries every 15 ms, as before | 597 | Rounds save 20% |
| Sockets polled every 1 ms | 507 | No gain; the poll interval is deleted |
| Sockets polled every 3 ms | 490 | The same |
| A replica waits up to 8 ms for the appends of other writers | 494 | No gain; not adopted |
| Appends every 40 ms, but not on the wall clock | 484 | The expected gain of shared fsyncs is not measurable. Alignment stays because rounds need the same code |
| Returning sessions do not end a linger | 479 | That rule costs nothing |

## What remains at low load

At 55 messages/s a node makes 213 socket writes to other nodes and 74 fsyncs a second, with readers. Of its 0.31 cores, the JIT
compiler takes 12%, fsyncs 11%, waking the event loop 8% and sending to other nodes 5%. Heartbeats and all periodic tasks take 4%,
and a commit already has no message of its own, so neither was changed. Preallocated files would save the inode's write, which is a
third of an fsync or 1% of a core. That was not built, because the log detects truncation by file size.

## Repair

Repair and moves had borrowed the linger's load through four setters. They now read the CPU delay that heartbeats carry anyway.
In one `bench repair` each at 2,000 messages/s on five nodes, the old signal gave 45 MB/s and an acknowledgment p99 of 95 ms,
and the new one 46 MB/s and 114 ms. Neither cost goodput. Repair under overload was not compared.

## Longer batches under saturation

Three-node clusters [side by side](cpu-per-message.md#clusters-side-by-side), at 167 legitimate messages/s per node, below saturation. Means of five 30 s periods in one run:

| Variant | CPU per message, µs | Of that, the log's thread |
|---|---|---|
| Each chunk ends the linger; batches up to 512 KiB; SMTP reads of 32 KiB | 1,989 | 222 |
| Chunks linger; 1 MiB; 64 KiB (changed together) | 1,943 | 192 |
| The same with appends every 80 ms | 1,750 | 131 |

The second row was adopted, except that a second chunk ends the linger, because its upload then stops reading. A message of 256 to 512 KiB
can wait one interval longer.

The third row suggested an interval of 100 ms for nodes without idle CPU. That gained nothing in a surge, probably because a late event
loop already batches its work. Four clusters of three 0.4-core nodes switched variants every 8 s, for 190 s:

| Variant | Goodput per second of each cluster | Mean |
|---|---|---|
| 40 ms | 610; 640; 600; 587 | 609 |
| 100 ms, of which admission ignores the added 60 | 632; 620; 589; 600 | 610 |
| 100 ms, all counted as latency | 581; 650; 479; 560 | 568 |
| As the second, and sockets polled every 5 ms | 525; 603; 451; 454 | 508 |

In one pair of whole surges, the second variant had 527/s against 577/s, and an acknowledgment p99 of 725 ms against 561. It was not committed.

A replica that waits up to 8 ms for as many writers as the previous interval had (e238bdc, removed in 1c98ecd) saved 15% of the log's thread.
The event loop used 1% more, and the node's total fell by under 1%.

## Long rounds

On 100 saturated nodes, a request to a relay carried 9 deliveries, and an operation 36. The limit for a delivery's p99 in an overload is 5 s, and the oldest message of a typical node was under 2 s old.
A saturated writer now skips the odd rounds of the wall clock, unless 512 deliveries wait. Relays and leaders keep their intervals, so no timeout changes, and retries are not skipped.

| | Without | With |
|---|---|---|
| Six simulated nodes: Raft operations | 100% | Under 60% |
| 100 real nodes, with other changes: requests to relays and leaders per node and second | 39.5 | 29.6 |
| Their operations with deliveries | 9.0 | 9.9 |
| The typical node's oldest message at its worst, s | 1.7 | 2.4 |

The real operations did not fall, because the signal was wrong. It was the event loop's cycle, which was off in over a tenth of the overload's samples. A leader submits an operation for one batch, so a few writers
kept every round alive. A node that refuses requests with a loaded CPU now skips too. That has not run on real nodes of this size.

Pushed records had stayed in a relay's budget until their batch's outcome, which two rounds' worth would have filled. They are now freed when they are passed on.

## Hops that follow long rounds

On 300 real nodes a leader still submitted 14.3 operations a second, in the overload as at half of peak. Four partitions in rounds of 1.2 s need 3.3. The count was the schedule's maximum: a later hop flushes twice per round for late batches,
and among 300 writers one is always late or unsaturated. Requests to relays and leaders were 43 a second instead of 27. These costs are per second, so a quarter-core node pays twice the share.

| Option | Verdict |
|---|---|
| A saturated hop skips flushes | Not built. One hot leader would delay its mail in a cluster at half of peak |
| Each batch says whether it may wait | Not built. One unsaturated writer causes the flush again |
| A hop follows the majority of its batches; repeated and late ones are exempt | Not enough. The unsaturated writer flushed in odd rounds, missed its next one, and became late every time: 327 operations where 240 suffice |
| **The same, and a writer follows its own relay's majority without counting toward it** | Chosen: 240 |
| A grid of three dimensions | Not built. It would cut a node's peers among 1,000 from 62 to 27, but send each summary three times |

A hop now has one chance per round, so it follows the previous one by 250 ms instead of 75. Grids with one row keep the old schedule: they have few writers, and their flushes were already merged.

100 simulated saturated nodes, of which five never count as saturated, with 0 to 60 ms between nodes and no readers. Per node and second, for 6 s:

| | Before | After |
|---|---|---|
| Raft operations with deliveries | 5.7 | 3.5 |
| Requests to relays and leaders | 22.6 | 19.3 |
| Socket writes | 128 | 115 |
| Delivery: median; p99, ms | 989; 1,672 | 1,371; 2,017 |

The simulated loops are more punctual than real ones, so the first column understates the real counts. With a node's power cut during long rounds, twelve nodes had a p99 of 3.4 s and a maximum of 4.2 s.
With clocks that differ by seconds, the maximum was 3.8 s without a retry, but the saving was gone: 631 operations instead of 240.

Two more costs grew with the cluster, and were removed by their frames in the 300 nodes' profile, without a timing. Each admission tick read the age of all of a writer's queues (0.25% of the CPU); it now reads those that can stall within 2 s.
Each request computed the median latency of all peers (0.2%, and quadratic in the grid's side); a flush now shares it.

## Faster writers left the long rounds

Samples of the bad day on 300 nodes, by the rate at which a node accepted mail:

| Messages/s | 100-399 | 400-499 | 500-599 | 600-699 | 700-799 |
|---|---|---|---|---|---|
| Requests to relays and leaders per second | 43-45 | 46 | 53 | 62 | 70 |

The faster nodes had more than 512 deliveries in a round, and so skipped none. Every gain in speed moves more nodes there, and their majority would end the long rounds of all hops. With relays, the limit is now 1,024.
Twelve simulated nodes at 1,150 requests a second each submit 240 operations in 6 s instead of 480, and their slowest delivery takes 2.1 s instead of 1.2.

On the bad day every leader still submitted 7 to 8 operations a second, against 3.4 at the peak before it. A writer repeated 1.6 batches a second, against 0.15. The guess was that these overdue batches cause flushes of their own,
so a variant let them join a long round's flush that is at most 300 ms away. **The simulation does not reproduce the excess**: 75 nodes, three of them paused for 90 ms of every 100, repeated no batch and had 3.37 operations without the variant and 3.35 with it.
It was not kept. The excess is worth an estimated point of CPU.

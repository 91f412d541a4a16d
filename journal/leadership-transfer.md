# Deciding that a leader is slow

The leaders' verdicts have since been replaced by [each node's own report](peer-health.md).

**Problem.** A slow follower delays nothing; a slow leader delays all mail of its partitions. The signal must cover CPU, disk and network, and must not fire under uniform overload.

| Option | Outcome |
|---|---|
| Each node measures its own event loop lag and fsync time | Not built: blind to the network |
| Each leader measures its commit latency | Not built: it cannot tell its own slowness from that of two followers, and stops measuring once it has handed over |
| Leaders compare their followers' append round trips and report verdicts in heartbeats | Chosen: one signal for all three resources, and it continues while the slow node follows |

Round trips are weighted by their duration, because a node that stalls 90% of the time answers many requests quickly in between.

Simulation of 5 nodes at 250 requests/s, half of them on a partition that the slow node leads; median latency, 3 seeds each:

| Fault | Leads nothing after | With transfer | Without |
|---|---|---|---|
| None | | 0.78 ms | 0.78 ms |
| 50 ms of delay each way | 1.8 s | 0.82 to 0.83 ms | 200 to 201 ms |
| Disk 100 times slower | 1.6 s | 0.79 ms | 0.81 ms |

Transfer gains almost nothing for a slow disk here, since two followers commit without the leader. The simulated store reads from memory, which hides a slow leader's RocksDB reads.

**A wrong test.** The first CPU case made each task 200 times slower (0.4 ms) and expected a transfer. None happened, because the added delay stayed below the margin, then 10 ms.
That case now asserts a p99 under 20 ms, and the transfer is tested with a node that runs for 2 ms in every 20, as under a CPU quota. The margin went down to 5 ms so that such a node is clearly above it.

## A follower without the CPU for its entries

Transfer was not enough. In `bad-day`, a node at 10% of its CPU still had to apply every entry as a follower, and its event loop fell seconds behind.
A pause in proportion to the round trip was considered and dropped: it would also starve a follower with a slow disk or link, which keeps up well with large batches.
The follower now reports congestion itself, when it is slow and its ticks are 80 ms late. Each report divides its batch size by 8, down to 2 KiB every 0.7 s; the size doubles again every 2 s.

In the simulation (5 nodes, 1,000 requests/s, 4 ms per apply on the slow node, one seed), the p95 of all requests fell from 3,690 ms to 7 ms.
The cost is availability: if the other follower fails, commits wait for the lag to be worked off.

## Lifting the follower throttle

With one level per 2 s, a recovered follower stayed throttled for 14 s and had not caught up after 17 s. With one per
second it has, in each of 8 seeds. Latency p95 while the node is slow is then 7-61 ms; the slower decay gave 7 ms in its one seed.

## A budget instead of throttle levels

A simulation with 12 nodes and small, evenly spread operations showed that the levels did not work there. Their floor, 2 KiB per 0.7 s and group, was about the whole load.
With two slow members, neither was throttled. The table has the p99 after the first 5 s, over 6 seeds.

| Design | One node at 10% CPU: its own requests | Two in a copyset: healthy nodes' requests; their own |
|---|---|---|
| Levels | 2,521 ms | 5,000 ms (the timeout); 6,725 ms |
| A rate from the measured cost per byte, equal for all groups; one of two slow followers lags | 82 ms | 52 ms; 90 ms |
| With the four changes below | 56 ms | 20 ms; 49 ms |

A harder case has half of all operations on one group with two slow members, which alone takes 80% of one of them. It found four more defects:

- Equal rates starve a busy group. An integral controller now scales the rate until the share is used.
- A batch of 256 entries stalled the needed follower for 1 s. It then counted as silent, so the other lost its throttle too. Batches are now sized for 100 ms.
- Choosing the needed follower by the parity of the group id picked one that was far behind. The one that is ahead is now chosen.
- A throttled follower answers quickly, so its hold time ended after 5 s and its whole backlog arrived. A congested node now holds for 30 s. That kept a recovered node throttled, so the throttle also ends when the measured speed triples.

In that case, the p99 after 28 s fell from 3.7-5.3 s to 68 and 76 ms in two seeds. The third stayed at 3.3 s with full throughput; probably its needed follower also got the other shared groups.

The delay before another transfer counted ticks, of which a node that is paused 90% of the time has a fifth. One failed transfer left it leading for the rest of a 25 s run. With time instead, it leads nothing after 2.4 to 5.9 s.

## Electing on a closed connection

A killed process resets its connections, so its followers need not wait for the timeout. Pre-vote makes a false alarm harmless. The slowest request after a kill fell from 1,030 to 328 ms (6 seeds).

## Two slow members on real nodes

The simulation said that this case was solved; real nodes said otherwise. A real slow node also compiles, indexes and refuses mail, so its frames wait for seconds.
Each row is one run of 7 one-core nodes at 9,000 `corpus` messages/s, with two members of a copyset running 10 ms of every 100 for 45 s. The two middle runs had a profiler attached and were further from warm.

| Changes, cumulative | Oldest undelivered message | Goodput/s in the last 20 s |
|---|---|---|
| All of the above | Grew throughout; one group never had a leader | 2,300-5,600 |
| Voting time doubles with each failed term | Grew throughout; the nodes were found slow only after 15 s | 1,500-3,500 |
| A late round trip counts before it ends; `SequenceSet.addAll` takes linear time | 33 s, then 3-6 s | 2,500-4,100 |
| A slow leader takes nothing for 4 s after it triggers the election; commit timeouts back off | 14 s, then 1-8 s | 5,400-6,100 |

- A candidate gave up after 1.7 s at most, before any vote could arrive. The backoff also needed jitter in proportion, or two candidates kept splitting the vote.
- Behind a stalled partition, each writer's checkpoint has thousands of ranges, and every heartbeat carries it. The quadratic merge took 24% of a slow event loop, which prolonged the stall.
- A slow leader regained its group, probably because it took more operations before it read its successor's vote request.
- With a fixed commit timeout, the needed follower applied twice as many duplicates as deliveries.
- Measuring the transfer's own timeout in time was a mistake: a node that is 500 ms behind cannot finish one.

Of two followers that are close, the one with the larger budget is now the needed one. The hard simulated case then settles at 42-63 ms in all six seeds.
The budget also shrinks while the event loop is behind. Together these changes raised the p99 of the evenly loaded simulation from 20 to 219 ms.

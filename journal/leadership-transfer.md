# Deciding that a leader is slow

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

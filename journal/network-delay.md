# Admission under network delay

## Problem

A surge should keep 80% of peak with up to 400 ms of network delay. Two limits took that delay for load:

- The window allowed for at most 400 ms of network time. With 400 ms each way, latency could never meet its target, and the window fell
  to its minimum while half of the CPU was idle.
- A partition counted as late after 1 s. With 200 ms each way, a node refused as many recipients as it accepted.

## Options

| Option | Outcome |
|---|---|
| No bound on network time | [Queues formed in the network](admission-cutoff.md#from-a-window-to-a-cutoff) |
| Compare a partition with the median one | Rejected on paper: at low load, a stalled partition has the only queue |
| Chosen: the round trip of heartbeats, up to 1 s | It extends the window's bound, and six round trips do not count toward a delivery's age |

## Runs

One `inbound` surge per build, on half-core nodes on separate machines. Every machine delayed what it sent. Shares are of the first peak, and the clusters differ in size.

| Delay each way | Before: five nodes, peak 1,519/s | After: three nodes, peak 1,223/s |
|---|---|---|
| None, after the first minute | Not measured | 79% |
| 200 ms | 77%, in a minute that ended with a few seconds of 400 ms | 71% |
| 400 ms | 26% | 51% |

**The target is missed.** `ClosedLoopTest` has 113-120% at both delays, because its network has no bandwidth limit. At 400 ms, real windows swung between 100
and 600, latency reached 3 s, and 4-13% of the CPU was idle. TCP's send buffer is the suspect, since each writer had only two peers. That was not checked.
Partitions were still refused in bursts. A later simulation [shows the loss without any bandwidth limit](bug-window-oscillates-with-network-delay.md).

## One slow disk or link

`stragglers --external-fault slow_disk,delay` ran twice on three one-core nodes, where own share is 67%, or 70% with a slow CPU. **Both runs are invalid**, because the second peak
was higher. In run 2, the disk fault took the first 10 s of the delay's phase. Messages/s:

| | Run 1 | Run 2 |
|---|---|---|
| Peak before; after | 1,534; 2,362 | 2,137; 2,604 |
| A disk at 20 operations/s | 1,856, all that was offered | 2,381 |
| 100 ms of delay | 1,832, all that was offered | 1,916 |
| 10% of the CPU | Not recorded | 1,562 |
| Short pauses; one long pause | Not recorded | 1,645; 1,684 |

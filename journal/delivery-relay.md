# Deliveries in a large cluster

## Problem

A writer sent one Raft operation per partition and flush. With four partitions per node, the simulation counted 0.79
operations per delivery at 10 nodes and 1.00 at 1,000, and 4.4 and 6.7 frames. Thirty one-core machines delivered 150
messages/s each. On those machines a packet costs several hundred microseconds, tunnel included, so packets set the peak.

## Steps

Peaks are for the `corpus` mix on one-core machines, one run each unless stated. Other optimizations landed between the
rows, so a row's gain is an upper bound for its step.

| Step | Nodes | Peak per node | Socket writes between nodes, per message |
|---|---|---|---|
| Before | 30 | 150 | |
| One request per leader or relay, merged into one operation per partition; up to 72 ms per hop | 40 | Under 195; the index fell behind | 3.8 |
| 142 ms per hop | 40 | 200 | 3.5, but 1.7 with the index deferred |
| Records pushed with their deliveries | 40 | 356 | 1.6 |
| 172 ms per hop | 40 | The index fell behind from 200 | |
| Lingering deliveries leave the admission window | 40 | 445 | 1.3 |
| Before the next step, two runs | 10 | 603, 608 | 0.6 |
| Young index ranges wait for the leader, two runs at the same time | 10 | 705, 719 | 0.5 |

**Merging does more than the relay.** On paper, a relay with a 50 ms interval saves nothing at 300 nodes: 32 deliveries
per flush spread over 17 relays and then 17 leaders. It pays only with intervals of hundreds of milliseconds, and even then
a relay sees few batches per partition. Merging at the leader bounds operations at any size: 0.04 to 0.08 per delivery in
the simulation.

**The index was the other all-to-all traffic.** The design named only deliveries. But a partition's bodies lie wherever
their writers stored them, so its indexer read them from all nodes, 64 at a time. This showed when a cluster that was only
draining its index backlog still wrote 700 packets a second per node.

| Option | Verdict |
|---|---|
| Read a whole range at once | On paper, 0.4 requests per body at 300 nodes, and still a connection to every node |
| Relay the reads | On paper, half of that with ranges of several seconds, and little gain at 1,000 slow nodes |
| Push the record with the delivery | Built. No further request and no disk read, for 14 kB between nodes per message instead of 9 |

The push does not help an index that is minutes behind. That regime still reads each body with a request of its own, so a
large cluster is less efficient exactly when it is overloaded.

## Failures of relays and leaders

A receiver answers once per request, and sends progress reports only while a batch is late. Falling back to direct
delivery after a fixed time was rejected on paper: under saturation everything is late, and direct delivery costs more.
So only silence counts. A dead relay costs the batches of one timeout, and is probed with empty requests afterwards.

## Wrong turns

- A writer at first left its relay whenever a batch failed. A dead partition then made writers try random relays, dead
  ones included, and the p99 of other mail was 948 ms instead of under 300 (`RelayTest`).
- The linger was at first added to the admission target. In-flight requests then filled half of the window, which the index
  takes for overload: it stopped with 15% of the CPU idle.
- Preferring the leader as indexer was not enough. Followers still got a range when the leader had no credit, or after a hedge
  delay of 2 s. At 300 machines the same cluster delivered 83,000 messages/s with 1.0 remote reads per message, and minutes
  later 105,000 with 0.4.

## Not tried

Outcomes could travel with the next request in the opposite direction, which halves the frames of both hops but doubles the
time until a partition's next batch. Routing over the partner graph would add no packet at all, in three or four hops.

## Open results of the large runs

The peaks in `docs/scale.md` are from commits 4a053ec (300 machines) and f49e393 (1,000 nodes), the faults at 300 from
1b83d18, the simulation from 2add604, and the 30-node runs from before the push of records.

- With 4% of the nodes slow, some deliveries waited until the fault ended. At 40 nodes the cause was a copyset with two slow
  members and no leader. Elections were fixed before the large runs, yet the wait remained; its cause there was not isolated.
- The 10-minute outage of the map group showed goodput falling from 3,000 to 700/s. The node that was inspected had refused
  only the six unavailable partitions. The generator retries within its offered rate, so their mail displaced the rest.
- Memory of small nodes kept growing, up to 712 MiB with a 96 MiB heap. The maximum jumped whenever an index backlog drained;
  the owner of that memory was not identified.
- An idle node spends its CPU on about 80 heartbeats a second, in and out, and on waking up for timers. Aligning the timers
  did not bring it near 1%. That needs slower heartbeats while idle, and with them slower failure detection.
- A tenth of the 1,000 nodes led no partition under load without any injected fault, and leader changes caused thousands of
  retried batches a second.

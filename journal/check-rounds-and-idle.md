# Check of long rounds, relays and idle nodes

An independent check of the changes to delivery, relays, witness checks, RocksDB iterators, the log's append path and periodic tasks.
All clusters ran on one machine, with `tools/history-check`. **No history lost, duplicated, reordered or corrupted mail, or had a stale read.**

## Findings

| Finding | Outcome |
|---|---|
| A session in `IDLE` kept two nodes active: the renewal of its watch, every 15 s, counted as activity for 10 s | Fixed; `KeyWatchTest`. With 8 or 16 such sessions, all nodes were idle after 17 of 29 pauses of the load before, and after 12 of 12 since on unshared CPUs |
| **Seed 401,524: a deferred stage's answer claimed to cover an output, and lacked its result (I12).** Seven nodes had bit flips, rollbacks, replaced disks and lost state stores | The known issue TG6, and not the copying of results, which was the first guess. One node was killed three times during attempts at that output, so it took the fallback, for which the scenario stores no checksum. The mail index stores a document that each search scans. [The checker was wrong](bug-unrelated-stops-cause-fallback.md#the-simulations-checker) |
| No metric showed idleness or long rounds. Nine nodes in three rows turned out to have rounds of 400 ms, and so no long ones | `membership_node_idle` and `delivery_long_rounds` |
| Earlier one-way cuts dropped only the connections that the sender had opened. Nodes share one connection, so some cuts did nothing | The cuts below drop by direction, except on nine nodes |
| In one simulated run, the only copy of a request that was never acknowledged outlasted the erasure period | Its disk had bit flips, and both members kept reporting a corrupt batch. That is the signature of ZR1, which [has since been fixed](bug-corrupt-single-copy.md) |

## Faults on idle nodes

Three or five nodes, without load for over 20 s, on memory file systems. The faults came in the silence, right after a 250, or as the load resumed.
The figures are from the three runs with the fix, in which every node reported that it was idle before each fault.

| Promise | Limit | Measured |
|---|---|---|
| New leaders after a pause, a power loss or a one-way cut | | 0.7-1.3 s |
| Demotion of a silent member | After 10 s | 10.0-10.6 s |
| Mail is listed after a kill, a pause, a power loss or a one-way cut | 3 s | 1.3 s |
| Acknowledgments of the other nodes after a kill, a pause or a power loss | 250 ms | 160 ms |
| `IDLE` reports the mail | 30 s | 9.6 s; mostly within 1 s |

Expunged mail left the disks of quiet nodes after 41 s and 62 s, with a period of 120 s. Those nodes never reported idleness, so erasure on idle nodes is checked only in the simulation.

These runs violated a time limit:

- `slow_delivery`, five times. The recorder stopped its readers together with its senders, so the last messages were first listed after the silence. No poll had missed one of them later than 1.1 s after its 250. Runs whose readers went on for 4 s kept the limit.
- `slow_acknowledgment`, twice: 969 ms with three cold nodes and the recorder on one CPU, and 336 ms with five on two CPUs, 8 s after the fault. With fewer than 1,000 samples, p99.9 is the maximum. Runs with more CPU per node kept the limit; a cause in the product is not excluded.

## Faults on saturated nodes

Nodes had CPU quotas of 0.25 to 0.5 cores. Faults were kills, pauses, cuts, starvation and paused leaders that resumed behind a cut.

| Run | Accepted | Result |
|---|---|---|
| 9 nodes with relays, on a disk | 199,460 | Passed |
| 12 nodes with relays, on a disk; long rounds in 63% of the samples | 186,122 | Passed; p99 to mailbox 5.3 s |
| The same on the final build; 75% | 302,249 | Passed; p99 2.9 s |
| 3 nodes on ext4 images with direct writes; power loss of all, and of the survivors | 12,715 | Nothing lost. `slow_delivery` with 33 s: all nodes were down, and took that long to recover |
| Final build: random double faults with rollbacks; Raft faults; a zone outage without quotas | 16,862; 19,437; 15,119 | Passed |

## Reads from a deposed leader

A leader was paused and cut off from its followers only. After `APPEND`s through a follower, `STATUS` and `EXAMINE` went to the leader and to a node outside its copyset, and the leader resumed.

| Build | Reads | Stale |
|---|---|---|
| Saturated, unchanged | 576 | 0 |
| Every witness check deferred | 672 | 0 |
| Planted bug: a deferred check is skipped | 384 | 9 |

## Models and seeds

- Reused iterators matched a sorted map in 641,674 scans, between 20,860 range deletions, with memtables of under 1 MiB.
- Of 1,600 simulation seeds from 400,000, one failed: 401,524.
- Few seeds reach the new paths, so 1,600 more ran on a build that is idle after one tick, always counts as saturated for rounds, and defers every witness check. Seed 501,571 failed, as above. It passes on the unchanged build, whose trace differs.
- In 100 seeds with an added check, all nodes became idle after the faults, unless the seed had an erasure period.

Not checked: old relays beside new ones, clock skew on processes, a full disk, a drain or a split on idle nodes, and uploads of 25 MB on small heaps.

# JVM options and cold lookups

## Problem

Twice the bad day's rate of b4d3e84c needed 15% less CPU, of which 8 points were to come from the path between the connection and the score.
**That is missed: the changes here save about 1.6 points.** Their sum was not measured, and none of them was at full size.

In profiles of 14 of 300 nodes, no method of that path has 1% of the samples. [Its system calls and copies](front-end-cost.md) had been reduced before.
What is spread over all code remained: dispatch stubs 3.0%, the compilers 3.9% and garbage collection 3.4%.

## Changes

| Change | Measurement | Share of a node's CPU |
|---|---|---|
| `TypeProfileMajorReceiverPercent=50` | [Pairs of nodes](#screening) | 0.9% ± 0.3 |
| `RecordLocation` and `MessageId` have their own `equals` and `hashCode` | 2,632 to 107 ns, and 809 to 196 ns | About 0.4%: the profile has 0.44% |
| The sender tables' cache misses overlap | 1,338 and 1,425 to 1,120 ns per refused new sender | About 0.15%, of 0.8% |
| A bucket of refusals is ranked without branches | 95 and 127 to 76 ns per gossiped key | About 0.15%, of 0.5% |

The last three are medians of 1,500 rounds in one JVM on a shared Xeon. The builds alternated in separate class loaders, and 4-8 MiB were written between rounds. Hash codes, classes and gossip were equal in both builds.
Two figures are two copies of the old build. Their shares are estimates from the profile.

A record's generated methods are chains of method handles. The log calls them once per batch, so they stay in interpreted or C1 code, and each link misses the cache.
Other generated call sites add up to 0.6%, and none exceeds 0.04%.

## Screening

One option at a time resolves about 1% per run. Here 24 nodes on an AMD EPYC machine each got half of the options, and the other node on the same CPU got the other half.
The next run swapped the two, which cancels the nodes' unequal shares of the partitions. The effects are least-squares estimates, with accepted messages as a covariate.

Nodes took 330 messages/s, a quarter of it spam, with data on tmpfs. They warmed up for 90 s and were measured for 35 s. There were no refusals.
The first column leaves out the compilers, the collector, compactions and the index, whose work comes in bursts. Percent, with standard errors:

| Option; four runs | CPU (± 0.3) | Event loop (± 0.3) | Compilers since the start (± 0.2) |
|---|---|---|---|
| **`TypeProfileMajorReceiverPercent=50`** | **-0.9** | **-1.2** | +1.1 |
| `TypeProfileLevel=0` | -0.3 | -0.3 | -0.9 |
| `MaxTenuringThreshold=2` | -0.2, and the collector -18 ± 4 | -0.1 | -0.1 |
| `AllocatePrefetchInstr=3` | -0.1 | +0.1 | +0.1 |
| No Netty recycler | -0.1 | -0.4 | -0.3 |
| Netty's pooled allocator | +0.3 | 0.0 | +0.6 |
| `UseAVX=2` | +0.4 | +0.2 | -0.1 |

The two independent pairs of runs agree: the first gave -0.9 ± 0.7. A second series had 26 nodes with the chosen option. Its host took a third of the CPU time, so the nodes were saturated.

| Option; two runs | CPU (± 0.4) | Event loop (± 0.5) | Compilers (± 0.6) |
|---|---|---|---|
| `TypeProfileMajorReceiverPercent=20` | -0.2 | -0.1 | -0.1 |
| `TypeProfileWidth=4` | 0.0 | +0.6 | 0.0 |
| `MaxInlineSize=70` | 0.0 | +0.3 | +1.5 |
| `LoopUnrollLimit=30` | -0.4, and scoring +4.0 ± 1.1 | -0.7 | -1.7 |
| No compact object headers | +0.5 | +0.1 | +0.4 |

## Earlier tenuring

In an overload the survivor spaces are full, and most of what survives three collections also survives seven. Copying it less often seemed a free gain of 1%.
Three nodes with heaps of 1 GiB, one per threshold, in one run:

| `MaxTenuringThreshold` | 15 (kept) | 4 | 2 |
|---|---|---|---|
| Promoted in 55 s at 330 messages/s, MB | 10 | 19 | 50 |
| Promoted in 90 s of overload, MB | 370 | 372 | 360 |
| Survivors of a collection in the overload, MB | About 53 | About 51 | About 35 |

With heaps of 512 MiB in another overload, the collector took 11.8, 10.8 and 5.7 of 630 ms/s. So a threshold of 2 saves 0.3-1% of the CPU.
But at ordinary load it promotes five times as much, and a full collection pauses a small node for up to 0.85 s. Those should stay rare.

## What else did not help

| Guess | Finding |
|---|---|
| The overload's onset causes a storm of deoptimizations | No. Two local nodes had 1-2 per second then, and 1 before. On 300 nodes C2 takes 12-16 ms/s before and during the overload, for methods that reach their threshold late |
| `AlwaysPreTouch`, for the 1.0% that promotions spend on the first touch of the old generation | Not built. It only moves that cost to the start, and makes every idle node's heap resident |
| A constant stride in the signature scan | 467 and 485 to 419 ns per KB with a cold filter. That is 0.13% of a node, for a second copy of the loop. Not kept |

## What stands in the way

| Part | Share | Why it stays |
|---|---|---|
| Refusals | 8.1% | 19 µs each, where a loop in C takes 14. All but 1.2 points are `accept4`, `send` and `close`, with the client's receive path |
| Scoring with the index's terms | 8% | The largest loop has 0.9 points |
| zstd | 4.7% | Faster parameters cost disk space |
| Replies and reads on client sockets | About 4% | Two writes per message is the protocol's minimum for these clients |
| The log's writes | 4% | The kernel has 2.1 points: a direct write and a sync for 29 groups per second |
| Streams | 3.2% | That is time below `java.util.stream`, outside our own methods. Loops might save half, but no caller has over 0.13 points. Not tried |

# Reading from two copies in proportion to their speed

## Problem

With one copy at 25% speed, saturated reads should reach 90% of both copies' capacity. `DeclusteringTest` measures this
in simulation, as a multiple of the fast copy alone; the ideal is 1.25.

## Steps

| Version | Result |
|---|---|
| Each read goes to the copy with the earliest expected completion | 0.52 |
| Hedge only when the replica has answered nothing for the whole delay | 0.52. Hedging was the wrong guess, but the rule stays: it cannot double a saturated pair's load |
| Count a replica's new batch only once it is full | 1.20, which is 96% of the ideal; the slow copy adds 17% of the total |

Choosing per read split each batch of 16 between the copies. Their completions started the next reads, so batches
shrank to single reads, and each paid a whole request.

On 5 real nodes under the `corpus` mix, 60% of index reads were remote, although a third of the readers at most lack a
local copy when body and partition share a copyset. A remote copy must now be 4 times faster and save 50 ms. The effect
of that change was not measured by itself.

## Not built

A replica does not favour the reader that lags most; it serves by priority and then in arrival order.

## Reads in a large cluster

An index range reads bodies from all nodes. At 300 nodes, 150 reads need 118 requests on paper, and a reader has no recent latency of most peers.
Each figure is from one simulated run.

| Change | Case | Before | After |
|---|---|---|---|
| A copy that already has a request in this iteration wins | Requests for 80 reads on 40 nodes | 34 | 29 |
| The hedge delay follows the latency of all peers | Hedges of 80 reads with 50 ms of delay each way | 90 | 3 |

With the first change, n reads need about N * n / (N + n) requests, so longer ranges matter more: 0.37 per body at 512.

`DeclusteringTest` failed after an unrelated change, at 1.17. Its first burst had been split evenly between two unmeasured copies, and
161 of the 256 reads were hedged. The first guess, that both copies were silent, changed nothing. A read is now hedged only if the other copy's
queue is shorter than the wait so far.

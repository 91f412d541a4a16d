# When all scanners lose most of their capacity, mail waits over a minute (SC1)

**Found by** a developer, while fixing [CG2](bug-concurrency-collapses-on-slow-service.md). The bug is older than that fix.
Three nodes received 30 messages/s, and each scan took 0.5 s. A proxy in front of clamd then cut each node to three concurrent calls, pings included.
The p99 to the mailbox was 61.5 s or more in three runs, against a promise of 30 s. In two of them, two nodes still had a concurrency limit above 40 after 40 s.

**Likely cause**, from the code. `StageRunner` isolates a blocking call after 5 s: it gives the slot to another call, and never measures the isolated one.
Calls that fail at once, after a ping has timed out, count as fast calls and raise the limit.

**Test.** `ServiceCapacityLossTest.boundsLatencyAfterTheScannerLosesCapacity` is an expected failure. It runs `StageRunner` on a virtual clock
against a model of a scanner that drops from 20 threads to 3, with at most 120 pending items. The p99 is 47 s. The control has 3 threads from the start, and a p99 of 20 s.
The model has one node, a fixed admission window and no hedging. Its result depends on the parameters: a drop from 100 threads gives 28 s.

**Attempts**, none of which is in the product. The table gives the model's p99 in seconds, with at most 120 pending items.

| Change to `StageRunner` | From 20 threads | From 100 threads |
|---|---|---|
| None | 47 | 28 |
| A: report an isolated call to the concurrency controller as a call of 5 s | 62 | 82 |
| B: do not report a batch with an `Unavailable` result to that controller | 22 | 22 |
| A and B | 112 | 40 |

B meets the bound in the model, but not on real processes: the p99 was 67 s and at least 43 s in two runs. So the model lacks part of the cause.
A makes the result worse, so the model supports only the second of the likely causes.

**Fixed later**: see [the load on a real scanner](scanner-load.md). The test is no longer an expected failure.

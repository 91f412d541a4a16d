# A hedge went to the stopped node again (KB34)

History checks saw an acknowledgment p99.9 of 254-333 ms when a machine was destroyed, against a limit of 250 ms. The JIT compiler was the suspect.
A developer then got 409 ms in the simulation, which has none: four entry nodes ran at 80% of their capacity, and a fifth lost power.

**Cause.** A partner that offloads work costs 200 ms more. A stopped node keeps its last report, and costs only two to four times the age of its oldest
unanswered append. When the hedge is due after 40 ms, it can still be the cheapest. The next hedge delay includes three times that age and is doubled, to 330 ms.

**Fix.** `PeerSelector` gives a partner the cost of the highest offload level while its oldest unanswered append exceeds the hedge delay.

**Test.** `FailoverLatencyTest.acknowledgesWithinTheLimitWhenTheLeastLoadedNodeLosesPower` had 390 ms before the fix. It was not repeated on real processes.
The slowest acknowledgment in each of several simulated pauses of the fifth node, in ms:

| Added round trip, ms | Before | After |
|---|---|---|
| 0 | 81-414 | 81-200 |
| 8 | 201-577 | 205-208 |
| 20 | Not run | 339-340 |
| 40 | Not run | 478-480 |

**Open.** With slower appends the limit is still missed, which is the test's expected failure at 40 ms. Its one power loss met the limit at 20 ms.
By reading, later batches go to the stopped node before the first is
overdue, and their hedge delays include three times its age. Untried: a delay from completed appends only, which would hedge more in an overload.

**Cost.** A partner that is only late gets no copies until it answers, unless all others are as loaded. Throughput was checked only in the simulation.

The real misses were not traced, so this may not be their only cause. One of those runs had 259 ms before its fault.

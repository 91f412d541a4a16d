# A hedge went to the stopped node again (KB34)

History checks saw an acknowledgment p99.9 of 254-333 ms when a machine was destroyed, against a limit of 250 ms. The JIT compiler was the suspect.
A developer then got 409 ms in the simulation, which has none: four entry nodes ran at 80% of their capacity, and a fifth lost power.

**Cause.** A partner that offloads work costs 200 ms more. A stopped node keeps its last report, and costs only two to four times the age of its oldest
unanswered append. When the hedge is due after 40 ms, it can still be the cheapest. The next hedge delay includes three times that age and is doubled, to 330 ms.

**Test.** `FailoverLatencyTest` is the expected failure.

The real misses were not traced, so this may not be their only cause. One of those runs had 259 ms before its fault.

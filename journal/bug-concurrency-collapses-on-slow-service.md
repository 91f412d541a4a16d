# When a scanner turned slower, each node scanned one message at a time (CG2)

**Found by** an independent tester, clients and connectors. Scans rose from 20 ms to 1 s at 30 messages/s. Only 847 of 2,100 messages were accepted, and p99 to the mailbox was at least 167 s.

**Cause.** `ConcurrencyController` took any service time above 1.5 times its minimum for saturation, and reduced the limit in each round.
It measured the minimum again only after 40 rounds, each of 8 serial calls.

**Fix.** Each batch reports the concurrency at its start. If half the concurrency is no faster, or the concurrency is 1, the present service time becomes
the unloaded one. In the first case the reduction is undone. Non-blocking stages have a fixed limit, and do not change.

**Failed attempt.** That rule alone still collapsed in three of six test cases: batches from before the reduction kept halving the limit
until it was 1. A round now keeps the limit at a quarter of the concurrency that it measured, or more.

**Tests.** `ConcurrencyControllerTest.keepsUsingAScannerThatTurnsSlower` failed before the fix, with a utilization of 14% to 30%.
`backsOffFromAScannerThatLosesCapacity` passes before and after. The tester's case now accepts all 2,100, with a p99 of 7.0 s.

**Cost.** Backing off is slower. In a model whose capacity fell from 100 to between 1 and 20, mean latency afterwards was up to 14% higher.
With exponential service times it was up to 20 times higher, because the earlier controller ran far below the capacity even before the drop.

**What remains.** Real scanners with scans of 0.5 s were cut to three concurrent calls, pings included, under 30 messages/s. Mail was late before and after the fix:

| Build | Limits before the cut | Limits 40 s later | p99 to the mailbox | Later than 30 s |
|---|---|---|---|---|
| Before | 61, 36, 52 | 102, 1, 153 | At least 72 s | 516 of 1,042 |
| After | 27, 12, 18 | 4, 4, 5 | 61.5 s | 200 of 979 |
| After | 58, 39, 27 | 55, 41, 5 | At least 62 s | 262 of 1,052 |

By the code, calls above 5 s are not measured, and calls that fail at once during an outage count as fast and raise the limit.
Hedged copies also filled the queues. No fix was attempted.

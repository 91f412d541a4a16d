# After a restart of all nodes, a surge was accepted without limit

An independent history check found that mail missed the 30 s after a power loss of all nodes during a surge (KB16, [sixth round](fault-check.md)).
Admission has been rewritten since. Repeating the case in the simulation showed another cause with the same symptom.

The takeovers of the old streams occupy the workers first, so no new request completes for seconds. `AdmissionController` measures pressure only from
completions. Without any, it set the window to twice the requests in flight, which grew to almost 5,000. Three cold nodes that process 37 requests
a second accepted 11,142 in 10 s, which is five minutes of work.

A window above its initial size must now drain in 50 times the target latency, at the recent completion rate. The same run accepts 750.
`ColdNodeTest.acceptsAtMostThirtySecondsOfWorkAfterAllNodesRestartInASurge` repeats its steps. It was not repeated on real processes.

Cost: a node that completes nothing for a few seconds refuses mail, where it used to accept until its memory was full.

## What remains

| Issue | State |
|---|---|
| KB16 | The p99 of that run is still 56 s. It includes the outage of 10 s, the takeovers, and a first window that is 20 s of work. Expected failure |
| KB51 | A node admits up to 256 requests before it knows its capacity. The longest delivery was 21 s at 5 requests a second and 26 s at 3; at 2, the p99 exceeds 30 s. Expected failure. 1,000 nodes were not simulated |
| KB17 | `bin/simulate --bad-day 300 --cold` completed two of six steps in the time available, before this fix: the oldest request was 7 and 15 s, against [5 and 13 s](delivery-relay.md#the-congestion-collapse) earlier. Twelve cold nodes stayed under 10 s in four steps. It has no test of its own |

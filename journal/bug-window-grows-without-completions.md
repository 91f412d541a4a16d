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
| KB16 | The p99 of that run is still 56 s. Expected failure; see below |
| KB51 | [Fixed down to two requests a second](bug-tiny-node-burst.md) |
| KB17 | `bin/simulate --bad-day 300 --cold` completed two of six steps in the time available, before this fix: the oldest request was 7 and 15 s, against [5 and 13 s](delivery-relay.md#the-congestion-collapse) earlier. Twelve cold nodes stayed under 10 s in four steps. It has no test of its own |

## A smaller first window does not fix KB16

A trace shows that the 750 new requests are delivered within 27 s. The late ones are the 177 that were accepted before the power loss. Their takeovers
queue behind the new requests, and run the stateless stage about 1,000 times.

| Variant | Delivery p99 in the surge, s | Without any load after the restart |
|---|---|---|
| A first window of 128 | 56 | 37 |
| A first window of 32, which grows to 128 within minutes | 41 | 31 |

The outage of 10 s and the takeovers alone exceed 30 s, so no admission rule after the restart can pass. The smaller window was not kept, because each
restarted node would also refuse smaller bursts. Untried: fewer repetitions in a takeover. Each further holder starts after 1.5 s, even if the first makes progress.

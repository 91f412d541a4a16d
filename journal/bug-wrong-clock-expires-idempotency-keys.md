# One wrong clock expires idempotency keys early (KB44)

Known from reading, and shown in simulation: after a request through a node whose clock was a day ahead, a repetition was applied again. A clock that
was a day behind had the same effect on that node's own requests. Partitions have no clock, and took each request's timestamp for the current time.

`PartnerClocks` now corrects the times when a tracked request is routed. The earliest of the compared clocks decides which outcomes are deleted, and the median one when the
new outcome expires. A comparison is used for a minute, or until the node's wall clock jumps against its monotonic one. If no partner answers, the request deletes nothing.

| Rejected by argument | Reason |
|---|---|
| A replicated clock that leaders advance by monotonic time | It needs periodic entries in idle partitions, and stands still while the cluster is down |
| Clocks in heartbeats | Every application would send them, and a node could not tell its own jump from one of all clocks until the next heartbeat |

Cost: about once a minute, a node's tracked requests wait for one round trip, or for 500 ms if no partner agrees. The method `read-clock` needs format version 2.
The replicated operation is unchanged. Two clocks that are wrong in the same direction can still shorten the period.

Tests: both cases of `ClockSkewTest`, which failed before the fix.

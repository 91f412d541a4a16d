# Thresholds of the slow-node controllers

[The manual](../docs/slow-nodes.md) describes what an operator sees. These are the remaining rules; `ControlSettings` names the entry that measured each constant.

## Reports

A peer's mean latency decays while there are no samples. Heartbeats continue while a node gets no work, so its partners see it recover without a trial request.
They carry its event loop delay, fsync time and shortest round trip. A node that refuses mail has no spare CPU, so it reports full utilization and an event loop delay of at least 20 ms.

## Offloading

The level rises while the utilization exceeds both the threshold and the mean of the healthy partners plus 0.05, and falls otherwise.

| Level | Threshold | Effect |
|---|---|---|
| 0 to 1 | 0.7 to 0.8 | Partners avoid the node for that share of their appends, reads and stage batches |
| 1 to 2 | 0.8 to 0.9 | The node also sends the share above 1 of its own stage batches and copies away |

A cold node's compilers have nice -8, where the process may set that. Its admission tolerates more latency only while it is colder than a partner.
If its partners' load would saturate it, its level starts at 2, and falls no faster than it warms up.

## Costs

`PeerSelector` takes at least the time that a node's report implies. A remote node costs 10 ms more (50 ms for a read), because moving work takes CPU on both nodes.
A partner with an overdue append counts as fully offloaded. A disk costs more from 1.1 times the median fill of the writer's partners. Among a body's copies, a healthy one with a pending request comes first.

## Credits

| Condition | Rate |
|---|---|
| 16 or more deliveries wait at the leader, the oldest for 1.5 s | What the partition is measured to apply. It falls to 0 at twice that wait, and doubles every 1 to 3 s without a wait |
| Every commit needs a slow member | The same from a wait of 0.3 s, which grows to 1.5 s while the partition keeps up |
| A follower finds both other members slow or silent | 0, unless a leader states another rate |

Five heartbeats carry a limit to 1,000 nodes, and it expires after 4 s. Each node admits an equal part, which may be less than one delivery a minute.

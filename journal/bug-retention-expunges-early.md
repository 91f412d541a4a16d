# Retention expunged mail before its period, or never (TO8, TO10, TO5)

**Found by** an independent tester, operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| One node's clock was 8 days off for seconds, and new mail left `Trash 7d` (TO8) | Marks were written and judged with that clock | A sweep reads three nodes' clocks, and takes the median. With two, it writes the later and judges by the earlier. With one, it waits |
| A rule that was added again expunged at once (TO10) | Without rules no sweep ran, so the marks stayed | Each start and sweep records since when each rule exists. A mark counts from then at the earliest, and ends with a replay, as after a restore of copies |
| With the delimiter `.`, a subfolder's rule never applied (TO5) | It was compared with the stored name | Rules use the names that clients see |

Counting only monotonic time was rejected. A node that restarts more often than it sweeps would never expire anything, and every sweep would have to write each mailbox's marks.
Clocks that are wrong on most nodes therefore still shift retention.

**Tests.** `RetentionSweeperTest`.

**Cost.** Three requests and a registry read per sweep. Nodes of the previous release report no clock, so sweeps wait until two nodes are upgraded.
In a partition that has had a replay, the periods start again once after the upgrade.

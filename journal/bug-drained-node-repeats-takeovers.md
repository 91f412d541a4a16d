# A drained node took over a healthy writer without end (HC3)

**Found by** an independent tester, histories, who saw it once for 2.5 minutes. The takeovers repeated scoring and deliveries; no mail was duplicated.

**Cause.** A writer's heartbeats name its stalled partitions, and its partners then deliver for it. A node that stopped being a partner
kept the last such report, and no heartbeat replaced it.

**Fix.** `TakeoverCoordinator` uses only the reports of current partners. Clearing them at a map change was rejected on paper: a writer with the older map
can send another.

**Test.** `RecoveredPartitionTest.drainedNodeIgnoresTheLastReportOfAFormerPartner` failed before the fix, with each of four drained nodes.

**Cost.** None known.

# A restart moved a node's index rebuild to the end of the schedule (WU4)

**Found by:** independent tester of the upgrade fixes.

**Symptom.** A node that restarted before its turn reserved another period, and the first stayed unused.

**Cause.** The start of its period was only in memory.

**Fix.** The file `index.scheduled` holds it until the rebuild.

**Test.** `IndexUpgradeTest.restartKeepsTheReservedPeriod`.

**Cost.** One file. The schedule is still serial for the whole cluster: by calculation, 165 days for 300 nodes with 100 GB each.

# While a node was down, its partners repeated every release

Found by an independent tester, storage (ST5). After 30,000 expunges with one node stopped, the idle partners used 1.7 cores and 160 fsyncs per second.

The outbox sent all its releases every 2 s, the running member stored each again, and the leader replicated an empty list of completions.

A release that changes nothing now writes nothing, an empty list is not replicated, and attempts back off. Skipping releases whose other
member is suspected would have been simpler, but the running member must erase meanwhile. A timer per release would grow with the outage,
so `ReleaseSchedule` keeps two ids per power of two. A first design kept one, and a release that arrived just before a high level was due
then waited for that level's whole interval. Discards back off too, and start again when a member is no longer suspected.

`ReleaseCostTest.partnersOfAStoppedNodeBecomeIdleAndCompleteTheReleasesOnItsReturn` and `repeatedReleasesWriteNothing` failed before the fix. The script now measures 0.17 cores and no fsync.

Cost: if the oldest release of a partition can never complete, the others wait for their backoff after a node returns. Repair gives that node the releases earlier.

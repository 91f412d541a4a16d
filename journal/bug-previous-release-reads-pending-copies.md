# During a rolling upgrade, a failed COPY removed copies that a client had read (VC2)

**Found by** an independent tester, commands, in [the fix of CL1](bug-failed-copy-removes-seen-copies.md).

**How it showed.** Three of four nodes were upgraded. A client fetched 20 copies through the fourth and expunged their originals. The COPY
then failed, and the messages were in no folder, in 7 of 12 mailboxes.

**Cause.** A partition switched to stage version 3 once its three members had the new build. But any node serves any mailbox, and the previous
release shows a `PendingCopy` without making it permanent. It ignores every other field of version 3 too, such as `uid_base`.

**Fix.** `VersionActivator` switches no partition before the map has this build's format version, which means that all nodes run this release.

**Option that lost.** Sending the abort only at format 2 covers one field alone, and a COPY could outlast the old node through which it was read.

**Test.** `StageVersionTest.switchesNoPartitionWhileANodeMayRunThePreviousRelease`. On real processes, 0 of 12 mailboxes lost a message.

**Cost.** The fixes of stage version 3 start when the last node is upgraded. A node that is down delays them until it returns or is declared lost.

**The same mistake at a partition's first term**, found by reading. It took the oldest version of the partition's own members. That needs
a cluster that is created with mixed releases, or the loss of a partition's state on all members during the upgrade. Below this build's format version, a group
without entries now waits for the versions of all nodes that are not lost (`ClusterVersions`), and starts with the oldest.
`StageVersionTest.startsAPartitionWithTheVersionOfAnOldNodeOutsideItsCopyset` shows it.

That change also let the absent node of `switchesNoPartitionWhileANodeMayRunThePreviousRelease` run for 500 ms, since no partition starts without its version.
The test now runs with both inputs, and passes with both. Only the newer one has partitions that could switch.

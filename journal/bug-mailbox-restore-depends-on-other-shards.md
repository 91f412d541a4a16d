# Another shard's snapshot made `restore --mailbox` repeat itself (OB7)

**Found by:** independent tester, operator's tools.

**Symptom.** A repeated run restored a renamed folder again, and refused the others.

**Cause.** The source id covered the newest snapshots of all shards.

**Fix.** It covers only the mailbox's snapshot.

**Test.** `SnapshotRestoreTest.restoreOfOneMailboxIgnoresNewSnapshotsOfOtherShards`.

**Cost.** Such a restore of a sharded backup that the previous release began cannot be resumed. Delete its folders first.

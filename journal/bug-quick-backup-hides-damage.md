# `backup --quick` gave damaged content a new checksum (TO1)

**Found by** an independent tester, operator's tools. After a flipped bit and a quick backup, `verify-backup` passed, and the restored message differed.

**Cause.** `PackWriter` copied frames into a new pack from one whose size alone had been checked.

**Fix.** It reads and checks each pack from which it copies. The messages of a damaged one are fetched again. A frame that cannot be
decompressed now fails its folder instead of the whole restore. Snapshots that already have such a frame cannot be told from intact ones;
a backup into a new directory replaces them.

**Test.** `RepeatedRestoreTest.quickBackupCopiesNoDamagedMessage`.

**Cost.** A rewritten pack, of about 8 MiB at most plus one message, is read once more.

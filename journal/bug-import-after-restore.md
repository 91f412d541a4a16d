# An import could not continue after a restore (OP5)

**Found by** an independent tester, operator's tools. The import failed with `imported from another Maildir`.

**Cause.** A restore is an import whose source is the snapshot, and it left that progress in each folder. The backup had no import progress.

**Fix.** A backup stores each folder's progress, each message's source UID and the records of deleted folders. A restore ends each folder by
putting that progress back and marking the folder as restored, which also rejects late uploads of the restore.

Restoring the progress alone would have lost mail: a restored message had its own UID as source UID, so the next import would have
expunged delivered messages as having left the Maildir. For that reason a restore that an earlier version of the stage began keeps the snapshot's progress.

**Test.** `RepeatedRestoreTest.importContinuesWhereTheSnapshotWas`.

**Cost.** New optional fields in manifests. The first backup after the upgrade lists all folders again, and reads no body again.

**Regression (VA1).** A snapshot of an earlier release has no progress. The first form of the fix took that for "nothing imported", and an independent
tester's next import added every message again. Such a folder now keeps the snapshot as its source, so the import still fails with its cause
(`RepeatedTransferTest.importRefusesAFolderFromASnapshotWithoutImportProgress`).

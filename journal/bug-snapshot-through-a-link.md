# A snapshot behind a symbolic link had no mailboxes (OB6)

**Found by:** independent tester, operator's tools.

**Symptom.** `verify-backup` and `restore` reported 0 of 1 mailboxes.

**Cause.** `Files.find` does not follow its start path.

**Fix.** A snapshot is opened by its real path, which also locates the record of its restores.

**Test.** `SnapshotRestoreTest.verifiesASnapshotThroughASymbolicLink`.

**Cost.** None.

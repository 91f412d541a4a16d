# Following a rename moved new subfolders (OB4)

**Found by:** independent tester, operator's tools.

**Symptom.** After a parent was renamed in Dovecot, a new folder below its former name ended below the new one, or the import failed for good.

**Cause.** The new folder was imported first, and RENAME is recursive.

**Fix.** Renamed folders are imported before all others.

**Test.** `RepeatedTransferTest.renameOfAParentMovesNoNewSubfolder`.

**Cost.** None.

**Earlier subfolders (WU3),** found by an independent tester of the import fixes. One that the parent's rename had moved looked renamed by a client, so its
own rename was ignored; the names at the start of the call now decide.
If a subfolder keeps its name in the Maildir, or its new name is taken, the parent is renamed alone (`Rename.excludes_descendants`, stage version 3), and each
subfolder follows its own GUID. Subfolders that a client has created then keep their names. The first repair left the parent under its former name.
Tests: `importMovesOnlyTheSubfoldersThatTheSourceHasMoved` and the two `importFollowsARenameAlthough...`.

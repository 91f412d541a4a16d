# Following a rename moved new subfolders (OB4)

**Found by:** independent tester, operator's tools.

**Symptom.** After a parent was renamed in Dovecot, a new folder below its former name ended below the new one, or the import failed for good.

**Cause.** The new folder was imported first, and RENAME is recursive.

**Fix.** Renamed folders are imported before all others.

**Test.** `RepeatedTransferTest.renameOfAParentMovesNoNewSubfolder`.

**Cost.** None. An earlier subfolder that has left the renamed parent in the Maildir still moves with it here, with a warning.

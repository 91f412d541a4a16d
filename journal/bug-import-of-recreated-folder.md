# An import failed once after a Maildir folder was renamed and recreated

**Found by:** a tester's lead, confirmed by the test.

**Symptom.** After Sent became Sent1 and a new Sent was created, a repeated import reported that Sent was from another Maildir.

**Cause.** Folders were imported in the order of their names, so the new Sent came before the rename that releases its name.

**Fix.** If the name is taken by a folder whose GUID is now in another directory, that directory is imported first.

**Test.** `RepeatedTransferTest.importFollowsRenamesBeforeItReusesTheirNames`, which failed before the fix.

**Cost.** Such an import reads each UID list up to once more.

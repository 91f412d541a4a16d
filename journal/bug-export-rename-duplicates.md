# A repeated import of an export duplicated a renamed folder (CN5)

**Found by:** independent tester, operator's tools.

**Symptom.** After `export --delete`, an import, a rename at the source and the same two commands, the target had the messages under both names.

**Cause.** Renames are recognized by GUID, and exports had none.

**Fix.** An export writes a GUID that derives from the mailbox and the folder id. The import records it after the mailbox's id, and compares only that id to decide whether it may resume. Exports without a GUID, and those of a restored mailbox, therefore continue.

**Test.** `RepeatedTransferTest.importFollowsARenameInAnExportedMailbox`.

**Cost.** None. A folder whose first import had no GUID, or whose rename changed its UIDVALIDITY, still counts as a new one.

## Regression: a restored folder was taken for another (VB1)

An independent tester restored the source between two exports. The restore assigned the folder ids anew, so one folder had another's former GUID, and
the import renamed the wrong target and expunged from it. A restored folder's GUID now includes its snapshot and name
(`importTakesNoRestoredFolderForAnotherWithItsFormerId`).

**Open (VB6).** A rename across a restore, or of a restored folder, is not followed: the GUID or the UIDVALIDITY differs. Following it would need
the GUID in the backup, and proof that the UIDs under the new UIDVALIDITY are the same.

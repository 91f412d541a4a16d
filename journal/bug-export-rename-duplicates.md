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

## A rename across a restore, or with a new UIDVALIDITY (VB6)

**Found by** the same tester. After a restore of the source, a renamed folder was imported twice, and a new folder with its former name was refused.

**Cause.** The restore changed the GUID, and the rename of a restored folder changes the UIDVALIDITY. The import required both to be equal. No restore
is needed for the second half: a rename to the name of a younger, deleted folder changes the UIDVALIDITY too.

**Fix.** `FolderGuid` identifies a folder's assignment of UIDs. A rename preserves it, a snapshot records it, and every other change of the UIDVALIDITY
replaces it. An equal GUID of an export therefore proves equal UIDs, and the import continues under the new value.

**Rejected on paper.** Letting the importer substitute the recorded UIDVALIDITY. The record would then pair the new name with the old value, which
another folder has after a restore to before the rename.

**Tests.** `importFollowsTheRenameOfARestoredFolder`, `importFollowsARenameThatPrecedesARestore`, `importFollowsARenameThatChangesTheUidValidity`.

**Cost.** About 40 bytes per folder in a snapshot, and in the state of a restored folder. A snapshot of 09183ccf has no GUIDs, so its folders are found by name.

## An empty folder blocked the import after a restore

`importTakesNoRestoredFolderForAnotherWithItsFormerId` failed when its two exports fell into different seconds. A snapshot omits an unused INBOX or Junk, so
the restored mailbox gives it another UIDVALIDITY, and the import refused that folder although it had imported nothing into it. Such a folder now
accepts the new value (`importContinuesAFormerlyEmptyFolderUnderAnotherUidValidity`).

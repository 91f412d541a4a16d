# A repeated import duplicated renamed and deleted folders (OP3, RE1)

**Found by** independent testers, operator's tools and public bug reports. After `RENAME Work Projects`, the next import created `Work` again
with all its messages. So it did after a DELETE.

**Cause.** The progress is in the folder, and the importer found the folder by its present name.

**Fix.** A folder records the name of its source, and deleting it keeps its progress under that name. `ImportTargets` looks there first. A
deleted folder returns only for newer messages. A folder that Dovecot has renamed is recognized by its GUID, and follows the rename unless
a client has chosen a name. A restore finds its folders in the same way.

The first idea was to match by source id and UIDVALIDITY alone, which needs no new field. All folders of an export have one id, and those
created in one second have one UIDVALIDITY. A wrong match would skip one folder's messages and expunge another's. So a folder that an
earlier release imported, and that has no GUID, is still found only by name. A rename in a source without GUIDs still imports the folder again,
with a warning about the old one.

**Regression (VA2).** An independent tester found that a folder imported without a GUID matched any new one with its UIDVALIDITY, which was then
left out. A rename now needs equal GUIDs (`importTakesNoFolderWithoutAGuidForARenamedOne`).

**Tests.** `RepeatedTransferTest` (`importContinues*`, `importFinds*`, `importFollows*`, `deletedFolder*`).
`MaildirTransferTest.importedUidValidityNeitherFallsNorRepeats` relied on the return of a deleted folder, and now adds a message to the source first.

**Cost.** Stage version 3, and one entry per deleted imported folder until `mailbox delete`.

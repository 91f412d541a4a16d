# A repeated import deleted a message that the Maildir had (OC1)

**Found by:** independent tester, operator's tools.

**Symptom.** A message was moved in the source and imported. A restore of the source returned it to its first folder. The next import
expunged the copy, added none, and exited with 0.

**Cause.** An import visited only the UIDs above its progress. It could not tell a UID that it had skipped or expunged from one whose message
a client had removed.

**Fix.** The stage records the UIDs that an import skips or expunges (`AbsentSourceUids`), and snapshots include them. A later run imports
their files before it expunges anything. They have entries of their own, because every operation rewrites the `FolderState`.

**Tests.** `ChangedMaildirTest.importAddsAMessageThatReturnsToItsFormerFolder` and `importRevertsItsOwnExpungeButNotThatOfAClient`;
`RepeatedRestoreTest.importAddsAMessageWhoseUidWasAbsentAtTheSnapshot`.

**Open.** Imports before stage version 3 recorded nothing, and their state equals that after a client's expunge. Importing those UIDs would undo
such expunges. `ChangedMaildirTest.importAddsAMessageWhoseUidWasAbsentBeforeTheUpgrade` is the expected failure.
A restore keeps a folder's lowest 150,000 ranges, which fit in one command.

**Cost.** A new entry kind under stage version 3, one more write per gap in the source's UIDs, and one more pass over the UID list of a resumed folder.
A folder that gets such a message gives up the source's UIDVALIDITY.

**Later.** [The record of imported files](imported-files.md) closed this, and replaced the expected failure.

# A restore emptied the mailboxes of two kinds of renamed users (VB5)

Found by an independent tester of the fix of CN4.

| After the backup | Cause | Fix |
|---|---|---|
| A user's domain changed to its other form | The fingerprint matched under both forms, but each has its own register | Another form is restored as a rename |
| A user was renamed to a removed user's address | Any account of the backup at the new address cancelled the rename | Only one with the same fingerprint does, or one that the operator has confirmed. Warnings follow the renames |

**Tests.** `SnapshotRestoreTest.keepsTheMailboxOfAUserWithAnotherFormOfTheDomain` and
`keepsTheMailboxOfAUserWhoWasRenamedToARemovedUsersAddress` failed before the fix.

**Cost.** A user who got both the salted hash and the address, as an alias, of a removed user looks like that user renamed.
They get that mailbox instead of an empty one.

## The second fix was undone (VL1, VL2)

An independent tester showed that cost on real processes: an existing user silently got a removed user's mail. The backup and the final file are the same
as after a true rename, so no rule can distinguish them. Such a user gets neither mailbox, and warnings name both `directory attach` commands.
`assignsNeitherMailboxAfterAPossibleRenameToAnotherUsersAddress` replaces the second test.

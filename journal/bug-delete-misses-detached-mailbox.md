# A repeated `mailbox delete` kept restored mail (OB3)

**Found by:** independent tester, operator's tools.

**Symptom.** After a cluster restore, deleting the mailbox of a disabled user erased 0 messages and exited with 0.

**Cause.** The restore had detached the mailbox, because the hash no longer identified its user. The address named a new, empty one.

**Fix.** If that mailbox is empty and the address has mail in one without a user, the command names it and exits with 1. It does not erase it, since it may be another person's. The restore steps now use `--key`.

**Test.** `SnapshotRestoreTest.erasureReportsTheMailboxThatARestoreHasDetached`.

**Cost.** That case lists all mailboxes.

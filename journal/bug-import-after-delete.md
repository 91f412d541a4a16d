# An import or restore after `mailbox delete` omitted INBOX (OP1)

**Found by** an independent tester, operator's tools. After `mailbox delete`, the same import printed `0 messages imported` and exited with 0.

**Cause.** INBOX and Junk cannot be deleted, so they kept `last_source_uid`, and the stage drops every imported message up to that UID.

**Fix.** Version 3 of the stage has a command that replaces a folder's progress, provided that it still has the expected one. `MailboxEraser`
ends by clearing the progress of both folders and the records of deleted ones. The next import finds UIDs in use, so the folder gets a
new UIDVALIDITY. While a partition still runs version 2, the command erases the mail and then fails with that cause. A mailbox that an
earlier release has erased needs `mailbox delete` once more.

No change of the importer alone could work, because the stage does the skipping. A replay has no commands, so it can meet the uploads of
two sources in one folder. It used to reject the second source's; it now appends them.

The eraser also visited each folder once, so a message that a client moved to an earlier folder survived. It now ends only when the
mailbox's total is 0. The developer of the IMAP fixes found that by reading.

**Tests.** `RepeatedTransferTest.importAfterErasureStartsAnew` and `erasure*`; `RepeatedRestoreTest.clusterRestoreFindsARenamedFolderAndRefillsAnErasedMailbox`.

**Cost.** Stage version 3. Three more queries per erased mailbox.

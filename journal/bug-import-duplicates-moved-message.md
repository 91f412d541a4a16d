# A restored Maildir duplicates a moved message (XT1)

**Found by:** independent tester, mailbox tools.

**Symptom.** A message moved from INBOX to Archive and was imported. After a file-level restore of the Maildir, the next import left it in both folders.

**Cause.** Since [the fix of OC1](bug-import-omits-reappeared-uid.md), the reappeared UID is imported. The restore has also lowered Archive's next UID,
and `SourceChanges` expunges nothing above the source's last UID. Before that fix, the message was only in Archive.

**Rejected in design, not implemented.** Expunging above the last UID lets a stale Maildir delete all newer mail. Skipping a file that equals
a retained message omits a deliberate copy, and loses the message if the retained one is then expunged. Reverting the fix of OC1 loses mail.

**Test.** `ChangedMaildirTest.importOfARestoredMaildirKeepsOneCopyOfAMovedMessage`, an expected failure.

**Later.** [The record of imported files](imported-files.md) closed this, and replaced the expected failure.

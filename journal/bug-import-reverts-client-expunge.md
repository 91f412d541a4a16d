# An import reverts a client's expunge of a moved message (XT2)

**Found by:** independent tester, mailbox tools.

**Symptom.** The source moved a message from INBOX to Archive, an import followed, and a client expunged it there. After a restore of the source,
the next import added it to INBOX.

**Cause.** [The fix of OC1](bug-import-omits-reappeared-uid.md) introduced this: it records absent UIDs per folder, and nothing relates the UIDs of two folders.

**Rejected in design, not implemented.** A record of the digests or file names that clients have expunged needs a new identity in each imported
message and a write in each expunge. Copies can share both, so the expunge of one would suppress the other. Reverting the fix of OC1 loses mail.

**Test.** `ChangedMaildirTest.importKeepsAClientsExpungeOfAMessageThatReturnsToItsFormerFolder`, an expected failure.

**Later.** [The record of imported files](imported-files.md) closed this, and replaced the expected failure.

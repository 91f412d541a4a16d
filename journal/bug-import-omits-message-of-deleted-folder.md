# An import lost a message that returned to a deleted folder (XT4)

**Found by:** independent tester, mailbox tools.

**Symptom.** The source had moved a message from Work to INBOX, and a client deleted the empty Work. After a restore of the source,
the import expunged the message from INBOX, added it nowhere and exited with 0.

**Cause.** The deletion of a folder kept its progress but discarded its absent UIDs.

**Fix.** The deleted folder's record keeps them. An import recreates the folder if one of them has a file.

**Test.** `ChangedMaildirTest.deletedFolderReturnsWithOnlyItsReappearedMessage`.

**Not changed.** Like a restore, the record keeps only the lowest 150,000 ranges, which fit in one replicated operation.

**Cost.** A larger record in stage version 3 and in manifests, and one request per record in a restore.

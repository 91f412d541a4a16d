# An import recreated a deleted folder (XT3)

**Found by:** independent tester, mailbox tools.

**Symptom.** A client deleted two folders whose sources had both been named Archive. The next import recreated the first with its messages.

**Cause.** The key of a deleted folder's record was the source's name, so the second deletion overwrote the first record.

**Fix.** The key includes the source's identity. An erasure removes all keys of a name.

**Test.** `ChangedMaildirTest.deletedFoldersWithOneSourceNameStayDeleted`.

**Cost.** One record per deleted source instead of one per name, in stage version 3.

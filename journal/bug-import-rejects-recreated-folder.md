# An import rejects a folder that the source has recreated (XT5)

**Found by:** independent tester, mailbox tools.

**Symptom.** The source deleted and recreated Archive, and moved a message there. Each import exits with 1, and the message is expunged
from its former folder. The Maildir keeps the file.

**Cause.** Only a renamed folder displaces the copy of a deleted one. A new GUID under an imported name counts as another Maildir.

**Not attempted.** The GUID of INBOX could tell this case from another Maildir.

**Test.** `ChangedMaildirTest.newFolderTakesTheNameOfADeletedOne`, an expected failure.

**Later.** [The record of imported files](imported-files.md) closed this, and replaced the expected failure.

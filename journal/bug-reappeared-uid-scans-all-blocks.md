# Each reappeared UID decodes all lower absent ranges (XT7)

**Found by:** independent tester, mailbox tools.

**Symptom.** In a folder with 100,000 gaps, 8,000 reappeared messages were imported at about 50 per second, and STATUS took 7 s or more.
This was one run on an overloaded machine, without a control.

**Cause.** `AbsentSourceUids.removeUid`, from [the fix of OC1](bug-import-omits-reappeared-uid.md), scans from block 0, because a range is stored in the block of its start.

**Not attempted.** A backward scan could stop at the first match, if no UID is in two blocks. That is unproven after a replay.

**Test.** `AbsentSourceUidsTest.removalScansAConstantNumberOfBlocks`, an expected failure.

**Later.** [The record of imported files](imported-files.md) closed this, and replaced the expected failure.

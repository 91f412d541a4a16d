# A restart during a read error dropped an undelivered message (LG1)

**Found by** a developer who read the code behind [WL1](bug-drain-drops-unreadable-copy.md).

**Symptom.** One holder of an accepted, undelivered message lost its disk, and the other got EIO for its copy. That node was then down for 70 s, and returned
with a readable disk. The message was never delivered. A run on real nodes with 25 s of downtime did not lose it.

**Cause.** The wiped member skipped the unreadable batch, and counted as caught up. With the third member it sealed the stream, found no unfinished
record and closed it.

**Fix.** The member remembers the holder and the stream in `UnreadableSources`. Its answer to a scan then reports an index gap, which keeps the stream
open until it has copied the batch or the holder is declared lost.

**Test.** `UndeliveredOnlyCopyTest.requestSurvivesARestartOfItsHolder`; both cases fail without the fix.

**Cost.** The stream stays open while the holder is down.

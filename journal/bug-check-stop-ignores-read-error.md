# check-stop gave up a disk with an unreadable only copy (WL3)

**Found by** an independent tester of the message log.

**Symptom.** One member of a pair lost its disk while one block of the other returned EIO. `node check-stop` called that other node safe.

**Cause.** The partner's verification rewrote its own zeros for the record, as it does for one that is lost. If the error had hidden the
entry from a start, the partner did not know of the record at all.

**Fix.** The verification fails on a record whose other copy is unreadable. A node reports an index gap, which is an obstacle to giving up its disk.

**Test.** `UnreadableOnlyCopyTest.checkStopRefusesUntilThePartnerHasACopy`; both cases fail without the fix.

**Cost.** After a start with a read error, the check refuses until the error ends or erasure deletes the segment, even if the partners have everything.
`--keep-disk` is not affected. `StorageReport.has_index_gap` is new, and earlier builds ignore it.

**Limit** (from reading). The gap ends just before the node sends the recovered batches. If that fails, the partner lacks them until its next repair pass.

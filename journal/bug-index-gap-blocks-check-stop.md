# One bad sector blocks check-stop and a drain (WZ1, open)

**Found by** an independent tester of the fixes for [unreadable only copies](bug-check-stop-ignores-read-error.md), whose cost it is. No mail is lost or delayed.

**Cause.** A node cannot know which records a read error has hidden from its start, so it cannot ask whether its partners have them. They cannot prove that
they never lost one. The node therefore keeps its disk, and its streams stay open, until the error ends or a sixth of the erasure period has passed.

The fixes were kept, because the earlier answer could lose mail, while this one only delays an operator. No repair was tried. One could end the gap if no partner
has started or found damage since before the segment was written.

`cluster start` also waited for those streams, and stopped all nodes after two minutes. That part is fixed: `takeover_unsealed_streams` omits a stream
whose visible records are delivered and that only a gap keeps open.

**Tests.** `LastingIndexGapTest` has that case and the expected failure.

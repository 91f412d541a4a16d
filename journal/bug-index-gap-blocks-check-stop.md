# One bad sector blocks check-stop and a drain (WZ1, open)

**Found by** an independent tester of the fixes for [unreadable only copies](bug-check-stop-ignores-read-error.md), whose cost it is. No mail is lost or delayed.

**Cause.** A node cannot know which records a read error has hidden from its start, so it cannot ask whether its partners have them. They cannot prove that
they never lost one. The node therefore keeps its disk, and its streams stay open, until the error ends or a sixth of the erasure period has passed.

The fixes were kept, because the earlier answer could lose mail, while this one only delays an operator.

**Partial fix.** A process that has once copied a pair completely holds every acknowledged record of it, so a later gap of its peer hides nothing from it.
Other processes [name that peer](bug-drain-drops-unreadable-copy.md#the-end-of-the-move) in `StorageReport`. From format 2, `check-stop` refuses only
if a partner does, and a node whose moves have ended deletes its segments despite a gap.

**Still open.** A partner that restarts with the node, or after it, cannot prove that its disk was not rolled back, so both commands still wait.
The node's streams stay open in either case.

`cluster start` also waited for those streams, and stopped all nodes after two minutes. That part is fixed: `takeover_unsealed_streams` omits a stream
whose visible records are delivered and that only a gap keeps open.

**Tests.** `LastingIndexGapTest` has that case, `check-stop`, a drain, and the expected failure after a partner's restart.

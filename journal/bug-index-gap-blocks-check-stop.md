# One bad sector blocks check-stop and a drain (WZ1, open)

**Found by** an independent tester of the fixes for [unreadable only copies](bug-check-stop-ignores-read-error.md), whose cost it is. No mail is lost or delayed.

**Cause.** A node cannot know which records a read error has hidden from its start, so it cannot ask whether its partners have them. They cannot prove that
they never lost one. The node therefore keeps its disk, and its streams stay open, until the error ends or a sixth of the erasure period has passed.

The fixes were kept, because the earlier answer could lose mail, while this one only delays an operator.

**Failed attempt.** It assumed that a process which has once copied a pair completely holds every acknowledged record of it.
Other processes [name a peer with a gap](bug-drain-drops-unreadable-copy.md#the-end-of-the-move) in `StorageReport`. From format 2, `check-stop` refused only
if a partner did, and a node whose moves had ended deleted its segments despite a gap. An independent tester then lost a message on real nodes in two ways:

- A running partner's copy was damaged after its comparison ([XL2](bug-repair-overwrites-hidden-copy.md)).
- A wiped partner ran an unreleased build that has format 2 but names no peer (XL3).

Both guards are unconditional again. `check-stop` also still refuses a node that a partner names.

`cluster start` also waited for those streams, and stopped all nodes after two minutes. That part is fixed: `takeover_unsealed_streams` omits a stream
whose visible records are delivered and that only a gap keeps open.

**Tests.** `LastingIndexGapTest` has that case, and the expected failures for `check-stop` and a drain.

# Damage to both copies of a recent record lost intact mail too (DR1)

**Found by** a developer, whose first test for [another bug](bug-damaged-record-blocks-sealing.md) failed in this way.

**Symptom.** Both copies of an accepted, undelivered record were damaged, and both nodes restarted before their indexes were flushed.
The session's later records were never delivered, nor were the intact records of the same batch. `cluster list-lost` printed nothing.

**Causes.**

1. A takeover could not tell a lost predecessor from one that was never stored, past which it must not deliver (I9).
2. A start took all damage in the unindexed part of the log, up to 256 MiB, for an incomplete write. It dropped a whole batch for one
   bad record, and the rest of the segment for one bad header.

**Fix.**

1. The writer records what it knew to be durable: a bit per record in the batch header, and a sequence in the stream's state. If a sealed
   stream lacks such a predecessor, it counts as having lost a pair. Its successors are delivered in order, and `list-lost` names the gap.
2. The first entry of each group commit has a flag, which proves that all earlier bytes were synced. Before the last such entry, a start keeps
   damaged batches, as a flushed index would have, and searches for the next valid entry after a damaged header.

**Rejected.** Indexing every damaged batch. A power loss can tear both copies of a record that was never acknowledged, and the takeover would
then wait a minute and deliver past it.

**What cannot be decided.** Damage in a segment's last group commit looks like an incomplete write, so that batch is still dropped whole. A checkpoint
follows each batch within 2 s. Likewise, a successor that was sent before its predecessor was durable depends on the next heartbeat or checkpoint.
Both cases need all holders to stop within those 2 s, as well as two damaged copies.

**Tests.** `DamagedPredecessorTest`, four cases.

**Cost.** About 3 bytes per batch and 2 per group commit, in fields that earlier builds ignore. A start reads the unindexed headers twice.

## The last group commit

**Symptom.** With one damaged record in each copy of that commit's batch, all its accepted records were lost, even if each was intact on one disk.

**Fix.** A start indexes each intact record of such a batch as a copy: a batch of one record, at the same bytes. It does the same for the batches behind a damaged
header of that commit. Readers already searched for copies. A scan now lists them too, and a takeover uses one if it finds no original.

**Rejected, from reading.** Indexing parts of the batch as originals: repair identifies a batch by its last record, and would take a part for the whole. A marker after each
sync: it survives a kill but not a power loss, unless each acknowledgment waits for a second sync.

**Tests.** `DamagedPredecessorTest.damageInTheLastCommitLosesNoOtherRecordOfItsBatch` and `.damageToDifferentRecordsOfTheLastCommitLosesNothing`. Both failed first.

**Still open.** A record that is damaged in both copies of that commit, or whose entry header is, leaves the same bytes as two torn writes. `list-lost` does not name it, and
a successor in the same commit is not delivered. `.recordWithTwoDamagedCopiesInTheLastCommitIsListed` is an expected failure.

**Cost.** A scan makes twice as many index seeks. The intact records of a torn batch, which got no reply, can now be delivered. Compacting a segment with such
copies scans the whole index once.

## A record without a successor

**Found by** a history that damaged both copies of 40 undelivered messages and killed their writer. `list-lost` named 32, and a takeover still waited for the others.

| Case | Cause | Fix |
|---|---|---|
| Two damaged copies are not listed for a minute | The takeover waits that long for a disk that returns wrong bytes, and only read errors were listed meanwhile | It lists these too |
| One damaged and one wiped copy are never listed; found by reading, after the first | The scan took the only copy for an incomplete pair. Only a successor made it ask whether the writer had seen a complete one | It also asks for each record that it has found corrupt |

**Tests.** `DamagedPredecessorTest.recordWithTwoDamagedCopiesIsListedBeforeItIsGivenUp` and `.lastRecordWithOneDamagedAndOneWipedCopyIsListed`. Both failed first.

**Not covered, from reading.** The second fix needs the writer's next heartbeat or checkpoint, like a pipelined successor.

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

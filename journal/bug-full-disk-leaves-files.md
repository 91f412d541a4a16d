# Each failed write left an empty segment file (FD1)

**Found by** an independent tester, storage: 1,297 files in 70 s.

**Cause.** A process never appends after a failed write, so each attempt created a segment. Compaction needs 256 KiB to gain.

**Fix.** A segment whose first write fails is deleted at once. Compaction deletes the empty files of earlier builds.

**Tests.** `FullDiskTest.failedWritesLeaveNoFiles`, `.compactionDeletesEmptySegments`.

**Cost.** None.

**A failed attempt.** In the same run, a node that restarted while a partner's disk took no writes accepted nothing. A stream was therefore
registered on half of the partners and the writer, which every majority intersects. The node then accepted requests, but delivered none: a replica
reports only its durable state, so the partitions wait for that partner as if it were down (I11, KB19). The change was undone.
`FullDiskTest.restartedNodeAcceptsRequestsWhileAPartnerTakesNoWrites` shows the wait.

# A drain deleted an only copy that had a read error (WL1)

**Found by** an independent tester of the message log.

**Symptom.** One member of a pair lost its disk, and one block of the other returned EIO for a while. The operator drained that node.
When the error ended, no disk had the message.

**Cause.** The leaving node gave up the record in three ways:

- Repair stores zeros for an unreadable record, so both members listed its batch. `PairHandover` took a listing for a copy.
- If they did not list it, `PairHandover` took the unreadable batch for a corrupt one, and skipped it.
- If the error had hidden the entry from a start, the node had no indexed batch, and deleted all segments.

**Fix.** Before the node drops a batch, both members read it. The node sends the records that they lack, merged with those that only
they have, and keeps a batch that it cannot read. It does not count as evacuated while it retains a segment with an index gap.

Rejected: verifying only the segments with a known error. A restart forgets those, and a restart often ends the error.

**Test.** `UnreadableOnlyCopyTest.drainedNodeKeepsTheCopyUntilItIsReadable`; both cases fail without the fix.

**Cost.** After a move, each member reads the pair's bodies once more, at repair priority. The bodies do not cross the network. The time was not measured.
`node drain` waits while an only copy is unreadable.

## The end of the move

That fix kept the bytes, but the move still ended, and nobody asks a former member. Readers reported the record as lost. A takeover closed its stream,
so an undelivered message was never delivered. The members also confirmed the release of a record that they did not list. A developer found this by
reading, and then showed the loss on four real nodes, with EIO from a loop device.

**Cause.** Repair skipped the batch, or stored zeros, and kept no trace of the reason. The member then counted as complete.

**Fix.** Catch-up and repair record the nodes whose read error or index gap has kept them from copying (`UnreadableSources`). The target of a move
also takes that list from its peer, and stores no zeros for a record that a source cannot read. It is not complete while it names a source, so the
move does not end. It confirms no release of a record that it may yet get. The list is not stored: every start finds it again.

Rejected: asking former members, since no map says who they are when one is down. Also rejected: delaying the start of the move, which would keep
a whole slot on a failing disk.

**Tests.** `UndeliveredOnlyCopyTest.requestSurvivesADrainOfItsHolder` and `UnreadableOnlyCopyTest.copyOnAFormerMemberIsNotReportedAsLost` fail without the fix.
The latter class no longer awaits the end of the move during the error. It also checks erasure, a restart of the target and `declare-lost`.

**Cost.** Until the error ends or the source is declared lost, the move blocks splits and the other moves of its copyset, and takes one of the target's
two concurrent moves. An index gap does the same if a partner has restarted ([WZ1](bug-index-gap-blocks-check-stop.md)). A waiting node repeats its
comparison, for at most a twentieth of the time. `ListResponse` has two more optional fields.

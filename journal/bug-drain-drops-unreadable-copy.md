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
Also rejected: holding up the move, which would keep a whole slot on a failing disk for one record.

**Test.** `UnreadableOnlyCopyTest.drainedNodeKeepsTheCopyUntilItIsReadable`; both cases fail without the fix.

**Cost.** After a move, each member reads the pair's bodies once more, at repair priority. The bodies do not cross the network. The time was not measured.
`node drain` waits while an only copy is unreadable, and up to a sixth of the erasure period after a start with a read error. No format changes.

**Still open.** Readers do not ask a former member. Between the end of the move and the end of the error they report the record as lost:
`copyOnAFormerMemberIsNotReportedAsLost` is an expected failure. From reading, a takeover in that interval gives up an undelivered record,
and the members confirm the release of a record that they do not list. No fix was attempted.

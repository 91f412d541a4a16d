# A read error during a start lost an only copy (FL1)

**Found by** a developer, while reading the start's replay for DR1.

**Symptom.** A node restarted while one sector failed and its partner's disk was empty. After the error had ended, the message stayed lost. With an error on both
nodes, a takeover dropped an accepted message.

**Cause.** The start skipped the unreadable entry header, and nothing read it again once the index's position had passed it.

**Fix.** `IndexGaps` stores the segment's id, probes the failed pages, and indexes the missing batches when a page is readable. Until then, a record that the index lacks
counts as unreadable. A stream is not sealed while a holder has a gap and a record that the writer knew to be durable is missing.

**Rejected.** Refusing to start: one permanent bad sector would stop the node again (ST3).

**Limits.** The hidden bytes cannot be erased, so the segment is kept for only a sixth of the erasure period after each start. A takeover does not wait for a record
of the last 2 s before all holders stopped. A release that arrives while both members lack the record is not repeated.

**Tests.** `ReadErrorTest.onlyCopySurvivesAReadErrorDuringAStart` and `TakeoverReadErrorTest.entryHeaderThatIsUnreadableAtTheStartIsIndexedLater`. Both failed first.

**Cost.** One index lookup per segment at a start. With a gap, up to 16 reads per segment and compaction round.

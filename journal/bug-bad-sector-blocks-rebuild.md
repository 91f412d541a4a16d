# One bad sector in an only copy stopped a rebuild (HB1)

**Found by** an independent tester, history. The [fix for read errors](bug-read-errors.md) had left this case.

**Symptom.** During a disk replacement, one sector of the partner returned EIO. The repair never ended, 28 intact bodies kept one copy,
and a FETCH of that mailbox returned none of its 99 intact messages.

**Cause.** A read error failed the whole read request, and counted as temporary for ever.

**Fix.** A record that has failed every read for 10 s, in a file that still syncs, is answered like one with a wrong checksum. Each later read
tries the disk again, so a sector that recovers is still used.

**Rejected.** Counting the first error as damage: readers would report a loss during a short outage of the device.

**Test.** `ReadErrorTest.badSectorInTheOnlyCopyCostsOnlyItsRecord`.

**Cost.** Each such sector delays a repair, and fails the reads that share a request with it, for 10 s.

## Regression: the only copy was replaced with zeros (VD1)

An independent tester let the read error end after 25 s. By then the node had repaired its own batch from the rebuilt partner's listing, and
stored zeros for the unreadable record, so compaction deleted the intact bytes. Repair now stores zeros only for a record without local bytes,
and keeps a batch whose bytes it cannot read. `ReadErrorTest.onlyCopySurvivesALongReadErrorDuringARebuild` shows it.

## Regression: two read errors hours apart counted as permanent

Found by reading. The 10 s ran from the first failure, even if nothing read the record in between. Now at most 2 s of each interval counts, so it takes
at least six failed reads without a successful one. Restarting the period after a long interval was rejected: a repair pass that needs longer to
reach the record again would never end. Such a pass now needs five retries instead of one. `ReadFailuresTest` shows it.

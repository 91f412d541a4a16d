# An undelivered record with two damaged copies blocked its stream for ever

**Found by** a developer, in the search for other permanent errors that are retried (HI1).

**Symptom.** In the simulation, the later requests of that session were never delivered, and the stream was never closed.

**Cause.** A takeover gave up only on a damaged record with one copy, which cannot have been acknowledged.

**Fix.** In a sealed stream, a record whose two copies stay unreadable for a minute is logged as an error and treated like a
lost pair: its successors are delivered in order. The minute keeps a temporary read error from losing the record.

**Wrong guess.** The first test passed no record to the takeover at all. A start drops a damaged entry that its index lacks, as an
incomplete write. If that happens on both members, the successors count as following a request that was never stored, and are
not delivered. That needs two damaged copies of a recent record, and is not fixed.

**Test.** `StreamChangeTest.recordWithTwoDamagedCopiesBlocksNoSuccessor`.

**Cost.** None.

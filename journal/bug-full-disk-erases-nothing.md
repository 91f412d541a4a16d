# A full node erased nothing (FD2)

**Found by** a developer, from the cause of ME1.

**Symptom.** An expunged body stayed on a full node's disk beyond the erasure period.

**Cause.** `LogEraser` compacted only while the disk took new bodies.

**Fix.** A full node erases one segment at a time, if it fits in three quarters of the free space. One that does not fit is tried again in each round,
and delays neither the others nor the next pass. `log_erasure_age_seconds` grows until it is done.

**Test.** `FullDiskTest.fullNodesEraseWithinThePeriod`.

**Cost.** The copy borrows from the space that is kept for accepted mail.

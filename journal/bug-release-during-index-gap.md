# A body released during an index gap was never erased (WL2)

**Found by** an independent tester of the message log.

**Symptom.** A read error hid the entry of an only copy from a start, and the user expunged the message. When the error ended,
the node indexed the record as live and sent it to its partner. Both copies stayed.

**Cause.** `ReleaseQueue` confirmed the release of a record that the index of a repaired node lacks, so the outbox forgot it.
That was right until nodes began to index hidden entries later.

**Fix.** A node with an index gap does not confirm such a release. The outbox repeats it.

**Test.** `UnreadableOnlyCopyTest.bodyReleasedDuringAnIndexGapIsErased`, which fails without the fix.

**Cost.** Releases of absent records are repeated, with backoff, until the gap ends.

# A takeover closed a stream without a hidden, accepted record (WL4)

**Found by** an independent tester of the message log.

**Symptom.** All nodes were killed right after a 250. One holder lost its disk, and a read error hid the entry from the other's start.
The error ended, but the message was never delivered, and `cluster list-lost` was empty.

**Cause.** The takeover waited only for a missing record that a later batch or a checkpoint called durable. Nothing says that of the last records.

**Fix.** A takeover delivers what it finds, but does not close the stream while a holder that answers has an index gap.

**Test.** `HiddenLastRecordTest`, which fails without the fix.

**Cost.** The superseded streams of that holder stay open until the error ends, erasure deletes the segment or the disk is replaced.
That can take days. Meanwhile they are scanned about every 8 s, and the sweep leaves their unfinished records.
No format changes.

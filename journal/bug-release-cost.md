# Expunging a burst of bulk mail stopped all acknowledgments

Found by an independent tester, storage (ST1), with no fault: 600 messages with 100 recipients each ended at the same moment, and their mailboxes were expunged.

The messages shared a batch, whose index value lists every key that has released a record. Each release parsed that value four times and
rewrote it on the thread that also runs the appends. Nothing bounded the releases that waited there, and senders repeated them after 5 s.

| Option | Outcome |
|---|---|
| One index row per record | Also bounds the cost for existing batches, but a build before it could not read the index. Not built |
| End a batch at 256 keys | Chosen. The value, and so the cost of a release, is bounded by a constant plus the keys of one record. Index values and digests keep their format |
| Apply releases in steps | Chosen too, for existing batches. A step reads and rewrites each batch once, and only one step is in the write queue |

`ReleaseQueue` holds at most 16,384 releases and drops those whose sender has timed out. Release entries now count towards the write
queue and the index flush interval. `LIST` and `WINDOW` responses have a size limit that the requester sets, so an older requester still gets whole pages.

`ReleaseCostTest` failed before the fix: an index value was too large, and its case with long keys exhausted the heap. In the tester's script, the median
SMTP transaction now takes at most 50 ms, on a machine with a load average of about 45; before, none was answered.

Cost: a burst with many recipients needs more batches. A release still costs time in proportion to the keys of its own record.

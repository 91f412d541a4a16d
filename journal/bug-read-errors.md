# A bad sector was never repaired

Found by an independent tester, storage (ST3).

One 4 KiB block of a log segment returned EIO. After 17 failed reads, `log_corrupt_batches` was 0 and `check-stop` allowed the
partner's disk to be replaced, which lost the message.

Only a checksum failure counted as damage. An `IOException` passed through instead: it failed all records of a read request,
made scrubbing repeat one step for ever, failed every compaction round, and failed every start that replayed the segment or
a Raft log segment with such a block.

`DamagedFiles` now does all reads of the message log, the Raft log and the small checksummed files. After an error it reads page by page and
fills the unreadable pages, so the existing handling of checksum failures takes over. The filler is 0xFF, because the Raft log takes
zeros at its end for padding and would not report them. A start rewrites the end of a segment to make it durable; it skips
unreadable pages, since writing the filler would make a transient error permanent.

`ReadErrorTest` has a bad sector in the simulated disk. Its five cases failed before the fix, and the tester's script passes.

Cost: none without errors. If both copies of a record fail to read at the same moment, the read reports a lost record instead of
an unavailable one. The fix does not cover RocksDB's own files, where a read error is still a temporary failure.

**Regression (VS1).** At first, a record with a read error counted as absent. An independent tester had the error occur for 18 s while the other copy
was lost: clients were told that the message was lost, and compaction replaced its intact bytes with filler. Reading a record now reports the batch and
fails, so the client gets a temporary error and the segment stays (`ReadErrorTest.recordWithTwoUnreadableCopiesIsNotReportedAsLost`).

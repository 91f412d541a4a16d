# Internal bounds and rare cases of the message log

The [manual](../docs/message-log.md) has what an operator needs. These rules of the implementation each came from a measurement or a failed test.

## Streams and the index

- A node opens a stream without asking another. Its epoch is unique and normally rises, but can fall after the loss of both disk and clock, so partitions close each stream by itself.
- Up to 16 MiB of the newest index entries are in memory, so the indexer reads a recent body with one system call. A replica verifies a whole record before it sends a prefix, which a deferred stage requests with `findPrefixSizeBytes`.
- The index is flushed with each Raft log segment, and at the latest after 512 MiB of records, which bounds what a start reads.
- Damage in a segment's last group commit looks like an incomplete write. The start keeps only the intact records of that batch, each as a copy that readers and takeovers find. Before that commit, it keeps each entry whose header is intact.
- Each batch and checkpoint says which records the writer knew to be durable.

## Repair

- The index keeps a digest per pair and 16,384 sequences. Only ranges whose digests differ are listed (`log_compared_batches`), except while the index refers to a damaged segment.
- A start verifies one batch of each segment. After a checksum failure, the next comparison reads every batch of that segment. A read error counts as a checksum failure of its 4 KiB page, also in the Raft log.
- A node copies up to eight steps of 1 MiB at once, while each takes under 50 ms. If it or the source is saturated, it runs one at a time.
- The silent source of a move is excluded like a demoted member. The excluding node flushes its index with the exclusion, and the witness stores it with that node's fences.

## Read errors

- Repair skips a whole undelivered batch with an unreadable only copy, and its stream stays open even while the holder is down. It tries again after 10 s or 20 times the duration of its comparison, whichever is longer.
- Compaction keeps the segment of such a record, and erasure overwrites its dead records in place. A record without an intact copy is moved byte for byte.
- A node whose start could not read some entries tries again in each compaction round, and sends what it finds to the pair's other member. Meanwhile it confirms no release of a record that it lacks, its repair skips a batch of which one record has no readable copy, and a takeover waits for a missing record that its writer knew to be durable.

## Releases and compaction

| Bound | Value |
|---|---|
| Keys of a batch, whose index entry each release rewrites | 256, plus those of its last record |
| Releases that wait on a member | 16,384. Others are refused and repeated |
| Releases that a member writes at once | 1,024 records, 256 KiB of index entries or 4 MiB of records. A repeated release writes nothing |
| Interval between the attempts of a release | It doubles from 2 s, to at most an hour or a third of the erasure period. The oldest is repeated every 2 s, and its success ends the backoff |
| Batch headers in one listing | 2 MiB, plus one batch |
| Gain for which a segment is compacted | 256 KiB. The sparsest go first, and their copies take at most three quarters of the free space |

A record's index entry lists its chunks until their members have confirmed their release. During a move, a node keeps a batch of a former pair until both members also have its releases.
The sweep pauses while a holder repairs. It looks for orphan chunks once their writer has restarted or is gone, and reads that process's records once.

## Replay

A writer remembers the last 32 blocks of 64 sequences that had a key in each partition, and a replay skips the others from there on. Only for a writer that has restarted or is down does it read everything since that writer's last delivery to the partition.
It keeps its progress when the map changes. A discarded copy counts until compaction removes it, and the first read restores it for good.
After a replay that finds nothing missing, an unfinished import into a folder with its source's UIDVALIDITY keeps the UIDs that it had reserved.

`list-lost` gives "any partition" for the sequences of a closed stream with a lost pair that no checkpoint covers; the last such range has no end, because only the lost machines knew it. It names a partition for the sequences that its replay neither had applied nor could find.

## Dead copies, failed reads and restarts

| A read fails with | When |
|---|---|
| `BodyReclaimedException` | All keys have released the record |
| `RecordLostException` | Each member lacks an intact copy or was declared lost, and neither another pair nor the archive has one |
| `BodyUnreadableException` | The same, but a member has a lasting [read error](../docs/message-log.md#read-errors), or an archived object is damaged |
| `UnavailableException` | A member or store that may have the record did not answer |

A is demoted, B excludes it, and C is the witness:

| B restarts while A is down | B |
|---|---|
| C and B's disk have the same exclusion | Catches up from C and from its own index. Streams close, repairs continue, and A can be replaced. C may restart too |
| Only C has it: B's disk is empty or older | Takes appends, and repairs its pair with C. That copyset closes no stream and replaces no member until A returns or is declared lost |
| C has none: B stopped with A, or within a second of the demotion | Waits for A in that copyset, and stores mail in its other ones |

| Copy | Dead when |
|---|---|
| A referenced record | All its keys have released it, or the archive has evicted it |
| A chunk | Its record was released, or its upload was aborted |
| The loser of a hedged append; the original that a takeover copied | The delivery with the other reference was the first on all partitions |
| A batch of a pair that the node has left | Both current members have read their copies, or got them from this node |

A key releases a body through its partition's outbox, which retries until both members have stored the release. A member
accepts one only for a finished record or a closed stream, so a takeover never needs a dead record.

A dead record keeps its batch header until it is evicted, so repair does not restore it.

**The sweep.** It passes releases on to a record's other locations, has the partitions release the unapplied records of closed streams, and discards the chunks that no record lists.

A read error during a start can hide entries from the index. Until the node has read them, every record that it lacks counts as unreadable, its streams stay open, and
`check-stop` and a drain do not give up its disk (known issues WZ1 and XL1). Compaction may delete the segment after a sixth of the erasure period.

**A replay.** The partition resumes from a prefix of its history. Its
leader then finds the records that the prefix does not cover, in the log and the archive, copies them to a live pair,
runs the stateless stages and delivers them in sequence order.

# The cost of the state store

## Problem

On the bad day of 300 nodes, mailbox records and RocksDB took 182 of 1,750 µs per message. Flushes and compactions alone took 6%, with
only minutes of stored mail. A delivery batch there has 1.1 items, which small clusters do not reproduce.

## Method

A step benchmark drives the real `GroupState`, `KeyedStateMachine`, `MailboxStage`, `WriteBackStore` and RocksDB on one thread, as one of 300 nodes with a
budget of 512 MiB:

- 12 partitions, 300 writers, 1 to 48 batches per operation, Zipf(0.8) mailboxes, and a quarter of Junk.
- One reader's session per 32 deliveries: two commands, and on a third of the partitions two queries.
- The log index's writes, the reads of outputs, and the flushes that both logs force.

Such a node applies 1,000 deliveries a second, so a million are 17 minutes of the bad day. Figures are CPU µs **per delivery on one replica**; a message has 3.9.
They include RocksDB's threads and exclude garbage collection. Files were on tmpfs. All variants ended with the same state checksums.

The host's speed varied by 1.6x within a minute. *Paired* figures come from processes that shared one CPU at the same time, which also makes them higher.
Written bytes do not depend on the host.

## Operations per delivery

| Entry | Cache reads | RocksDB reads | RocksDB writes | Their bytes |
|---|---|---|---|---|
| The message | 0.03, and 0.10 scans | 0.04 scans | 1.03 | 315 |
| Outputs, one entry per operation | | | 0.04 | 85 |
| Applied sequences | 0.86 | 0 | 0.83 | 23 |
| Floors | 1.94 | 0 | 0 | 0 |
| The outbox's queue | 0.91 | 0 | 0 | 0 |
| Folder state, flags and changes | 0.29 | 0.10 | 0.10 | 9 |
| Command results, counters and descriptors | 1.3 | 0 | 0.18 | 7 |
| The log index | | | 0.13 | 8 |

The guess that floors and applied sequences cause RocksDB reads was wrong: the cache holds them. They cost processor cache misses and memtable inserts.

| Share of the CPU after 12 minutes of mail | |
|---|---|
| Flushes and compactions; flushes are estimated | 32% |
| Writes: the dirty map, JNI and the memtable | 22% |
| RocksDB reads, mostly for the first use of a mailbox | 19% |
| Cache reads | 10% |
| Parsing, encoding and the stage | 17% |

Compaction grows with the store. It wrote 500 bytes per delivery in the first 8 minutes, and 1,500 in the second hour, for 175 stored bytes.

## Applying

Paired, one run. The columns include the write-backs that each kind of operation happens to start.

| Change, cumulative | Deliveries | Commands | Queries and the log index | Sum |
|---|---|---|---|---|
| Before | 10.3 | 10.4 | 4.3 | 24.9 |
| CLOCK instead of LRU, a prefix of three longs in `ScanCache`, and one JNI call per batch | 9.4 | 9.5 | 3.9 | 22.7 |
| The outbox's queue is checked once per operation, without sets | 8.6 | 9.3 | 3.8 | 21.7 |
| Write-backs of 1 MiB instead of 256 KiB: rejected | 8.8 | 8.3 | 3.8 | 20.9 |

The second row's changes were not timed separately. In profiles, passing a batch to RocksDB fell from 3.0% to 1.6% of the CPU.
Larger write-backs saved 4% in a second pair too. They hold the event loop four times as long, which is worst on a starved node.

## Compaction

The message log and the Raft log each forced flushes. A file of level 0 therefore had 15,000 deliveries where a memtable holds 40,000, and eight such files
were merged into a base level of up to five times their size.

From 10 to 30 minutes of mail, one run each. Time is relative to applying deliveries in the same run, which these options hardly change.

| Variant | Written bytes | Time of flushes and compactions | Store, MiB |
|---|---|---|---|
| Before | 1,030 | 1.28 | 317 |
| The message log flushes a quarter as often. Also in all rows below | 832 | 1.16 | 313 |
| Blocks of 16 KiB. Also in all rows below | 728 | 1.06 | 271 |
| Half the base level, and files of 8 MiB | 742 | 1.08 | 270 |
| LZ4 acceleration 8 | 900 | 0.97 | 329 |
| No compression in level 0 and the base level | 1,322 | 0.92 | 317 |
| 16 files in level 0, and twice the base level | 507 | 0.73 | 271 |
| Universal compaction | 470 | 0.67 | 274 |

More files in level 0 move the cost to readers, and so do larger blocks. From 17 minutes to two hours, one run each, relative to the benchmark's own generator:

| Files in level 0; block, KiB; base level, MiB; ratio | Written bytes | Flushes and compactions | Commands and queries |
|---|---|---|---|
| 8; 4; 96; 4, before all changes | 1,502 | 7.2 | 4.6 |
| 16; 8; 192; 4 | 827 | 3.8 | 4.8 |
| 16; 16; 192; 4 | 830 | 4.2 | 5.1 |
| 16; 16; 128; 3 | 753 | 3.3 | 5.2 |
| 24; 16; 288; 4 | 737 | 3.5 | 5.5 |

In a paired run of 50 minutes of mail, 16 files with 16 KiB took 28.8 µs, and 12 files with 8 KiB took 29.5, against 35.6 before. But their commands and queries took 14.1
and 12.4, against 11.7. A provider's readers send many more commands than this benchmark's, so **12 files and 8 KiB** were chosen.

The ratio of the levels rose from 4 to **5**, by calculation only. RocksDB has six levels below level 0, and earlier releases cannot open a store with more.
They kept their ratio up to 96 GiB, and a year of mail is about 1 TB per node. The last level would then be 40 times the one above it; now it is 13 times.

The price is a start that indexes up to 512 MiB of the message log again instead of 256, and compactions of level 0 that are rarer and about twice as long.

### Each option by itself

Two paired runs, from 4 to 25 minutes of mail, all with the changes to applying. So short a window has few compactions, and their timing affects the second column.

| Change, cumulative | Applying and queries | Flushes and compactions | Written bytes |
|---|---|---|---|
| Before | 19.0; 18.5 | 11.2; 10.9 | 954 |
| A flush by the Raft log restarts the message log's interval | 20.1; 19.5 | 4.6; 4.6 | 414 |
| Blocks of 8 KiB | 20.1; 19.6 | 4.2; 4.3 | 380 |
| 12 files, a base level of 120 MiB, and the ratio 5 | 20.3; 20.0 | 4.6; 4.6 | 403 |

Full memtables are most of the gain. They also slow applying by 1 µs, probably through the larger skip list. The last row gains nothing in this window;
it rests on the longer runs above and on the calculation.

## Result

From cdb503e0 to 69418bd7. Three paired runs, from 4 to 67 minutes of mail; the third has 1,000 writers.

| | Before | After |
|---|---|---|
| Applying, queries and the log index | 21.1; 20.9; 21.7 | 22.0; 21.4; 22.8 |
| Flushes and compactions | 14.1; 14.0; 14.5 | 7.8; 7.6; 7.5 |
| **Total** | **35.2; 34.9; 36.2** | **29.7; 29.0; 30.3** |
| Written bytes | 1,226; 1,226; 1,235 | 705; 705; 706 |
| Store, MiB | 701; 701; 706 | 639; 639; 644 |

That is 16% less, or an estimated 2-3% of a node on the bad day. **Applying did not become faster**: the store's new shape takes back what the first changes gained.
The number of RocksDB operations is unchanged. A run of ten minutes has at most one compaction now, so it overstates the gain.

Three real nodes at 1,000 `inbound` messages/s for 200 s, one run each: applying and queries took 7.6% of the CPU before and 7.1% after, and RocksDB's threads 0.65% and 0.51%.
That run has too little mail for the compactions to differ, and cannot resolve such a change. b4d3e84c read the same 645,575 entries from a store of the new build.

## Tried without a gain

Paired, one run, against 27.6 µs:

| Variant | µs |
|---|---|
| Huge pages for `malloc` | 27.1 |
| Filter and index partitions of 32 KiB | 27.5 |
| Four memtables of a quarter of the size, merged by the flush | 26.8 |

## Not built

| Design | Reason |
|---|---|
| Universal compaction | It needs as much free space as the store, also for each erasure period. Its lead over 16 files was a tenth of the compaction time |
| Messages in blob files | Counting deliveries and listing envelopes would read each message from another position |
| A column family for outputs and the log index | They are a fifth of the bytes. A crash must leave a prefix of the batches, so all families would flush together, into smaller files |
| Applied sequences that stay in the cache until a flush | RocksDB also flushes by itself, as after a full disk. It would then store messages without their sequences |
| One entry for the sequences and floors of 256 writers | At most a sixth of the profile, or under 2% of a node, for a new replicated format in deduplication, splits and replays |

## What stands in the way

A message's 3.9 appends would cost under 4 µs. This design is far from that, and its profile is flat: RocksDB reads 28%, writes 24%, flushes and compactions 15%,
cache reads 8%, with 16 files and 15 minutes of mail. The memtable insert and the first read of a mailbox wait for memory, and no option changed them.

The largest remaining item is that three replicas read a cold mailbox for each session. Followers that store the leader's writes would save up to two thirds of the
commands' time, which is about a fifth of the total. That needs a leader that executes uncommitted entries.

## Cold reads on 300 nodes

In the bad day's profile, scans took 1.95% of a node's CPU and lookups 1.03%. A node makes few of either, so each meets cold caches: by the rates of sessions and checkpoints, a scan costs about 250 µs, of which 0.73 points create and destroy the iterator.

| Change | Share of that profile that it addresses | Measured |
|---|---|---|
| One iterator serves consecutive scans, with `Refresh` and a mutable upper bound | 0.73% | Paired, one run, three windows: commands and queries 12.3, 11.8 and 14.4 µs against 13.8, 12.9 and 15.1, with equal checksums |
| The check for uncounted deliveries reads up to 64, so that the command finds the range in the cache | 0.27% | Not timed |
| An opening that needs no command looks for a stored result only if the lowest pending id allows one | 0.32% | Not timed |
| A first login creates its list of known clients with one request instead of a query and a command | Four frames per session | Not timed. A known client still costs one query |

A kept iterator retains the files of its last scan, so every flush and every 64th probe of the store closes it. Snapshots and nested scans create their own.
The first test of that release failed for another reason: two files that do not overlap are only moved to the last level, so the value stayed.

Rejected by the same profile, without building them:

| Design | At most | Why not |
|---|---|---|
| A third member that only keeps the log | 1.1% | It gives up a copy of all folder state |
| Direct writes for the Raft log | 0.3% | The device has no FUA, so the sync and the inode's write remain |
| Sending frames past Netty's pipeline | 0.5% | Only without TLS, as a second path |
| Heartbeats that wait for another frame | 0.5% | The wait would count as network delay, and shrink the margin before suspicion |

## Files that stayed in level 0

Flushes and compactions took 4.0% of the bad day's CPU on 300 nodes, far more than the step benchmark predicted. The mean hid the cause. From the first peak to the recovery, the compaction thread ran for
0.7 s on one node and over 8 s on another, with a median of 2.5 s. The spread correlated with no other metric. Some nodes rewrote their whole store after every flush, and others after every ninth or later.

A start flushes the store about 35 to 50 times, mostly with nothing to write. Such a flush stored only the version key, `FF`. The count modulo 12 remained in level 0. RocksDB compacts a file of level 0 together with those that overlap it,
and only the map group has keys above `FF`. On other nodes, up to 11 of the 12 files that trigger a compaction therefore stayed. Three nodes cannot show this, because all are in the map group, and the step benchmark had no start.
**Every flush now deletes one common key**, so the files overlap.

Wrong guesses before that one: small flushes by the log's compactor, and compactions that released snapshots start. The first reproduction failed too, because the files stay only if the base level already has their key.

A second source of small files remained. A memtable filled, or the message log reached its 512 MiB, shortly before the Raft log forced its own flush: on the bad day the two logs' intervals were 28 and 27 s.

Six step benchmarks shared two CPUs, with 1.2 million deliveries each, on tmpfs. One run, with equal checksums. Per delivery on one replica:

| Variant; changes are cumulative | Written bytes | Flushes and compactions, µs | Commands and queries, µs | Total with garbage collection, µs |
|---|---|---|---|---|
| Before; no file left by the start | 475 | 5.3 | 10.9 | 28.4 |
| Before; 6 files | 552 | 6.1 | 10.7 | 28.7 |
| Before; 10 files | 1,132 | 12.3 | 9.8 | 33.3 |
| The common key, with the same start as the last row | 456 | 5.1 | 11.5 | 29.0 |
| The message log flushes after 1 GiB | 456 | 5.0 | 11.3 | 28.6 |
| Two memtables of 30% of the memory instead of three of 20% | 400 | 4.2 | 11.6 | 28.1 |

The longer interval gains nothing by itself, because the memtable then fills first. Its price is a start that indexes up to 1 GiB again; that time was not measured. Reads become slower with the fix, because level 0 now has the intended number of files.

Six real nodes with heaps of 256 MiB took 900 messages/s for 150 s, one run per build. Before, each flushed mail 7 times, and one node's compaction took only 4 of its 12 files. With all changes, each flushed 4 times,
and the only compaction took all 12. So short a run shows the mechanism, not the gain.

If all 300 nodes compacted as the best tenth did, they would save about 2 points of CPU, less about 0.3 for reads. That is an estimate. By reading, the defect ends when the store outgrows its first level, so it weighs more in a benchmark than in a year of mail.

# Erasure, and work that grows with stored mail

## Erasure

Compaction waited for half-dead segments, and Lucene for a fifth of deleted documents, without a deadline. Per-message
encryption keys would move the problem to the keys and cost CPU on the critical path. A mark on each segment in which a record dies
would miss older data, superseded batches and torn tails. A pass therefore compares a segment's own headers with the index, and
records the size at which it was clean; any release deletes that record. Compaction now uses the same scan, and reads the whole index
only if a corrupt header hides batches.

The first end-to-end test passed without the index part: with three documents, Lucene merges by itself.
`SegmentMergeTest` deletes one of 100. With the period set to 15 s, 2,000 simulation seeds passed.

An index rebuild and `list-lost` read the outputs of live messages, so only an expunge deletes one. Its retraction, a mailbox name
and a sequence, stays: a member with an old index needs it. Deleting retractions behind a horizon would need a test for stale
indexes, and a rebuild looks stale by every cheap test.

## One and ten million deliveries

Three nodes on one 8-core virtual machine; messages of 1.6 kB to 20 of 100,000 mailboxes. Command times include a JVM start.

| | 1 million | 10 million |
|---|---|---|
| Log; state; index of one node (MiB) | 62; 54; 127 | 637; 546; 1,354 |
| `restart-node` after a kill (s) | 7.1, 7.1 | 7.8, 8.1 |
| Then until the comparison has ended (s) | 0.6, 0.5 | 1.2, 2.0 |
| `check-stop` (s) | 2.3, 2.4 | 2.2, 2.3 |
| Median prefix search, in a mailbox of 10 and 100 messages (ms) | 6.3 | 17.7 |

The comparison still costs about 3.5 microseconds per stored message. Digests of index ranges would remove that; they are not built.
A hundred million deliveries would need 75 GB on that machine.

## Repair

A node with an emptied disk, on three idle nodes of one machine whose `dd` with `dsync` wrote 880 to 1,000 MB/s. Alternating runs,
timed from the return of `restart-node`. The builds also differ by other changes of that quarter of an hour.

| | MB/s |
|---|---|
| A pause as long as each step | 187, 176, 201 |
| No pause | 220, 228, 246 |

That is a quarter of the disk's rate, not the half that was the target. The pause was not the main limit; the rest was not profiled.
`bench repair --nodes 5` copied 33 MB/s at 80% of peak, for 0.4% of goodput, in one run. The target was 50.

## More partitions by default

All of 300 nodes hold mailboxes if the cluster has 204 partitions (`planned_node_count = 51`). Peaks of three one-core
nodes, in messages/s; the two values of a pair are from one machine:

| Partitions | Against 12 partitions | Idle CPU of a node (12 partitions: 4.3%) |
|---|---|---|
| 108 | 1,709 : 2,578; 2,110 : 1,914; 1,899 : 1,896; 465 : 1,927 | 4.2% |
| 204 | 2,141 : 2,454; 1,830 : 1,922; 1,925 : 2,641; 426 : 1,927 | 4.7% |

The runs with 465 and 426 were the last two on one machine, and their cause is not known. Even without them 204 partitions lost
every pair, so the default stays. [Splitting partitions](partition-splits.md) later removed the choice.

## Rolling upgrade

The handshake accepts overlapping ranges of versions. Five nodes under the history check were restarted one by one into a build that
differed only in announcing versions 5 to 6, with backups running and an erasure period of 20 s. The first three restarts fell within the load.
The check passed with 87,522 accepted messages. [Format versions](partition-splits.md#format-versions) came later.

## Digests of the log index

The comparison after a start listed every batch. The index now keeps the sum of the batches' hashes per stream, pair and 16,384 sequences.
The requester sends its sums inside the existing list request, so an older peer just lists everything. A Merkle tree was not needed:
640,000 digests, about those of 20 TB, compare in 1.4 s within one process. Each group commit updates one more cached entry per stream
and pair. Its effect on the peak was not measured by itself.

Equal digests say nothing about the files. The index therefore stores each segment's expected size, and a start still verifies one
batch per segment. With 160,000 small segments on ext4:

| Seconds | Cold page cache | Warm |
|---|---|---|
| List them and read their sizes | 14.6 | 2.2 |
| Verify one batch of each | 59 | 10.4 |
| Compare sizes, as `check-stop` does | | 0.4-0.7 |

Compaction read every segment's live bytes every 5 s. It now keeps a set of changed segments.

## Index volumes

One index per partition would multiply the flushes, and still overflow. A new Lucene index now follows each 2^28 documents. Each volume commits
its own coverage, so damage costs only that volume. The tests use volumes of two documents; no run has reached the real limit.
Reading the code also showed that a damaged segment above 256 MiB was never discarded, because the reopened index did not verify it.

## A hundred million deliveries

Three two-core nodes on one 8-core virtual machine, one of them on tmpfs for lack of disk, on 1a1a0a6. Messages of seven words went to
100 of 12,000 mailboxes, all in one partition, at 65,000 to 93,000 deliveries/s. `docs/sizing.md` has the table. That is only a million
messages, so it tests the state and the search index more than the log. Each of the six restarts compared 0 batches.

- The machine's time ran out before the restarts at 100 million.
- The first restart at 10 million took 47 s until a partner could stop, the next two 6 s. The log was intact after 7 s. The likely
  cause is the replay of the Raft log, which was near its bound.
- **Search still grows.** At 100 million it took 36-40 ms in a mailbox of 92 messages and 36-54 ms in one of 8,021, with 33 to 53 segments
  per node. At 10 million, with 19 to 38 segments, it took 6-11 ms. So the cost is neither the mailbox's nor the segment count's. It was
  not profiled. Each answer carries the member's whole coverage of the partition, which gains a gap whenever the third member stands in. The
  nodes were also still busy right after the load.

A first attempt on three machines, with recipients in all partitions, reached only 35,000 deliveries/s. It was abandoned at 60 million, after
a write stall had halted a node (fixed in 5b25a8b). While that node was down, both survivors took over the same 4,600 records every 2 s.

## Why search grew

The coverage was a wrong guess: at 100 million it had 16 ranges. `PostingsIterator.advance` did not decode the entries that it skipped,
but it read them, and so did the step to the next term. Every search thus read the lists of its partition and of all recipient
documents, about one byte per stored delivery. Both now search the existing seek table exponentially after 4 KiB, so the format is
unchanged. Deletions used a `TermQuery` for the partition, whose `docFreq` decodes the whole list; `PartitionQuery` does not call it.

One node's index alone at 100 million, in three alternating runs. Medians in ms, while that node also served state copies:

| | Before a4c11c3 | After |
|---|---|---|
| Query, 94 messages | 36, 66, 31 | 10.3, 9.6, 9.6 |
| Query, 3,187 messages | 29, 49, 45 | 36, 34, 30 |
| Commit of one deletion | 111, 93, 113 | 57, 62, 40 |

Each segment still costs a search and a deletion one lookup. Only an index that is divided by mailbox would remove that.

## Three machines

[The table](#the-table-of-three-machines) is from 451cf3b. Its searches cross a tunnelled network, so they do not compare with the 3-6 ms that one
machine gave at 1 million. The first 40 million deliveries went to 12,000 mailboxes, and each further 5 million to 6,000 new ones.
Each search run compared the hit counts of 30 words with the fetched bodies.

- The first restart at 10 million was again slow: ready after 7.6 s, and partners could stop after 21 s. The replay ends before
  readiness, so it was a wrong guess, and no state was copied. The node counted as slow before the kill and may have lagged. The cause is open.
- The takeover of "the same 4,600 records" was probably the log line. It counted records that an earlier pass had queued for a stalled
  partition, and a pass does not queue those again. It now appears only when a pass starts records, and gives both counts, for example
  153 of 5,385. The outage itself was not repeated.

### State copies that never end

At about 100,000 deliveries/s, the node that also ran the load generator fell behind the retained Raft log. About 190 copies failed in
3 minutes, because more than 896 KiB changed between two chunks. Without load it then copied 5.2 GB in 82 s, or 63 MB/s.

It fell behind again, and at 100 million it did not recover even when idle. The copies outran its one compaction thread, and each write
stall aborted all seven: 77 failures in 6 minutes. Letting `StateReceiver` wait while the store is stalled was tried and not kept.
The same replicas then failed through `Replica.stopAfterStorageFailure`, which cancels the receiver too. The write that fails there
was not identified. Those replicas repeatedly lost their leader, so the flush after a new probe is a suspect. A fix must keep a copy across
a stall and a probe. Copying one group at a time, or ingesting sorted files, is untried.

## The table of three machines

Measured on three four-core virtual machines, with tiny messages to 100 recipients each ([method](#three-machines)):

| Stored deliveries | 1 million | 10 million | 100 million |
|---|---|---|---|
| `state/` of a node | 50 MiB | 343 MiB | 5,898 MiB |
| From a start after a kill until `/ready` | 4.0-5.7 s | 4.5-7.6 s | 2.7-4.8 s |
| From that start until a partner can stop | 4.1-5.9 s | 4.6-21 s | Not within 120 s |
| `check-stop --keep-disk`, without the command's start | 13-69 ms | 10-14 ms | 8-14 ms, to refuse |
| Search for one word in a mailbox of about 100 messages | 12-18 ms | 17-20 ms | 15-20 ms |

At 100 million, the restarted node had fallen behind during the load, and had to [copy its state](../docs/partitions.md#recovery).

## Estimates for 20 TB

| Work | Grows with | Estimate |
|---|---|---|
| Search | The mailbox, one lookup per index segment, and the gaps in each member's coverage | 3,000 lookups, plus about 0.1 ms per message of a small mailbox |
| Removing expunged mail from the index | One lookup per mailbox and index segment | 3,000 lookups per mailbox and commit |

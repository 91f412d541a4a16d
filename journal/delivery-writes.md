# Applying a delivery

## Problem

Each of three replicas read the folder's counters and wrote them and the message. In a profile of 5 one-core nodes on the
`corpus` mix, RocksDB took 14.5% of the CPU for that: reads 5.8%, writes 2.8%, flushes and compactions 5.9%. The read
also ran on the event loop, so on a slow disk one cold mailbox stopped the node for a disk operation.

## Tuning RocksDB

A single-threaded copy of the access pattern: 2 million deliveries, Zipf(0.8) mailboxes, 12 partitions, 64 MiB. All
variants ran at once on one 8-core virtual machine, once. Those after the first also kept all files open and turned off
performance counters.

| Variant | CPU µs per delivery | Bytes written |
|---|---|---|
| As it was | 16.5 | 399 |
| Whole filters and indexes instead of partitioned ones | 16.9 | 394 |
| 32 KiB partitions | 18.8 | 399 |
| HyperClockCache | 17.9 | 399 |
| No compression | 18.3 | 1,199 |
| Sorted batches of 1,000 instead of 20 | 17.3 | 391 |
| Universal compaction | 14.5 | 301 |
| 256 MiB | 13.7 | 178 |

The profile had pointed at the partitioned filters, and that guess was wrong. No option removes the read. Universal
compaction was not adopted, because a full compaction needs twice the state's space on a disk that may be nearly full.

## Not reading

- The leader could read and send the values with the operation. That saves two reads of three, and needs a rule for values
  that change before the commit. Not built.
- Chosen (b43d59a): a delivery is one blind write under its output sequence. Its UID is its rank among the pending
  deliveries, so it is fixed without being stored. A command applies the pending deliveries first, and a query applies
  them to an overlay. So that an unread mailbox stays cheap to open, a delivery whose sequence hashes to 0 modulo 64
  applies them too.

With a modulus of 32, applying operations fell from 11.4% of the profile to 5.1%, and flushes and compactions from 5.9%
to 2-4%. Half of the remainder was the scan of those selected deliveries, hence 64, which was not measured by itself.

The price: each query scans once more, and a message that is applied later costs three writes instead of two. A short
benchmark leaves most of those writes undone, because most of its mailboxes get one message and are never opened.

## A write-back cache

Every operation reads and rewrites the applied index, the last output sequence and its stream's sequences. In a large
cluster nearly every delivery comes from another stream. `WriteBackStore` keeps those entries, absent ones too, on the
heap. It was later measured by removing it, with its [scan cache](reader-sessions.md), on two machines at the `inbound` peak.
Applying operations took 8.9% and 10.6% of the CPU without it, and 7.2% and 6.5% with it. Peaks were 677 and 768 messages/s
per core against 675 and 944, which is within the machines' drift. It stays.

At first a scan of dirty keys wrote all dirty entries back, which was less code. That made the message log's seek per body
read dearer (6.0% of the CPU instead of 3.4%). Worse, the history check filled all disks and three of seven nodes stopped,
because callers do not expect a read to fail for lack of space. Scans now merge the dirty entries.

## Never moving a delivery

The benchmark charged 221 µs per message for postponed writes. In a profile, 82% of applying pending deliveries was reading them: the first
access to a cold mailbox, on three replicas. Any layout pays that read at the folder's next change, so the charge overstated what was postponed, for 0.1.0 too.

A delivery now stays under its folder and sequence. The folder's state is a checkpoint that lists the sequences of its last 64 UIDs, and a
change of the folder writes it anyway. A command that names no folder reads no deliveries.

`peak --nodes 3 --spam-share 0.2`, one run each on one host:

| | Before | After |
|---|---|---|
| Charge per message | 330 µs | 30 µs |
| Applying operations, queries and store writes, share of the CPU | 8.9% | 7.9% |

**Most of that gain is accounting; the CPU saved is the second row.** No write is left to measure, so the 30 µs are probably the estimate's noise.

- The check for deliveries of version 1 was a second seek at a mailbox's first use. The keys of INBOX now follow them, so one seek does both. Not measured by itself.
- In a bad day on 40 machines, checkpoints by deliveries took 2% of a node. Sessions write most checkpoints of INBOX, so its interval rose from 64 to 256.
  The price is a longer scan in each query of an INBOX that nobody changes. Not measured afterwards.

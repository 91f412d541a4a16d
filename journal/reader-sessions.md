# The cost of a reader's session

## Problem

The benchmark's session logs in, selects, fetches envelopes and a body, and sets a flag. It made five linearizable queries, two Raft
operations and about 21 RocksDB scans. Its commands, queries, searches and IMAP threads took 16-19% of a one-core node at peak.
State checksums and fair shares were suspected, and took 0.1% each.

The estimated floor of this design on the same virtual machines is 1.5 ms: eight client round trips and a connection (0.4), a first
read of the mailbox on three replicas (0.45), two replicated operations (0.4), and five body reads with their formatting (0.25).

## Reads with cold processor caches

[Earlier tuning](delivery-writes.md) used a tight loop, and found no option that mattered. A node reads RocksDB between other work. This
test therefore passed over 48 MiB of memory before each timed lookup and scan, during 1.5 million deliveries. Three runs each:

| Variant | First lookup, µs | Scan, µs | Flushes and compactions, µs per write |
|---|---|---|---|
| As it was | 69-72 | 230-242 | 5.5-6.0 |
| Prefix filter of 24 bytes: chosen, and in all rows below | 60-67 | 94-106 | 5.1-5.6 |
| Whole filters and indexes | 30-47 | 77-114 | 5.2-5.5 |
| Filter partitions of 64 KiB | 66-75 | 121-140 | 5.4-5.9 |
| Four level-0 files instead of eight | 48-86 | 86-137 | 7.8-7.9 |
| Blocks of 16 KiB | 54-78 | 97-141 | 4.4-4.8 |
| No compression in level 0 | 73-78 | 116-121 | 5.7-6.0 |
| Huge pages for `malloc` | 59-88 | 99-137 | 5.0-6.0 |
| All files open, no performance counters | 63-69 | 100-117 | 4.7-5.6 |

A second lookup costs 10 µs, so the first access to a mailbox is most of the cost. Whole filters were rejected: once they outgrow the
cache, each miss reads hundreds of kilobytes.

## Changes

Shares of one node's profile at the `inbound` peak, on two machines. The last column also has unrelated changes.

| | Before (4 runs) | Step 1 (2 runs) | Step 2 (4 runs) |
|---|---|---|---|
| RocksDB scans | 4.6-6.6% | 3.8-4.9% | 2.2-2.7% |
| The timer thread of virtual threads | 0.9-1.0% | 0.3-0.4% | Under 0.1% |
| Commands, queries, searches and IMAP threads | 16-19% | 14-18% | 13-14% |
| IMAP p99 at half of peak | 55-63 ms | 39-47 ms | 18-32 ms |

1. The prefix filter. Command ids per partition, so that old results are deleted without a scan. Three queries instead of five: `SELECT` gets
   the Seen bitmaps at once, and `STORE` and `UID FETCH` skip their synchronization if their own reply shows no other change. One task
   of the event loop writes a response, starts the next read and sets the timer.
2. `ScanCache`, so that a replica scans the pending deliveries once per session. No lookup of the result of a command that is provably
   new. A wait no longer counts toward a time slice; it had caused a timed yield after many replies.

The changes within a step were not measured separately. Later, a header stopped costing the transfer and decompression of large
attachments. That gain was not measured, because the corpus below has almost none.

## Against Dovecot: a miss

Dovecot 2.3.19 with mdbox, one copy and no full-text index ran on three cores, and so did three nodes. Each of 3,000 mailboxes got four
corpus messages before each round of sessions. The nodes' figures are the last rounds, without their JIT compilers, which still added
a quarter to a third. Two machines, whose speed drifted by more than some of these differences.

| CPU | Dovecot | Before | After |
|---|---|---|---|
| A session | 2.9-4.3 ms | 4.3-5.2 ms | 3.6-5.7 ms |
| Envelope and structure, per message of 20,000 | 46-67 µs | 52-100 µs | 43-83 µs |
| Eight header fields | 43-72 µs | 44-91 µs | 32-61 µs |
| The whole message | 20-30 µs | 43-56 µs | 39-53 µs |

Dovecot answers a second synchronization of envelopes or fields from its cache, in 5-20 µs. With only sessions running, one machine showed a gain of
a quarter and the other none. The remaining profile is flat: no function has a tenth of it. The target was half of Dovecot's CPU, which is
at the floor above.

## Not built

| Option | Reason |
|---|---|
| Claim `\Recent` later, with the next change | Saves a Raft operation, but two sessions could both see a message as recent |
| Serve `FETCH` from records that the session holds | It could return a message after its confirmed expunge |
| Pending deliveries in one value, through a merge operator | Replaces one scan per replica by a lookup, an estimated 0.5% at peak. Transactions, checksums and state transfer would all need an append operation |
| Keep a delivery under its sequence, and store only its UID later | Saves one write and one deletion. In a profile of first changes, writes took 3% and reads of pending deliveries 10%. The benchmark still charges 210-230 µs per message for first changes, against 200-240 before |
| Queries on another thread | Two more thread switches per query on one core, and commands would still read on the event loop |
| Sessions on the event loop's thread | Java has no public scheduler API for virtual threads |

## With header excerpts and unmoved deliveries: still a miss

The same three cores, alternately. Each of 6,000 mailboxes got two messages per round, and a session fetched eight envelopes.
The nodes had served 48,000 sessions before; JIT compilers are excluded.

| CPU per session, three rounds | Dovecot | a9e19d2 | With [excerpts](header-excerpts.md) and [unmoved deliveries](delivery-writes.md#never-moving-a-delivery) |
|---|---|---|---|
| As above | 3.00; 2.76; 2.91 ms | 2.16; 2.32; 2.21 ms | 1.97; 2.21; 2.01 ms |
| Eight new messages, after only 21,000 sessions | 3.99; 3.32; 3.12 ms | 3.91; 3.41; 3.67 ms | 3.90; 3.16; 3.31 ms |

The profile is flat: mailbox state on three replicas 24%, IMAP threads 21%, the client's socket 15%, and the Raft log's thread 7%.

| Not built | Estimated share of a node | Reason |
|---|---|---|
| Claims of `\Recent` in one node's memory, stored with the next change | 2.5% | Weaker after a failure, and it saves an operation only if a change follows soon |
| Virtual threads on the event loop, through a JDK-internal constructor | 2% | A search would delay the loop |
| Read a small mailbox whole at its first access | 1% | It helps only the benchmark's nearly empty mailboxes |
| Merge a search's six sequential requests into three | Latency only | Searches are 1.4% of commands, so this may lower the p99, but not to 250 ms |

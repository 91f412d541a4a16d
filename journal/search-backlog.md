# Searching mail that is not indexed yet

## Problem

Each search scanned its mailbox's whole backlog, which [took 30 s](deferred-scheduling.md). Readers choose mailboxes by their share p
of the mail, so a search scans the backlog times the sum of p², which is 8.8e-5. By calculation, that costs as much as indexing on
16 nodes and 17 times as much on 300, where the busiest mailbox reaches 400,000 messages.

## Options

| Option | Verdict |
|---|---|
| Cache the results of scans | Not built. It helps only a repeated query, so it would fit the benchmark's four words and no user |
| Add a searched mailbox's sequences to the coverage | Not built. Coverage would have thousands of ranges, and travels in every poll and answer |
| Let the partition's members index the mailbox | Not built. All analysis of the busiest mailbox would fall on three nodes |
| Keep inverted ranges in memory | Not built: about 800 MB for that mailbox, and the drain repeats the work |
| Early results | Chosen. The IMAP node inverts what it reads, and the two holders store it without coverage |

An answer lists the mailbox's documents, so no state per mailbox exists. A holder remembers its early sequences in memory. A processor
omits those that both holders have, and each holder checks that again when it stores the range. A restart or a change of holders only repeats work.

Concurrent searches do not coordinate. Each starts with the newest mail, and holders drop duplicates. By calculation, the busiest mailbox of 300 nodes is then
analyzed about five times. Leases would avoid that, but make one search wait for another node's.

## Result

Three one-core nodes and 100 mailboxes, so that the busiest gets about 12% of the mail. 1,800 legitimate and 6,000 spam messages/s for 150 s, with
20 sessions/s. One run each on one host, from nearly cold nodes. The builds also differ in deferral, admission and JIT options.

| | a9e19d2 | With early results |
|---|---|---|
| Share of the CPU in IMAP threads, 110 s into the overload | 21% | 8% |
| Scanning, which is wasted; inverting, which is kept | 10.7%; 0 | Under 0.2%; 4.2% |
| IMAP p99; p99.9; slowest command | 4.1 s; 21 s; 30 s | 1.5 s; 4.8 s; 8.7 s |
| Failed sessions | 3 | 0 |
| Goodput, messages/s | 2,021 | 2,068 |

The saving in the drain was not measured.

## Found by reading

- If the holders were too busy to answer in 10 s, the search read the whole mailbox, which adds load. It now fails, and expired queries leave the queue unanswered.
- An early result could be in a full index volume and its coverage in the next, so losing the first would hide messages. A store with early results now reopens at that point.
- `SELECT` transferred all Seen bitmaps to find the first unseen message. The leader now returns that UID.

## The query itself

`TEXT` reads one column value per message, about 120 ns each, half of it for reading pages. For the busiest mailbox that is an estimated third of
a core on each holder, so segments cache their answers about 1,024 messages or more. **The benchmark searches for four words, and gains more from this
than users would.** Searching only one holder was not built: queries are 0.5-0.9% of a profile.

Sets were as large as the segment, and are now as large as the mailbox. `IndexBenchmark`, 400,000 messages in one mailbox, uncached medians in ms, one run each:

| | a9e19d2 | Spans computed per term | Spans computed once (chosen) |
|---|---|---|---|
| `BODY invoice` | 4.9 | 10.2 | 5.0 |
| `BODY the` | 9.5 | 20.4 | 11.3 |
| `TEXT linux` | 45 | 55 | 50 |
| `FROM yahoo` | 70 | 51 | 49 |

A mailbox with 3% of the messages shows no change, and smaller ones were not measured. `TEXT` and `FROM` remain slower than with mapped files.
Reading several pages at once is untried.

## The cap of the backlog over time

A partition's backlog is capped at what its healthy members could index in 75 s.

| Age of the backlog | New mail without a summary |
|---|---|
| Up to 1 minute | Is not indexed |
| 1 to 15 minutes | Partly joins the backlog, which reaches its cap at 15 minutes. The rest is indexed within about 10 s |
| Later | Is all indexed |

If that falls behind, admission slows from 110% of the cap and stops at 120%.
The backlog waits until 3 s after the last refusal, unless three in four of the leader's partners have spare CPU.

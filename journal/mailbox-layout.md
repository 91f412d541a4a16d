# Mailbox layout and IMAP sessions

## Problem

A delivery is applied on three nodes, so it must be tiny, and yet a folder of 1 million messages must open and search in
under 50 ms.

## Decisions

- [A delivery](delivery-writes.md) ends as the message and the folder's counters. Everything else is written by the operation
  that needs it: expunged UIDs by `EXPUNGE`, copy counts by `COPY`, the change log by `STORE`.
- A session maps sequence numbers to UIDs with ranges, built from the expunged UIDs. `SELECT` of 1 million messages takes
  0.7 ms.
- Index hits are output sequences, which survive `COPY` and `MOVE`. Every 256th delivery writes the sequences of its
  block. Fetching all blocks for each search took 57 ms for a rare word and 103 ms for 100,000 hits. Keeping them in the
  session, collecting runs and a linear set difference gave 23 and 45 ms. These were measured together, with a newer index
  and in a later run in which `SELECT` was also 2.7 ms faster.
- Flags have no index, so `SEARCH SEEN` reads every record: seconds for 1 million.
- Sessions are blocking code on virtual threads. Reading mail is not the cost that sizes a cluster, and the commands stay
  sequential code. An event-driven version was not built.

## What testing found

- `imaptest` rejects `NO` for a `FETCH` of an expunged message, and expects `EXPUNGE` before `EXISTS` when a message
  moves within its folder. It also showed that `SEARCH BODY "."` found nothing.
- With `checkpoint`, `imaptest` aborted at `client->plan_size == 0` in `client_update_plan`. Once `secs` has expired, it
  sends `LOGOUT` instead of the checkpoint's `CHECK` and leaves `CHECK` in the plan of a client that is then logged out.
  With `clients=10 checkpoint=2 secs=10 logout=0`, it aborted in 4 of 4 runs, and in 3 of 4 against Dovecot 2.3.19; with
  `checkpoint=3 secs=29`, in none for either. Without `logout=0`, no run against Dovecot aborted.
- The completed checkpoints found that sessions' `RECENT` counts added up to more than the folder's messages (4 of 4
  runs): the count was not sent again after an `EXPUNGE`. With that response, 0 of 4 runs report it.
- The mutation test found that a read request after a client's half-close made Netty close the channel before the last
  responses. Jazzer then ran 20,614 inputs through `ImapFuzzTest` without a finding. Its detector of outgoing connections
  must be off, because the test connects to its own server.

## Searching flags, dates and sizes

`SEARCH SEEN` read every record: 3.1 s for a million messages. Filtering on the partition's leader would have saved the
transfer but kept a million reads on its event loop. Each flag now has a bitmap per 4,096 UIDs. A delivery has no flags
and writes none. The same search takes 115 ms with 900,000 hits, and 3 ms with 1,000. The bitmaps also replaced the
entries for the Deleted flag and the bounded scan for the first unseen message.

Dates and sizes got a minimum and a maximum in each block of 256 sequences. That suits arrival dates, which follow the
UIDs (15 ms), and not a size limit near the median (1.7 s).

## SequenceBitmap against RoaringBitmap

A search builds the set of hits, encodes and decodes it, and tests each message of the folder. Medians of 41 repetitions, in ms,
with RoaringBitmap 1.6.30. `SequenceBitmap` stays: it remembers the word of the last test, where the library searches anew.

| Messages; their share of the partition; hits | `SequenceBitmap` | `Roaring64NavigableMap` | `Roaring64Bitmap` |
|---|---|---|---|
| 1 million; all; 90% | 5.3 | 29 | 92 |
| 1 million; all; 25% | 6.2 | 25 | 59 |
| 1 million; 1 in 50; 25% | 26 | 81 | 95 |
| 20,000; 1 in 30,000; 25% | 0.6 | 2.3 | 3.0 |

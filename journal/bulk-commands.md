# Bulk commands, downloads and uploads

## Problem

Four rows [missed twice Dovecot's time plus 5 ms](sort-and-thread.md#against-dovecot): `STORE` by a factor of ten, and `EXPUNGE`, a download and `APPEND` by 1.2-2.

## Where the time went

Loops of one command, or for `STORE` and `EXPUNGE` the comparison below, on 2,000 imported messages, with three nodes and the client on four CPUs of a busy host. CPU is the sum of all threads and nodes, without the compilers.

| Command | Median; slowest, ms | CPU | The limit, and how it was counted | Why it took longer |
|---|---|---|---|---|
| `STORE` | 42; 61 | Reading and rewriting each record, on three replicas | 0.7 ms: a `STORE` of one message | Eight commands in turn, with work per record |
| Download | 71; 294 | 52 ms: 16 to decompress, 8 more in the session, 19 on event loops, 6 to read | 16 ms: one thread decompresses | Records, bodies and output followed each other |
| `EXPUNGE` | 45; 46 | About 7 µs per message and replica | 14 ms: that work on the leader | Eight commands in turn |
| `APPEND`, one message | 2.0; 59 | No function above a tenth | 1.4 ms: two replicated writes in turn, each as a `STORE` of one message | Queries, of 0.1 ms each |

## `STORE` without records

| Option | Verdict |
|---|---|
| Larger or concurrent batches | Not built. Work per record alone is several times the target of 1.2 µs per message |
| Flags only in the bitmaps | Not built. Every read of a record would need five more lookups, and one per keyword. The change number has no bitmap |
| An entry of overrides per 4,096 UIDs | Not built. One more lookup per read, and up to 4,096 overrides in an entry |
| **Overrides in the blocks of mod-sequences** | Chosen. A change writes that block anyway, and a `FETCH` reads it. A block has at most 64 overrides, and usually two |

The command takes the old flags from the bitmaps. Any later event of a UID removes its override, because it either rewrites or deletes the record. Up to 256 messages, and with `UNCHANGEDSINCE`, `STORE` still rewrites records.

- The command must not trust the session about which UIDs exist, or a wrong one would corrupt the count of unseen messages. A skipped range can begin anywhere before the set, but then it contains the set's first remaining UID.
  One lookup of that record therefore replaces a scan of all gaps. Lists of flags use the same check now.
- The reply does not say which messages another session had changed. If any had, the session treats the whole batch as contested, and sends `FLAGS` with each `MODSEQ`.
- 16,384 messages per command occupied a loop for 8 ms, so the limit is 8,192. The figures below are for 16,384. A million messages took 0.8-1.8 s.
- `BulkStoreTest` compares random bulk commands with the same changes in batches of 256, byte for byte, for the session and for an observer.

## Overlap

- **A download** reads the next batch's records on another thread, and the next half window of bodies, while it writes. It needs no more content memory. The writer also fills a slice while the event loop sends the previous one,
  so a stalled client holds two slices. Together: from 71 ms to 45 and 60 in two runs. They were not measured apart. A `FETCH` that sets `\Seen` reads no records ahead.
- **`EXPUNGE`** has four batches pending. That gave 26 ms instead of 45 for 2,000 messages, and **nothing for 10,000**, where the replicas' CPU is the limit.
- **`APPEND`** with a short non-synchronizing literal sends two queries instead of four. That is about 0.2 ms, which the runs do not resolve.

## Against Dovecot

Imported mail on three nodes with 2 GiB heaps, beside Dovecot 2.3.19 with mdbox, one copy and no full-text index. All shared one disk and four CPUs of a host whose other CPUs were overloaded.
Each cell has the medians of three consecutive series, in ms; a series is three alternating runs after a warm-up. The nodes had just started, so the first series includes much compilation.
"Before" is c5814c27, in its second series for 2,000 and its only one for 100,000, at an hour when Dovecot took up to half as long again. Bold misses the target in the last series.

| Task | 2,000: Before | Now | Dovecot | 100,000: Before | Now | Dovecot |
|---|---|---|---|---|---|---|
| Connect, `LOGIN`, `SELECT` | 4.1 | 3.2; 2.7; 2.3 | 9.5; 10; 9.4 | 3.8 | 3.7; 3.5; 2.9 | 13; 23; 15 |
| Resynchronize | 2.9 | 2.3; 2.2; 1.3 | 0.8; 0.7; 0.6 | 2.5 | 2.7; 3.1; 2.0 | 8.3; 13; 11 |
| First page, by arrival | 1.8 | 1.6; 1.5; 1.0 | 0.5; 0.6; 0.5 | 1.6 | 1.8; 2.2; 1.2 | 0.7; 1.0; 1.0 |
| First page, by date | 3.2 | 3.2; 2.7; 2.1 | 3.0; 3.1; 3.2 | 51 | 9.8; 8.1; 8.1 | 138; 207; 234 |
| Threads | 7.6 | 6.1; 6.3; 4.5 | 7.6; 7.6; 7.9 | 152 | 94; 75; 80 | 536; 664; 673 |
| All flags | 3.6 | 2.1; 1.8; 1.6 | 1.4; 1.4; 1.5 | 38 | 30; 17; 16 | 63; 79; 73 |
| Header fields of 1,000 | 17 | 12; 9.8; 7.1 | 5.2; 5.1; 5.1 | 17 | 12; 11; 13 | 5.2; 5.3; 7.1 |
| `BODYSTRUCTURE` of 1,000 | 6.0 | 4.5; 4.3; 3.6 | 1.8; 1.8; 1.8 | 6.0 | 5.2; 5.9; 5.7 | 1.9; 2.0; 3.4 |
| Download all | 87 | 62; 44; 33 | 19; 20; 18 | 4,537 | 2,027; 2,139; 1,955 | 1,177; 1,147; 1,531 |
| `COPY` of all, or 10,000 | 67 | 70; 45; 47 | 21; 24; 22 | 277 | **306; 243; 285** | 107; 139; 100 |
| `STORE` of those | 42 | 4.2; 2.3; 2.6 | 0.9; 0.8; 0.8 | 181 | 4.6; 6.1; 5.4 | 3.1; 5.0; 3.1 |
| `MOVE` | 60 | 59; 42; 53 | 29; 29; 28 | 280 | 254; 286; 290 | 156; 195; 182 |
| `EXPUNGE` | 45 | **26; 24; 26** | 6.9; 7.0; 6.7 | 213 | **196; 192; 203** | 34; 43; 37 |
| 300 times `APPEND` | 902 | **887; 680; 636** | 198; 250; 202 | 785 | **618; 860; 862** | 230; 418; 223 |

The four searches held on 2,000 messages. On 100,000, those of header fields were 14-64 times faster than Dovecot's; those of bodies ran only before, at 35 and 500 times.

### Repeated on b5e4a48b

The same setup and method, on a busy host. Steal time was mostly under 2%, and up to 37% in one sample of 20 s. No change had aimed at these rows. Bold misses twice Dovecot's time plus 5 ms in that series.

| Task | 2,000 | Dovecot | 100,000 | Dovecot |
|---|---|---|---|---|
| Download all | **55**; 44; 40 | 18; 21; 18 | 1,732; 1,632; 1,666 | 1,032; 929; 1,040 |
| `COPY` | **69**; 40; 43 | 21; 22; 22 | **255**; 184; 199 | 97; 98; 118 |
| `MOVE` | **65**; 45; 42 | 30; 29; 29 | 241; 179; 204 | 162; 155; 187 |
| `EXPUNGE` | **29; 22; 27** | 7.7; 7.1; 6.8 | **189; 134; 149** | 34; 33; 34 |
| 300 times `APPEND` | **875; 597; 518** | 251; 236; 256 | **765; 479**; 480 | 238; 216; 266 |
| `SEARCH BODY`, one word | 7.4; 8.9; 3.7 | 95; 103; 94 | 17; 6.6; 6.0 | 6,531; 4,971; 5,229 |
| Two common words | 11; 6.8; 5.9 | 100; 92; 99 | 135; 109; 120 | 6,040; 4,804; 5,264 |
| `SEARCH SUBJECT` | 8.7; 5.8; 3.3 | 5.2; 5.2; 5.3 | 10; 5.0; 5.4 | 260; 312; 324 |
| `SEARCH FROM` | 6.6; 4.1; 3.4 | 6.0; 5.9; 6.0 | 4.5; 5.2; 3.9 | 376; 342; 372 |

The other nine rows held in all six series. `EXPUNGE` always misses, and `APPEND` in five of six. `COPY` holds once the nodes are warm, with a margin of 8-17%, where it missed above. No further design was built.

## What stands in the way

| Miss | Measurement | What would remove it |
|---|---|---|
| `APPEND` | The target is 1.4-1.5 ms per message. The body must be durable on two nodes before the Raft entry names it, and one replicated write takes 0.72 ms here, although an fsync takes 0.13. Two equal the target before any query | One durable write: the body in the Raft entry, outside the path of inbound mail |
| `EXPUNGE`, `COPY` | The target of `EXPUNGE` is 8-9 µs per message, a replica needs about 7, and all three replicas work on these four CPUs. Of their CPU for bulk commands, 38% writes the store, 18% reads records, and 6% reads them again for the blocks of sizes | For `EXPUNGE`: commit only the ranges, and delete the records later. Every reader of records would have to check the ranges, and the quota needs the sizes at once |

Three durable copies therefore explain `APPEND`. They do not make `EXPUNGE` or `COPY` impossible.

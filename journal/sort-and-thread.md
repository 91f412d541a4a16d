# Sorting and threading on the server

## Problem

Without `SORT`, a page by date made the client fetch a field of every message: 4.8 s for 100,000 imported ones, against Dovecot's 0.23 s. Imported mail had no [excerpt](header-excerpts.md), so each field was a body read.

## Options

| Option | Verdict |
|---|---|
| Sort keys in the replicated state | Not built. Every delivery would write them on three replicas, and most are never sorted by subject or sender |
| Columns in the search index | Not built. The index may lag, so a fallback to the records is needed in any case |
| **Keys from the records, cached by the node that sorts** | Chosen. A UID never names two messages, so the cache needs no validation. The search that precedes the sort makes the set of UIDs linearizable |

The price is the first sort of a folder on each node, which reads every record. A load balancer that keeps a client on one node pays it once.
Blocks of 1,024 UIDs are cached separately, so new mail extends one block. Threads use 64-bit hashes of ids and subjects, and no recursion.

Uploads now get an excerpt too, in the stage that locates their attachments. A `BODYSTRUCTURE` of up to 4 KiB is cached as text, by body.

## Checked

On 2,000 messages of the SpamAssassin corpus, `THREAD REFERENCES` and six of the seven keys gave exactly Dovecot 2.3.19's response. `CC` differed in one message, whose local part is a control character.

On 100,000 it was the same, but for one more invalid address in `TO`.

## Against Dovecot

Imported mail on three nodes with 2 GiB heaps, beside Dovecot 2.3.19 with mdbox, one copy and no full-text index. Both used the same disk and 16 **heavily oversubscribed** CPUs.
Medians of three alternating runs in ms, after a warm-up, so the caches are filled on both sides. The target is twice Dovecot's time plus 5 ms; bold misses it.
The column for b4d3e84c is from another day and setup, on which Dovecot took up to three times as long.

| Task | 100,000: b4d3e84c | Now | Dovecot | 2,000: Now | Dovecot |
|---|---|---|---|---|---|
| Connect, `LOGIN`, `SELECT` | 12 | 3.2 | 20 | 12 | 21 |
| Resynchronize after 20 changes | 711 | 2.5 | 11 | 3.9 | 3.6 |
| First page, by arrival | 7.6 | 1.6 | 0.8 | 3.8 | 0.6 |
| First page, by date | 4,830 | 50 | 222 | 6.6 | 3.2 |
| Threads | 4,888 | 153 | 661 | 8.1 | 13 |
| All flags | 699 | 49 | 103 | 2.9 | 2.1 |
| Header fields of 1,000 | 51 | 16 | 7.2 | 19 | 9.1 |
| `BODYSTRUCTURE` of 1,000 | 45 | 4.9 | 3.4 | 12.1 | 3.6 |
| Four searches | 8-176 | 5-163 | 394-6,157 | 3-14 | 8-171 |
| Download all | 6,566 | **3,592** | 1,392 | **153** | 36 |
| `COPY` of 10,000, or all | 292 | 144 | 150 | 60 | 36 |
| `STORE` of those | 219 | **114** | 3.3 | **73** | 1.2 |
| `MOVE` | 294 | 152 | 214 | 72 | 55 |
| `EXPUNGE` | 282 | **128** | 46 | **54** | 14 |
| 300 times `APPEND` | 3,328 | **884** | 373 | **2,213** | 650 |

The resynchronization and the flags are gains of [mod-sequences](mod-sequences.md). A first sort, with an empty cache, was not timed.

| Miss | What stands in the way, by reading the code | Next step |
|---|---|---|
| `STORE` | It rewrites every record on three replicas, in 40 operations in turn. The target is 1.2 µs per message | Flags only in the bitmaps, and one operation for a range |
| `EXPUNGE` | The same 40 operations, each with an fsync | Several at a time |
| Download | The records of 128 messages, their bodies and the output follow each other | Read the next window while one is written |
| `APPEND` | Two fsyncs in turn, of the body and of the Raft entry, and four queries. Two fsyncs alone can equal twice Dovecot's time | One query before the upload, and the UID in the upload's result |

[Bulk commands](bulk-commands.md) has the later figures for these rows.

## A million messages

100,000 took 50 ms, so a million would take ten times that, if its keys were cached. They were not: at 12 bytes per key they need 12 MB, and a node of 2 GiB has 6 MB for them.

| Change | Effect |
|---|---|
| Dates and sizes are cached as packed differences | At most 4 bytes per key, so the folder fits |
| A stable radix sort, one pass per 11 bits, and one criterion after the other | With the first and a buffer for the numbers: 97 ms for a million |
| Loops instead of streams, ranges of rows, and a writer that does not wait for each slice | Medians of 78 and 109 ms in two runs, with a minimum of 56-59. The host was overloaded. 100,000 take 8-10 ms |

The times include a page of 50 headers, and the response has 7 MB. The folder repeats 2,000 messages, whose dates span ten years. Of the remaining CPU, the sort has a third, formatting and looking up the UIDs a quarter, and copying the keys a sixth.
**A node's first sort takes 12-16 s**, because it reads every record with its excerpt in batches of 256, in turn. A stored column of dates would remove that, and cost each delivery a read.

## Real clients

Dovecot's `imaptest` has 16 scripts with 141 commands for ESEARCH, SORT, THREAD=REFERENCES and LIST-EXTENDED. All passed at the first run. It has none for LIST-STATUS, and Debian has no package of it, so it is not in CI.
`RoundcubeTest` logs in to Roundcube 1.6.5 over HTTP, and checks the rows of three lists and the commands in Roundcube's log. Nothing needed a fix.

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

RESULTS

# Index damage and shared content

## Problems

Lucene verifies a file only as a whole, so a flipped bit in a running node's index gave incomplete results with OK. And
each recipient of a message repeated its postings.

## Checksums

| Option | Result |
|---|---|
| Verify files periodically | Not built. Answers are wrong until the next pass |
| Checksums in our postings format | Not built. Header columns and sequences are in Lucene's formats |
| A CRC per 4 KiB page, in the `Directory` | Chosen. Files are read and no longer mapped, so a truncated file is an exception too |

CPU milliseconds of the calling thread per query, on 500,000 synthetic messages in 20 commits. Each cell has the medians
of three alternating runs on a busy machine.

| Query | Mapped | Verified pages |
|---|---|---|
| A rare word, in the mailbox with all but one message | 2.1, 2.5, 2.0 | 6.4, 6.1, 6.6 |
| A word of every message | 7.5, 7.2, 5.2 | 14.2, 12.4, 13.1 |
| A substring of the subject | 49, 31, 44 | 46, 59, 54 |
| A rare word, in a mailbox of one message | 0.4, 0.4, 0.4 | 1.4, 1.0, 1.4 |

Blaming the pages for the first row was a wrong guess. Shared content, below, landed with them, and its query stepped through every
document of the mailbox. It now advances to the next recipient document. Three alternating runs of a similar index on a separate
machine gave 8.7, 5.2 and 9.6 ms before, and 2.5, 2.3 and 2.5 ms after. A term lookup also reads 2 KiB instead of 8; the mailbox of one
message shows no gain from that (0.17-0.28 ms before, 0.19-0.23 after). A cache of verified pages was not tried.

## Recipients

One document with several mailboxes would have to be rewritten at each expunge. Instead each recipient keeps a document
without words, and a content document follows them. Merges drop a content document whose recipients are all deleted.

Sharing alone would not have helped the worst case: a message of 39,000 words fills a batch, which then ended after each
recipient. A batch now takes further recipients whatever its size.

Ten messages of 39,000 distinct words went to 1,000 recipients on three nodes, in one run per build:

| | Before | After |
|---|---|---|
| Index files of all nodes, 80 s later | 1,200 MB | 53 MB |
| CPU of the newly started nodes until then | 106 s | 41 s |
| Wrong answers of 36, with the searched terms damaged on all nodes | 36 | 0 |

# CPU per byte: scoring, inversion and merges

## Problem

On the bad day, compression, scoring and the postponed index cost 650-750 of about 2,200 µs per message. The aim was to halve them.
**That aim is missed: they fell by about a tenth.** Scoring fell by 9-11%, inversion by 11-21% and each index copy by 21-26%. zstd is unchanged.

## Method

One JVM with a node's options loads each build in its own class loader, and alternates between them every 1,000 messages. Figures are thread CPU µs
per message on a shared 2.1 GHz Xeon, whose speed varied by 1.5x between runs. Two copies of one build differ by up to 4%, so compare within a run and
distrust anything smaller. There are 10,000 signatures, and ranges have 500 messages, as those of a backlog do. Body reads and the network are excluded.

The harness also compares every delivery and every range, byte for byte. All were identical for 6,000 legitimate `inbound` messages,
the 6,046 of the corpus, 3,000 of random HTML and words in six scripts, and 8,000 with damaged headers. So were the hits of over 10,000 searches, through commits.

Two differences are intended. A tag name with a non-ASCII letter is never inline, whereas the low byte of that letter used to count. And
a header of over 32 KiB now has an excerpt.

## Result

Three runs, each as before to after:

| Step | Legitimate `inbound`, 38 KB | `corpus`, 5.5 KB |
|---|---|---|
| zstd, unchanged | 73; 71; 75 | 30; 31; 29 |
| Scoring | 57.9 to 51.6; 55.5 to 49.9; 59.0 to 53.9 | 31.2 to 27.9; 33.0 to 30.5; 30.6 to 27.7 |
| Decompression, unchanged | 25; 24; 25 | 13; 13; 13 |
| Analysis | 64.1 to 48.9; 59.5 to 47.8; 61.8 to 54.2 | 42.3 to 40.1; 43.7 to 41.6; 42.0 to 39.8 |
| Sorting and writing the range | 13.6 to 12.2; 13.0 to 12.0; 13.4 to 12.8 | 8.0 to 7.3; 8.3 to 7.7; 7.7 to 7.3 |
| Commit of one copy | 10.0 to 7.7; 9.9 to 7.8; 10.7 to 7.9 | 9.4 to 8.0; 10.5 to 8.9; 8.9 to 7.7 |

With 1.3 recipients and two copies, a legitimate message went from 286 to 259 µs. With `-XX:UseAVX=2`, one run had 97 to 87 for scoring and 102 to 79 for analysis.

Each change by itself, for `inbound`, as means of three runs on a busier host:

| Build | Scoring | Analysis | Range | Commit |
|---|---|---|---|---|
| Before | 80.8 | 86.9 | 19.2 | 14.1 |
| 8341f564: HTML is searched in a byte copy, tags have a table without collisions, and words are marked in vectorized loops | 73.7 | 79.8 | 18.7 | 14.7 |
| e4d350df: a cache drops repeated words, and the lookup loop has no call | 74.0 | 71.7 | 19.1 | 14.1 |
| c2cd4e04: the merge tree holds 13 bytes of each term, and entries of one document take a branch | 73.8 | 71.5 | 17.2 | 11.1 |
| 0c9f5984: a vectorized test precedes the search for embedded numbers, and the HTML copy has 7 bits | 71.9 | 68.1 | 17.1 | 11.5 |
| 579a6b90: the header excerpt needs no second parse | 69.9 | 66.5 | 17.3 | 11.3 |

The last change does not touch the analysis, so its 1.6 µs show the noise. In single runs, the two halves of the first change gained about equally.

### On nodes

`bench load --nodes 3 --pin --spam-share 0` at 2,200 messages/s, with data on tmpfs and nodes that were a minute old. The two builds differed only in these classes.
A profile of 46 s covers the load and the start of its drain. Unchanged work is the unit, because the host's speed varied. The runs were in the order before, after, after, before.

| Samples | Before | After |
|---|---|---|
| Scoring, divided by compression | 0.90; 1.50 | 0.81; 0.76 |
| Analysis with its MIME parse, divided by the index's decompression | 3.12; 3.33 | 2.38; 2.59 |
| Sorting and writing, likewise | 0.69; 0.76 | 0.61; 0.63 |
| Both copies, likewise | 1.08; 1.13 | 0.72; 0.81 |

The last run accepted only 860 messages/s and its compiler was still busy, so its 1.50 means nothing. Only the first run passed. The other three exceeded the limit on
IMAP latency while their nodes were cold, and in two of them the generator lagged. These runs therefore confirm shares, and no throughput. In isolation, the optimizing
compiler took about as long for both builds (4.8 against 4.6 s in the quietest of three pairs).

## What stands in the way

The steps are bound by instructions, of which this host runs about 5-8 per nanosecond. A message has about 2,300 words and 370 tags, so each instruction per word costs 0.3 µs.
The compiled code has two to three times the instructions that the source suggests: range checks, 64-bit constants, and spills around any call in a loop.
The lookup loop had about 75. No function now has more than a tenth of the analysis, and only the signature probe (23 instructions per 8 bytes) has that much of scoring.

zstd is 41% of what remains, and [its parameters trade bytes for little CPU](body-compression.md#parameters-within-a-few-percent).

An earlier vectorized prototype's 19-26 µs omit MIME, charsets, entities, links, header columns, terms over eight bytes and their order. Marking and locating words, which is
the part that it vectorizes, is now 8% of the index stage and 9-13% of scoring. The Vector API was therefore not tried again. Extracting words with byte permutations
might save another 15 µs per parse (an estimate), but only with AVX-512 VBMI, so it would need a second implementation.

| Nanoseconds per 2 KiB, in a single-purpose benchmark | |
|---|---|
| Marking letters and digits: index `8 * i`, stores to a `long[]` (vectorized) | 108 |
| The same with an index that advances by 8, or with stores to a `byte[]` (not vectorized) | 392-438 |
| With the four symbols of the scorer | 301 |
| One byte per iteration | 1,459 |

## Tried and not kept

| Attempt | Result |
|---|---|
| One loop that marks and folds, with stores to a `long[]` | Not vectorized. Analysis took 100 against 92 |
| A lookup without branches, but no cache of repeats | 86 against 89; the cache gave 83 against 91 |
| Stores to fixed addresses in the lookup, and a second loop that compacts them. The guess was that loads waited for the unknown addresses | 62.8 against 58.6. The guess was wrong |
| A branch on whether the document has the term | 91 against 83 |
| No prefetch loop | 70.7 against 64.3 |
| A table at most a quarter full; 2,048 cached words; blocks of 4 KiB | Within the noise |
| Chunks of 4 KiB, to fit the L1 cache | 5-7% slower |
| Scoring: hashing the first eight bytes of all words in a vectorized loop | 85.0 against 87.2, and nothing for `corpus` |
| Scoring: symbols marked in a second loop | 67.8 against 65.2 |
| Scoring: no string for a link that repeats the last host | 2 µs for `inbound`, and nothing for `corpus` |
| A signature loop without its multiplication | Within the noise |

Attachments needed no work: the index neither reads nor decompresses a final one, and base64 was absent from its profile on a node.

## Left

| Range length, `inbound` | 125 | 250 | 500 | 500, another run | 1,000 |
|---|---|---|---|---|---|
| Sorting and writing | 25.6 | 23.2 | 21.3 | 20.9 | 19.1 |
| Commit of one copy | 22.8 | 16.9 | 10.3 | 14.5 | 8.1 |
| Bytes of the range per message | 2,519 | 2,247 | 1,970 | 1,968 | 1,728 |

Ranges of 1,000 would save about 14 µs per delivery, but need about 14 MB of tables. A node with 1 GiB of heap has 8 MB for each of three batches, although only one
runs at a time. In that run the tables exceeded the limit and were not reused, which cost 10 µs of analysis. One set of tables per worker would make room.

A `TEXT` search of a mailbox drawn from the deliveries cost a member 380 µs, in an index that grew to 96,000 messages. Reads of 4 KiB pages were 43% of it.

# Inverting documents

## Problem

Each message is indexed on two nodes, and the whole cluster has 400 µs per corpus message. The goal for the index was
100-120 µs. The first version passed deduplicated terms to `IndexWriter.addDocument`, without frequencies, norms or
stored fields. One copy cost 124-170 µs, and every search forced a flush.

## Steps with Lucene

`IndexBenchmark`, 120,000 corpus messages, 25 MiB buffer, CPU µs per message, range of three runs. The versions in one
group ran at the same time on one 8-core virtual machine, so compare within a group. No merge happens at this size.

| Group | Version | Analysis | Add to buffer | Flush and GC |
|---|---|---|---|---|
| 1 | `addDocument` | 71-78 | 122-133 | 35-41 |
| 1 | Term ids per document, counting sort, `addIndexes` (8bea758) | 76-85 | 35-37 | 51-55 |
| 1 | Word bounds without branches, postings laid out by rank, first prefetch (a7408b6) | 69-70 | 36-38 | 37-39 |
| 2 | a7408b6 | 58-73 | 31-40 | 31-38 |
| 2 | Only a prefix of words with digits is inverted (9b19b3e) | 67-79 | 28-36 | 24-29 |
| 3 | `addDocument` | 60-66 | 96-111 | 28-31 |
| 3 | 12 bytes in each slot, separate prefetch loop (060eca2) | 63-71 | 18-21 | 26-28 |

The last step by itself, in one run on another machine: addition 24.8 to 16.9, analysis 83 to 77.

## What failed

- The first prefetch computed a hash and loaded its slot in the same loop, and gained nothing. A loop of loads alone
  was measured only together with the longer slots.
- Shortening words with digits was expected to save 60 µs. Before merges it saves about 13 per copy, and it costs 6 in
  analysis and 90 bytes. Header searches now read a longer summary.
- Transparent huge pages: 25.4 against 26.9 for addition in one run, within the noise.
- A 100 MiB buffer: 55 against 58 per copy in one run. It should also save merges, which that run did not include.
- The first version failed on the second document of any range. Its tests added one document per call; the benchmark
  found the defect.
- `addIndexes` runs on a merge thread. When merges got a low priority, so did the flush that updates wait for. It now
  runs on the committing thread.

## Result with Lucene

About 160 µs per message and recipient with both copies, from about 330, and 185 with one level of merges. The goal is
missed. Analysis is the largest part: MIME parsing is 13-16 µs of it, and the rest is tokenizing and deduplicating.

## One segment per range

A profile of five nodes still gave the index a quarter of all CPU, and its body reads more. Each posting was hashed three
times (to remove duplicates, and on each holder), encoded twice and decoded again by each merge.

Now the processor inverts a whole range with one lookup per word, and ships a sorted segment. Holders only merge
segments, and copy postings without decoding them, so they pay per term and range. Lucene's merges cannot do that, so the
format is ours. The price was our own manifest, merge policy and deletions, until [a Lucene codec](index-on-lucene.md) replaced
them. One writer and one reader serve ranges, flushes, merges and queries. Words with digits are ordinary terms again.

Estimated roofline per corpus delivery: MIME 10 µs, splitting 5 KB 5, 750 lookups at 8 ns 6, header fields 5, sorting 2,
and 10 per copy. That is 62 µs per message at 1.3 recipients, without body reads.

`IndexBenchmark`, CPU µs per delivery before and after each step. The two versions of a row ran at the same time; the
host's speed differs between rows. One run each, of 120,000 or 150,000 messages, except the last row.

| Step | Measured part | `corpus` | `inbound` |
|---|---|---|---|
| Segments per range (4a96ccd) | Analysis | 59 to 67 | 88 to 109 |
| | One copy | 35 to 9 | 56 to 16 |
| Splitting 8 bytes per step, batched lookups, raw header fields, no decoding of attachments and links (defed63, not separated) | Analysis | 59 to 48 | 98 to 77 |
| HTML tags skipped in place (1836e3b) | Analysis | 44 to 44 | 79 to 68 |
| All, 1 million messages, 3 runs | Analysis | 52-56 to 43-45 | 91-93 to 68-73 |
| | One copy, with merges | 45-47 to 11 | 64-69 to 16-17 |
| | Bytes written per copy | 1,356 to 1,327 | 1,330 to 1,552 |

Recipients in one partition now share a read and an analysis (7d94709). By the recipient distribution that saves 7% of
both at 15 partitions, which is within the spread of the runs below.

| Range length | 256 | 512 | 1,024 |
|---|---|---|---|
| Flush, `corpus`; `inbound` | 8.4; 12.9 | 7.0; 10.5 | 5.8; 7.9 |
| Analysis, `corpus`; `inbound` | 48; 76 | 53; 77 | 50; 72 |

The limit is 512, which is about one second of a partition on one-core nodes, and what 4 MiB of tables hold.

### On running nodes

Five one-core nodes on a slow host, profiled, with the versions alternating. CPU µs per indexed message. The old version
(2cbddd3) did not keep up with the load. The new one (fdb66d7 once, 7d94709 twice) also has the log's faster reads.

| Part | `corpus`, old | `corpus`, new | `inbound`, old | `inbound`, new |
|---|---|---|---|---|
| Reads and decompression | 95; 96; 74 | 37; 44; 43 | 183; 205; 155 | 60; 77; 84 |
| Analysis | 93; 92; 82 | 86; 91; 84 | 154; 157; 148 | 129; 126; 115 |
| Both copies | 126; 122; 114 | 36; 38; 30 | 163; 203; 159 | 52; 50; 44 |
| In all, with scheduling | 346; 343; 297 | 170; 185; 170 | 544; 620; 501 | 260; 274; 261 |

The `inbound` runs ended before a merge, which adds about 11 µs in `IndexBenchmark`. The goal of 120 µs is missed.
Analysis costs about 67 µs per delivery there, against 31-50 in isolation and 28 in the estimate; term lookups are its
largest part. A quarter of a flush and 40% of a merge was the kernel allocating pages for the page cache.

### What failed, or was rejected

- A table of 4-byte ids over densely stored terms has a quarter of the cache footprint, and was expected to win. Analysis
  took 33.4 against 30.8 µs (`corpus`) and 43.5 against 40.6 (`inbound`). Not kept.
- A range ended early after one second, and later ranges then became shorter. A busy node would thus raise its own cost
  per message, so the limit is five seconds.
- Term lists per message, inverted only for large mailboxes (not built). They look cheapest in a benchmark, where most
  mailboxes get one message. At 15,000 messages/s the coldest of 40 million mailboxes gets 9 a day, so all would be
  inverted in the end, and the lists take 2.2 KB per copy against 0.8.
- Bloom filters or hashed terms (not built) cannot tell a true hit from a false one, so every hit would read its body.
- Indexing where the body is local (not built) splits each range three ways, and helps only in clusters of about 5 nodes.

## A folder of 1 million messages

`UID SEARCH` with 500,000 hits took 166 ms, of which the index was a small part. Sets of UIDs were built with two binary
searches and an object per range. Removing those gave 82-96 ms, but the same commit (0a4eed9) cut the response buffer from
256 to 64 KiB, and 1 million hits rose from 68 to 83-115 ms: each buffer waited for the event loop. With one buffer in
flight while the next is formatted (da6dc68), the two take 50-56 and 38-45 ms.

## Range length for large mail

4 MiB of tables hold about 250 legitimate `inbound` messages. Longer ranges were expected to save 25 µs per message. They save
too little for their memory, so the limit stays. CPU µs per message, alternating in one JVM:

| Messages; tables in MiB | 100; 2.2 | 200; 3.5 | 300; 4.7 | 500; 7.0 |
|---|---|---|---|---|
| Analysis | 109 | 105 | 103 | 105 |
| One copy | 26 | 22 | 18 | 17 |

# Inverting documents outside IndexWriter

## Problem

Each message is indexed on two nodes, and the whole cluster has 400 µs per corpus message. The goal for the index was
100-120 µs. The first version passed deduplicated terms to `IndexWriter.addDocument`, without frequencies, norms or
stored fields. One copy cost 124-170 µs, and every search forced a flush.

## Steps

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

## Result

About 160 µs per message and recipient with both copies, from about 330, and 185 with one level of merges. The goal is
missed. Analysis is the largest part: MIME parsing is 13-16 µs of it, and the rest is tokenizing and deduplicating.

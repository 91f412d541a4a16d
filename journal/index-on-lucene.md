# The index on Lucene

## Problem

Inverting whole ranges halved the index's CPU (`index-inversion.md`), but came with our own manifest, file management,
reference counts, deletions, merge policy and checksums. Lucene has all of those, and I12 places the coverage in its commit.
The limit for a return to Lucene was 3% of the cluster's CPU per message.

## Options

In both Lucene variants a range is a `CodecReader`. Queries read it directly, and a commit passes the buffered ranges to
`addIndexes`. Sequences and header fields are stock doc values.

`IndexBenchmark`, 600,000 messages, 25 MiB, three alternating runs on an otherwise idle 8-core AMD EPYC virtual machine.
CPU µs per delivery for one copy: flush, merges and garbage collection.

| Variant | `corpus` | `inbound` | Bytes written: `corpus`; `inbound` |
|---|---|---|---|
| Own segment format (d6fdd74) | 14.0; 10.9; 10.9 | 19.8; 16.4; 17.7 | 1,240; 1,619 |
| Lucene, stock codec (0cafe11 with `-Dstageflow.index.stockCodec=true`, removed in 905be64) | 54.7; 48.2; 45.3 | 73.5; 78.5; 81.7 | 997; 1,295 |
| Chosen: Lucene, own `PostingsFormat` (0cafe11) | 17.3; 11.8; 12.2 | 21.5; 18.2; 19.1 | 1,228; 1,596 |

Analysis took 40-47 and 64-71 µs in all variants. A message has 2.6 copies, so by the medians the chosen variant adds
3-4 µs, under 1% of the cluster's CPU. The stock codec adds 97 µs (`corpus`) and 158 µs (`inbound`), and saves a fifth of the bytes.

3,000 random body, text, header and date conditions on the corpus gave the same 616,090 hits on d6fdd74 and c727bb2.
Inverting any one byte of any file of a small index made the next start discard it.

## Wrong guesses and costs

- Lucene was expected to remove code. The package went from 3,275 to 3,300 lines without imports: the adapters to Lucene's
  abstract classes are as long as the plumbing that they replace. They contain no crash or concurrency logic, though.
- Words are looked up through `TermsEnum`, not `PrefixQuery`. That query was not timed: it asks each term for a document
  frequency, which the format does not store, and cannot skip the postings of other mailboxes. Deletions are Lucene queries.
- The inputs of a merge now stay on disk until the next commit, and an I/O error in a merge reopens the index.

## Searching 1 million messages

One folder held the corpus's easy ham, repeated, on three nodes of two cores each. Milliseconds through IMAP, median of
21 commands, or of 4 s of them. One run per column, three in the last.

| Key | 564a5bb | Bitmaps and scans | Size blocks, formatting by range, lookups of single records (c727bb2) | Slices on two cores (fec1eb4) |
|---|---|---|---|---|
| `BODY kernel` (4% match) | 31 | 21 | 18 | 16-23 |
| `BODY have` (50%) | 54 | 51 | 40 | 37-39 |
| `BODY the` (92%) | 57 | 47 | 42 | 35-39 |
| `BODY co` (92%) | 76 | 76 | 67 | 49-50 |
| `FROM yahoo` | 89 | 99 | 71 | 58-69 |
| `LARGER 20000` | 3,203 | 4,073 | 36 | 23-31 |
| `BODY "free software"` | 1,862 | 1,684 | 976 | 1,098-1,186 |

- The first Lucene version read postings with `nextDoc`, and took three times as long as the own format for a common word.
  `intoBitSet` removed that.
- Collecting each 64-bit word in a register before storing it was expected to win. Its branch is mispredicted for terms of
  medium frequency: `TEXT a` took twice the time of the own format, and the same time without the branch (4759932).
- `SENTSINCE` ran a regular expression on every message of the mailbox. Parsing the date when indexing costs about 1 µs.
- Bounds per block did nothing for `LARGER`, because most blocks of real mail have a large message. Earlier tests used
  short messages, and so also missed what prefixes cost in real text.
- In a header search, Lucene's lookup and copy of each value take 60% of the time. Sorted doc values would test each distinct
  value once, but sort at every flush. They were not built.

## Cost of indexing from bodies

`IndexBenchmark`, in the test sources of `mail`, on shared 8-core AMD EPYC virtual machines: three runs of 600,000 messages with 25 MiB, [without summaries](summaries.md), reads or the network.

| Per message and recipient | `corpus` | `inbound` |
|---|---|---|
| Parse and invert | 41-44 µs | 65-70 µs |
| Each of two copies: flush and merges | 12-17 µs | 18-22 µs |
| Bytes written per copy | 1,228 | 1,596 |

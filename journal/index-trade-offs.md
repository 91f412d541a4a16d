# Index trade-offs

`IndexAlternatives` (added in e52ae8a, removed in 060eca2) ran the index work of each alternative in one process, in
turn, on 48,000 corpus messages with 25 MiB of buffers in all. Positions, separate indexes, copied segments and term
lists were not built into the cluster.
Figures are CPU µs per message over three rounds after a warm-up round, on Lucene, before the last two steps
with it in `index-inversion.md`.

| Work | µs | Bytes written |
|---|---|---|
| Parse only | 13-16 | |
| Parse and analyze | 56-73 | |
| Invert into 1 index; merge once | 62-67; 19-26 | 672; 584 |
| Invert into 4 indexes; merge once | 93-97; 38-45 | 821; 644 |
| Invert into 8 indexes; merge once | 102-126; 40-55 | 924; 686 |
| Copy segments | 3-6 | 672 |
| Store term lists without inverting; merge once | 11-19; 9 | 2,211; 2,211 |
| Parse, and index with positions through `addDocument` | 275-327 | 1,402 |

## Parse again, or carry terms

Carrying was built in c689606 (`-Dstageflow.carryTerms=true`) and removed in 6cf48e2. The score stage collects the terms in
its own parse. They travel with the delivery to the partition's leader and wait in memory; if they are missing, the index reads
the body. They served 85-88% of the deliveries. A first attempt (b518e5b) stopped nodes as soon as one scored for another.

`bench load --nodes 5 --pin`, three alternating runs, CPU µs per message from profiles of 40 s:

| Mix | Design | Score | Index | Both | All CPU of the nodes |
|---|---|---|---|---|---|
| `inbound`, 1,600/s | Parse again | 139; 134; 136 | 256; 254; 256 | 395; 388; 392 | 2,581; 2,488; 2,571 |
| | Carry terms | 196; 190; 188 | 180; 188; 188 | 376; 378; 376 | 2,554; 2,511; 2,481 |
| `corpus`, 4,000/s | Parse again | 61; 64; 61 | 165; 157; 142 | 226; 221; 203 | 1,186; 1,172; 1,124 |
| | Carry terms | 96; 93; 97 | 105; 103; 107 | 201; 196; 204 | 1,175; 1,175; 1,164 |

Most of the work only moves. The stages save about 15 µs, the terms add garbage collection and transport, and the totals
overlap. But 35-55 µs move ahead of the delivery, where overload cannot defer them. Chosen: parse again.

Storing terms in the log, so that a backlog could use them, was not built: 2.2 KB in both copies is 0.8 times the message bytes.

## One index per node, or per partition

A node holds about 8 partitions. Separate indexes cost about twice the CPU, because a term costs far more than a posting,
and small segments repeat their terms. Chosen: one per node. Dropping a partition is a deletion by term.

That still holds with today's postings format. With an eighth of the buffer and of the messages, one copy cost 23.2-24.2 µs and
1,524 bytes, against 12.4-12.9 µs and 1,282 (`IndexBenchmark`, `corpus`, three alternating runs).

## Positions, or verified phrases

Positions cost 275-327 µs for parsing and one copy, where `addDocument` without them cost 184-248 in other runs, and they
double the bytes. Chosen: verify phrases against the body. Among 1 million messages, `free software` then takes 0.7-0.9 s and
`of the` 34 s. A query on positions was not timed.

## Second copy from terms or from segments

A copied segment may hold only partitions that the receiver has, so a node would split its buffer about four ways.

| | Before merges | With one merge of each copy |
|---|---|---|
| From terms | 2 x 66 = 132 | 176 |
| From segments | 95 + 4 = 99 | 186 |
| Second copy as term lists | 66 + 12 = 78 | 109 |

Segments were expected to win clearly, and do only until the first merge; their copy would also lag by a commit. Term
lists are cheapest, but that copy takes over three times the disk space, and with the first member down a search reads
the terms of the mailbox's whole history. Chosen first: terms, inverted on both members.

A fourth design replaced it in 4a96ccd: a segment per range, which has one partition and so needs no split. Analysis and
both copies, with one merge, fell from 142-149 to 65-67 µs, with the tokenizer changes of `index-inversion.md`.

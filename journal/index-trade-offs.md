# Index trade-offs

`IndexAlternatives` (added in e52ae8a, removed in 060eca2) ran the index work of each alternative in one process, in
turn, on 48,000 corpus messages with 25 MiB of buffers in all. None of the rejected ones was built into the cluster.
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

Carrying terms from the score stage saves one parse, about 14 µs, and the analysis for additional recipients, about
20 µs at 1.3 recipients. But the backlog must live on disk, so 2.2 KB of terms would go to both log copies: 0.8 times the
message bytes. Analysis could also no longer be deferred under overload. Chosen: parse again.

## One index per node, or per partition

A node holds about 8 partitions. Separate indexes cost about twice the CPU, because a term costs far more than a posting,
and small segments repeat their terms. Chosen: one per node. Dropping a partition is a deletion by term prefix.

## Positions, or verified phrases

Positions cost 275-327 µs for parsing and one copy, where `addDocument` without them cost 184-248 in other runs, and they
double the bytes. Chosen: verify phrases against the body. A phrase of common words reads many bodies.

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

# Summaries: one parse for the score and the index

## Problem

The index that an overload postponed cost 480 µs per message on 300 nodes (b4d3e84c). On 100 nodes (38ef07e6) it was 315, and another 200 within the overload.
Each delivery was read from another node, decompressed, parsed a second time and inverted, so a message paid for that 1.3 times. The aim was to halve all work per byte and the index together.
**That aim is missed. On 100 nodes, the part within the overload fell from 572 to 494 µs, and most of the 315 postponed µs are gone. On six nodes, summaries gain about 1%.**

## Options

| Option | Verdict |
|---|---|
| Read bodies in larger batches | Not built. A range of 250 messages lies on about 125 of 300 nodes, and one of 4,000 needs 47 MB of tables. The second parse would stay |
| Index where the body lies | Not built. Every search would ask every node: 1.5 requests per message |
| Spool pushed records on the leader | Not built. By estimate two hops and a spool cost as much as a batched read |
| A body format that starts with its distinct words | Not built. Raw words are not visible words in HTML or quoted-printable, so it would mostly suit the benchmark |
| Write ranges unmerged, and merge 400 at once | Not built. It saves an estimated 30% of merging, and would hide the rest after the end of a run |
| **Carry the terms** | Chosen, although it was [built and removed before](index-trade-offs.md#parse-again-or-carry-terms). That comparison had five nodes, where reads are cheap, and two tokenizers |

## Design

The score stage's parse also feeds the index's tokenizer. The summary has each term about once, grouped by length, and the header columns: 4.2 KB for legitimate `inbound` mail,
whose text compresses to 6.4 KB. It replaces the pushed record, is never stored, and may be lost; the body is then read and summarized by the same code. A summary names
its analyzer version and its verdict header, and the index rejects one that does not fit the output.

Deferring a summarized message would waste the work that is done and triple the rest, so an overload no longer postpones it beyond 12 s. That is a trade-off: a short overload
accepts up to a quarter less mail on six nodes. `disabled_mechanisms=summaries` restores the old behaviour.

## Each change by itself

Thread CPU µs per legitimate `inbound` message, with the builds alternating in one JVM on a shared Xeon. Each group is one run, so compare within a group.

| Group | Build | Score | Analysis | Range | One copy |
|---|---|---|---|---|---|
| 1 | 38ef07e6; it also decompresses, for about 30 | 63 | 63 | 16 | |
| 1 | Both tokenizers on one parse (2f70518a) | 103 | 16 | 17 | |
| 1 | The text is split once, and repeats are dropped before both (5a509bcb) | 89 | 16 | 17 | |
| 2 | 38ef07e6, ranges of 250, which is what its tables held | 79 | 79 | 23 | 18 |
| 2 | The new code without summaries, ranges of 500 | 79 | 77 | 22 | 15 |
| 2 | With them | 108 | 18 | 21 | 15 |
| 2 | Plain words skip the second cache | 103 | 19 | 21 | 15 |
| 2 | Ranges of 1,000 | 107 | 18 | 19 | 7 |

Splitting once did not help the `corpus`, whose messages are a third header: 43 to 46, and then 50 against 52 for the last step. Its score and analysis together went from 64 to 59.
Verdicts and ranges were identical, byte for byte, for `inbound`, the corpus and 3,000 messages of random HTML in six scripts.

A body's buffer now reuses the arrays that it outgrows, which were 78 of the 198 KB that a message allocated. That was not timed.

## On nodes

Four clusters side by side on a 32-core EPYC machine, three times (48faa426). Each had six nodes on two CPUs, relays, data on tmpfs, and its compilers elsewhere. They were offered
12,000 messages/s for 45 s, half of them spam, and then indexed their backlogs without load. The host was disturbed in the first run. CPU µs per accepted message, as overload + drain:

| Summaries | [Adaptive compression](body-compression.md#less-effort-under-saturation) | Run 1 | Run 2 | Run 3 | Accepted per second |
|---|---|---|---|---|---|
| Off | Off | 1,045 + 303 | 612 + 228 | 614 + 236 | 1,924; 3,143; 3,176 |
| Off | On | 928 + 272 | 586 + 230 | 596 + 231 | 2,172; 3,368; 3,207 |
| On | Off | 1,192 + 29 | 792 + 28 | 800 + 24 | 1,655; 2,507; 2,549 |
| On | On | 1,168 + 32 | 778 + 28 | 800 + 29 | 1,727; 2,483; 2,469 |

In run 2, the threads that score, invert, commit and read fell from 250 to 178 µs, and over 99.9% of the deliveries had a summary. **The totals still hardly differ, which was the main wrong guess.**
Refusals, readers and timers cost the same per second whatever is accepted, about a third of these nodes. Work inside the overload therefore counts 1.5 times, and a drain without load once.
The gain comes from what small clusters lack: remote reads that share no request, and a drain beside half of the peak.

`bench bad-day` on 100 half-core nodes on separate machines, one run each. Other changes landed between the builds too. Percent of the overload's profile:

| Build | µs | Score | Invert and commit | Log reads | zstd | Log writes | Scheduling and queries | Searches that read | Legitimate messages/s per core |
|---|---|---|---|---|---|---|---|---|---|
| b4d3e84c | 1,653 | 5.7 | 11.0 | 3.6 | 5.2 | 7.7 | 1.5 | 0.8 | 447 |
| 38ef07e6 | 1,640 | 6.3 | 9.2 | 3.4 | 5.5 | 7.1 | 2.0 | 1.4 | About the same |
| 970f1ece | 1,562 | 10.4 | 6.8 | 2.0 | 4.4 | 4.7 | 2.0 | 1.3 | 543 |

The first two indexed about half of their mail in that time, and the last all of it.

## The peak

`bench surge` on three one-core nodes, side by side, with summaries and adaptive compression on and off. The runs ended at their timeout, before the result of the surge.

| | On | Off |
|---|---|---|
| Peak, messages/s | 2,609; 3,622; 4,050 | 2,602; 3,573; 3,914 |
| Refused per second | 160; 321; 319 | 99; 77; 4 |
| Mean accepted KB | 21.5; 22.5; 23.1 | 21.1; 21.6; 21.4 |
| CPU utilization | 92%; 93%; 94% | 96%; 98%; 99% |

Summaries then waited for at most 7.5 s, and not at all after 15 s of refusals. `bench` raises the rate until the index is 6 s behind, so it drove the nodes into refusing spam.
They now wait for up to 11 s in the first minute of an overload. **The peak was not measured again.**

## An old range on a busy leader

One of the 100 nodes reported an index age that grew to 208 s at the fault-free peak, from the moment when it took over a partition. Its log shows that it refused some mail all that time.
It therefore deferred the few ranges whose summaries had stayed with the previous leader, and at the peak no partner had CPU to spare. Earlier builds deferred all mail of such a leader, which probably explains
the [750 s](where-the-time-goes.md#a-late-index-passed-the-verdict) too. A remainder below a tenth of the cap is now indexed after 30 s. `SummaryTest` reproduces the case; no cluster has run the fix.

## What stands in the way

Scoring with its summary is now the largest part, and its profile is flat: no function has over 8%. Headers are a quarter of it on a node. Then come zstd, and the two merges of each range at about 130 ns per entry.

| Not built | Estimated gain per message |
|---|---|
| Summaries outside the young generation | 3 µs. Copying bytes is a quarter of a collection |
| Six bits per character in summaries | 0.3% of a node |
| The Vector API for splitting, tags and signatures | 25 µs, but only once it is compiled, and with a second implementation for other processors |
| An AOT cache by default | Unchanged from [the earlier trials](jit-options.md): it holds no compiled code, and the compiler took 3% on 100 nodes |

## The steps of indexing

1. Scoring reduces each message to a *summary* of about 4 KB: its distinct words and header columns. That travels with the deliveries, and waits in
   the leader's memory for up to 15 s. The leader inverts ranges of up to 1,024 messages, after at most 3 s. A busy leader gives them to a partner, and a former leader finishes its own.
2. A message without a summary is read, at several times the cost: mail that was uploaded, deferred, left by a failed leader, or has over 8,191 distinct words.
   Its range goes to any member or partner with [spare capacity](../docs/slow-nodes.md).
3. Two members get the result. The third stands in for one that is down, slow, busy or full.
4. They search it in memory, and commit it to [Lucene](index-on-lucene.md) when the buffer is full, or after a minute. After a crash, the buffer's messages are indexed again.
5. Up to 32 segments merge into one of at most 1 GiB, if that needs at most a quarter of the free disk space.

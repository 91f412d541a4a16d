# Balancing unequal nodes

## Problem

With half of the nodes at half speed, the cluster should reach 90% of the sum of their capacities before it refuses anyone.
**It reaches about 82% with under 1% refused.**

The runs below used `inbound` with readers, on one two-core machine per node. Even nodes had a quota of 0.8 cores and odd ones 0.4.
The hosts also differ, and one of the eight was about twice as fast as the others.

With [event loop delay as the signal](peer-health.md), eight nodes peaked at 2,833 messages/s on 95% of their CPU (one run), but
refused 6.7% of the mail, all of it spam. Delay says little until a node is saturated, so work moved only from a node that
already refused. Under a quota, indexing raises the delay too: full-speed nodes sent up to a third of their scoring to each other.

## What a half-speed node does

Shares of CPU in one 50 s profile of each of four such nodes, at 400 messages/s offered, with the controller below.

| Work | Share | Movable |
|---|---|---|
| SMTP and TLS | 18-24% | No |
| Raft, its log, and applying entries | 20-25% | Only with a slot, by a lower `weight` |
| IMAP sessions and search | 10% | Search only |
| Transport and socket reads | 9-11% | No. Moving work adds to it |
| Compression | 5-14% | See below |
| Indexing and storing its results | 3-9% | Yes |
| Storing and reading bodies | 2-9% | Yes |
| Scoring | Under 1%; 5-8% on a node that keeps it | Yes |

## Designs

`CpuMeter` measures utilization: the CPU time of all but deferred threads, divided by the lower of the quota and the time that the
process used or left idle. `OffloadController` integrates its excess over the partners' into a level. Levels up to 1 decline the
partners' work, which is free. Levels up to 2 send the node's own work away.

One cluster of eight ran at 3,100 messages/s and changed its design every minute. Each figure is the last 40 s of one minute. A
machine was lost during the second round, so one row has no second figure.

| Design | Refused per second | Chosen |
|---|---|---|
| Event loop delay | 210; 216 | |
| The controller | 117; 62 | Yes |
| Also no index ranges on a node above level 0.5 | 111; 90 | No |
| Also a healthy node counts its own event loop in a peer's cost | 113 | That rule only |
| Also a node never sends its own copy away by level | 152; 59 | No |

Only the first step exceeds the noise. The fourth row's rule stays because scoring that a healthy full-speed node sent away fell from
33-121 items/s to 0-5. The constants were set from these runs and not varied.

The chosen design then ran on six machines, which alternated twice between 0.6 cores each and 0.8 or 0.4. The first step of each
ramp lasted 40 s and includes the change of quotas; the others lasted 25 s. Cells are refused shares.

| Offered per second | Equal quotas | Unequal quotas |
|---|---|---|
| 1,920 | 0.8%; 0.4% | 4.5%; 1.0% |
| 2,160 | 0.2%; 1.6% | 0.9%; 0.4% |
| 2,400 | 3.8%; 1.0% | 5.6%; 1.8% |
| 2,640 | 3.0%; 0.4% | 8.4%; 7.7% |
| 2,880 | 6.7%; 4.6%, and the index falls behind | 8.8%; 12.9% |

The sum of the capacities is about 2,620/s, which equal quotas accepted with a level index backlog. Unequal ones accepted at most 2,614
and 2,495/s. At least 98.5% of legitimate mail was accepted at once in every step. No step was free of refusals, even with equal quotas.

On six half-core nodes of similar speed at their peak, every level stayed at 0 and under 0.1% of the scoring moved (one run, three minutes).

## Not built

| Option | Why |
|---|---|
| A partner compresses a batch and returns it | By the profile, the transfers cost about two thirds of the saving, and the acknowledgment waits for another round trip |
| A holder gets the raw batch, compresses and scores it, and forwards the second copy | It would save an estimated 11% of a half-speed node, about what the target lacks. But hedged attempts could store different bytes under one location, and the writer would have no record to push |
| Slots follow measured speed | A slot holds terabytes, and a host's speed changes within an hour |
| A busy leader chooses groups by their load | It hands over all that it can. The [hottest partition](delivery-relay.md#what-still-grows-with-the-cluster) may therefore rotate among its members; that was not observed |

## Wrong guesses

- The meter first counted only threads at nice 0. The JIT compiler has nice 4, so a saturated cold node reported 0.7 and kept its work.
- Excluding busy nodes from index ranges seemed decisive: one node's refusals fell from 42 to 2 a second. Once any partner could take a range, it gained nothing.
- The mean of all partners was a weak reference, because half of them are saturated too. Only healthy partners count.
- With one threshold of 0.6, a node at 0.78 sent its own work away because one partner was nearly idle. The threshold now rises with the level.
- Treating a node that refuses mail as fully utilized made a sole entry node send too much away: 835 requests/s of 1,000 in `OverloadTest`.
  Only its report says so now, so that a uniform overload moves nothing.
- Utilization cannot see frequent short pauses of a lightly loaded process. Delay remains the cause of the busy condition there.

The gain suits mail, where one level moves about a tenth of a node's CPU. In `UnequalNodesTest` it moves more than all of it, and a slow
node's utilization then swings between about 0.9 and 1. Selection by queue length absorbs that, and nothing is refused.

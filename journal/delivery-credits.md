# Credits from a partition's leader

## Problem

On the bad day, accepted mail waited 48 s on 16 nodes and 202 s on 1,000. Each writer judged a partition by its own deliveries. At 1,000 nodes a writer
sends a partition less than one message a second, so it learned late, and one message from each writer was already minutes of a slow partition's work.
Five rules had grown around that: two age limits, a count limit, a window with pauses and probes, and a byte limit at the leader
([their history](bug-slow-copyset-starves-mail.md)).

## Options

| Question | Option | Verdict |
|---|---|---|
| How do writers learn? | In responses to deliveries | Rejected on paper: a writer must first add to the queue, and a stalled leader sends none |
| | Through the relay grid | Rejected on paper: two rounds of 600 ms, and only while mail flows |
| | Gossip on heartbeats | Chosen. No request, no bytes for a healthy partition, and at most 64 limits per heartbeat. From one node, partners reach 16 nodes in 2 hops, 150 in 4 and 1,000 in 5 |
| What do they learn? | An admitted share | Rejected on paper: it needs the offered rate, which only admitted mail can report, and a surge exceeds it |
| | A rate, with a token bucket per writer | Chosen. The bucket starts at a random debt and admits at 0, so 1,000 writers together follow 20/s from the start (`CreditBalanceTest`) |
| Who publishes? | Only the leader | It is usually one of the slow members, and silent. A follower therefore grants 0, and a leader overrides that |

The new fields are optional and change no replicated result, so they need no format number. An old node neither obeys nor forwards a limit, and keeps its own rules.

## Steps

Simulated: nine writers offer 300/s to one partition, and two of its members drop to 20/s. They apply on their event loop, and block it for seconds.
The cells are the oldest request in seconds for each choice of the healthy member, with one seed. The test of KB30 is the first. Each row includes those above it.

| Step | Oldest, s | What the trace showed next |
|---|---|---|
| Credits alone, without any queue at the leader | 56; 70 | 3,000 duplicates per replica for 700 to 1,100 requests. Blocked members still admitted as writers |
| A window of one second's work at the leader | 51; 60; 60 | No gain while blocked writers admit |
| A writer whose loop has stopped for 1 s refuses | 27; 63; 68 | Holders took over the blocked writers, which made four fifths of the sent records. Half of the proposed ones came from relays and bypassed the queue |
| The leader drops applied records; a limit names the leader, so relays submit nothing themselves | 22; 72; 32 | A member that has caught up looks healthy, which ended the limit and admitted the whole load again |
| A follower's limit only expires; a leader that hears of a limit adopts it; a saturated partition's limit ends after seven doublings | 22; 36; 32 | |
| No window: each record is proposed once | 23; 42; 31 | Kept, see below |
| With members that acknowledge before they apply | 10; 8; 9 | The partition then serves all healthy writers. The rule for stopped loops changed nothing any more, and was removed |

Before the last row, 310 to 660 requests were admitted during the onset, which is 15 to 33 s of work. No rule at the writers can take those back. Once they were applied,
the oldest request was 4 to 7 s in most runs, at 50-90% of the members' capacity. With 49 writers and 600/s against 40/s, the onset took 27 to 29 s instead of 74.

Wrong guesses:

- That the Raft log could be the queue once operations no longer time out. Elections and takeovers repeat records too.
- That a small window protects a slow member. If a commit waits seconds for the member's event loop whatever its size, a window
  allows one batch per commit. Removing it did not help real nodes either (below), but it removed a constant.
- That a commit's latency shows the capacity. A follower acknowledges first, so the first commit implied thousands of deliveries per second.
  The apply rate now starts with half a second of assumed work, and duplicates do not count.
- That the leader sees every queue. A full outbox rejects a batch at once, and the backlog of `GraphExecutionTest` rose to 5,490 items. A rejected batch now
  keeps its age until its repetition, and the backlog is 3,600.

## Whole clusters

`bin/simulate --bad-day N --cold`, oldest request in each step of 10 s. Its paused nodes do not count as starved, so they apply at once.

| Nodes | Build | Steps |
|---|---|---|
| 150 | Before | 5; 15; 23; 33; 38; 3 |
| 150 | Credits, where only a healthy follower grants 0 | 4; 12; 21; 25; 2; 2 |
| 300 | The same | 8; 16; 21; 31; 38 |
| 300 | Any follower does, unless it has just stalled (kept) | 8; 14; 21; 26; 28 |

In a cold cluster, the third member counts as slow too. In a trace of one copyset among 300 nodes it said nothing, writers kept admitting 20 requests a second, and the
oldest was 33 s and rising. With its limit, they admit 109 in all, and the oldest is 17 s.

**That misses 10 s.** Admission closes within 2 s, but the slow members run at 3% of a warm node's speed, and apply 17 of those requests in the next 5 s.
Without `--cold`, on 50 nodes, healthy writers stay under 4 s in the first step. The 16 s that it reports are the slow nodes' own first window of 128 requests,
which no saturated partner scores for them.

Twelve real nodes of a quarter core, with data on tmpfs on a busy host, had two members of a copyset at 2.5% of a core for 30 s. With credits alone, every
writer had closed that copyset within 3 s, and the oldest message still reached 26 to 32 s in four episodes, as without them: the pair committed almost nothing.
**Admission bounds the queue, but only [cheap acknowledgments](../docs/slow-nodes.md#a-starved-node) drain it.** With both, the oldest message of a bad day on 16 such nodes was 5 to 8 s.

## Other scenarios

One real run each, on four or five nodes of 0.4 cores with data on tmpfs, at an assumed peak of 1,200/s, on a busy host. None is valid, and none has a control run. No read-back found a violation.

| Scenario | Result |
|---|---|
| `storm`, 35 s | 99.92% of the mail with a good history at its first attempt, and 89% of all legitimate mail. Delivery p99 1.5 s |
| `surge`, 35 s | 1,800 to 3,000/s after the first seconds, 2.6% of it spam. Oldest message 2.0 s |
| `stragglers`, 20 s each | 931, 892 and 1,034/s against an own share of 960 to 984. Oldest message 2.8 s. IMAP p99 failed its verdict, also in the recovery |
| `flood`, 35 s, with one of four nodes at 10% | Delivery p99 2.7 s through IMAP. No limit was sampled, and the healthy nodes' cutoff stayed at or below 1. Of the other legitimate mail 82% was accepted, but a quarter of it went to the slow node, without a load balancer |

## Limits

- Around a long pause of one node, the others refused 120 recipients. A trace in the simulation showed the resumed leader publishing a rate of 0 for three partitions, which their new leaders overrode after 0.1 s.
  It needs operations in flight at the pause, and a timer that runs before the sockets are read: 2 of 23 onsets. A leader now starts no limit for 0.5 s after a gap of 1 s (`PausedNodeTest`).
- While a leader runs b4d3e84c, it publishes no limit and overrides none.
- Preference is a second of credit. A writer with far less than one delivery a second cannot tell senders apart, so in a large cluster a limited partition refuses almost at random.
- Nodes get equal parts. With one entry node among 300, the rate needs eight doublings to reach it.
- A relay that is cut off from a leader delays its row by seconds. Credits do not see that.

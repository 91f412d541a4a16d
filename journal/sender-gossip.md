# Sender gossip in a large cluster

A node passes on at most 2,500 refusals a second.

## Problem

Merging partners' sender histories and refusals took 26 to 31 µs per message on 100 half-core nodes, against 6 to 9 on 12. Every node forwarded whatever was new to it, so each got the caps of eight partners: up to 22,000 refusals
and 14,000 histories a second. That cost is per second, so it weighs most on small nodes.

The flood also defeated its purpose. The refusal table has a million entries, so it forgot a sender in about a minute. The single verdicts on new senders evicted the histories of established ones.

## Options

| Option | Verdict |
|---|---|
| Prefetch the histories' cache lines, and find the oldest refusal without branches (28101f1c, reverted in 79fbaa20) | No gain with evicted caches: 305; 351; 309 ns per history before, and 302; 287; 397 after. Refusals: 105; 120; 102 and 107; 97; 125 |
| Send each payload to fewer partners, by a CPU budget | Not built. It would slow rules and established verdicts too |
| **A table that evicts entries under 10 minutes old forwards no single refusal or verdict** | Chosen |

A node still shares its own observations with its partners, and forwards every good or spam class and every change of a known sender. A table's capacity is the product of coverage and retention, and
forwarding trades the second for the first. Mail servers retry after 5 to 15 minutes, hence the 10.

## Result

Only the registries, in one process, with eight partners each and the benchmark's sender populations. Each accepted 290 messages a second and refused 1,300. The last 30 of 180 s, one run each:

| | 100 nodes: before | After | 16 nodes: before | After |
|---|---|---|---|---|
| Received KB/s per node | 340 | 52 | 270 | 201 |
| Merging, ms/s per node | 4.9 | 0.9 | 3.1 | 2.6 |
| Attempts of small senders that count as good | 94.5% | 99.6% | 96.2% | 98.2% |
| Attempts of known spam sources that count as suspected or spam | 99.8% | 100% | 87.6% | 85.6% |
| Refused new senders that a random node recognizes after 60 s | **58%** | **15%** | 100% | 97% |
| The same after 120 s | 6% | 41% | 92% | 98% |

**A new sender that retries after one minute, as the benchmark's do, is recognized less often in a large cluster.** One that waits longer is recognized more often. The 41% include refusals from before the tables
were full, and should fall toward the partners' share of the cluster. Real nodes have not run this at that size.

## Winning back the early retry

The same registries ran for 18 minutes. **Three minutes had been misleading**: they end before the nodes know the spam networks, whose refusals are a class of their own. Afterwards the table is full of *those*,
and the rule stopped every forwarding for their sake. It also oscillated: every 10 minutes the entries were old enough, and the flood returned.

Cells are the mean and the range of five samples from minute 6 to 18 (four in the first row), on 100 nodes, in one deterministic run each:

| A partner's refusal is forwarded | Recognized after 60 s | After 5 minutes | After 10 | Merging, ms/s per node |
|---|---|---|---|---|
| Always | 96% (92-100) | 6% (0-15) | 0% | 3.2 |
| If it evicts no entry under 10 minutes old | 18% (9-30) | 25% (6-67) | 5% | 1.6 |
| **The same for a suspected network. Otherwise, if under 14 of the bucket's 16 entries are recent and unsuspected** | 66% (54-85) | 17% (8-32) | 1% | 2.2 |

The last is the present rule. In the third minute it recognizes only 18%, for 1.3 ms/s against 1.0.

**No rule recognizes a retry after 5 to 15 minutes in such a storm**, and most mail servers wait that long. About 5,400 unsuspected addresses a second are refused, so a table of a million holds all of them for three minutes.
An unrecognized retry competes like a first attempt. The design that scales is not built: send each refusal to the one node that its hash selects, and let that node announce the senders that it sees twice. It needs
state that is routed by key, and recognizes the third attempt instead of the second.

# The cap and the pace of deferral

## Problem

Ten-minute overloads failed twice over: goodput fell to 63-76% of peak once the index backlog was at its cap, and the
backlog then needed more than 5 minutes at half of peak.

All runs here are single runs of five 0.4-core nodes on separate machines, with a profiler attached. The machines' speeds differ
and drift by up to 2x, so only shares within one run are comparable.

## Where the CPU goes at the cap

`bad-day` on a9e19d2. Goodput was about 950/s in the last minutes of deferral and 690/s at the cap. No CPU was idle.

| Percent of a healthy node's CPU | Deferring | At the cap | Draining |
|---|---|---|---|
| Decompression and analysis | 1 | 11-13 | 13-22 |
| Flushes | 0-1 | 2-4 | 4-7 |
| Merges | 0 | 0 | 0-7 |
| The log's read threads | 2 | 3-5 | 7-9 |
| Scheduling and read requests, on the event loop | 2 | 3 | 3-4 |
| Refusals | 7-8 | 7-8 | |
| JIT compiler | 8-17 | 4-8 | 6-10 |
| Garbage collection | 1 | 1 | 1 |
| Searches that scan | 0 | 0-3 | 0 |

With its transport, the index takes about 20%. Refusals, readers and the compiler take an estimated 30% whatever the goodput, so 20 points
are 29% of the rest. That explains the fall. Idle time, garbage collection and deoptimization were wrong guesses.

## Why the drain was slow

| Cause | Evidence | Change |
|---|---|---|
| Half of the cluster's peak leaves slow machines little CPU, and only a partition's members could index it | In the fourth minute, three nodes indexed 250-300 deliveries/s each and two 600-800. The backlog that was led by the slow ones stayed at 115,000 | Any partner takes a range when the members have no credit |
| Outputs beyond the cap ran at nice 10, and admission stopped only at a further 20 s of work, whatever the CPU quota | By reading, that doubles the backlog of a half-core node. In the run, it grew by 9% in 3 minutes on one node | They run at nice 4. Admission sees a slower node, and needs no second control loop |
| Each of 12 partitions could queue three ranges on a node | By calculation, 43 s on the slow machines, against a timeout of 30 s | Credits are per pair of nodes, and shrink with the queue |
| The cap counted only the leader's CPU, and neither flushes nor reads | | Each member reports its rate. The cap is per partition |

A leader whose replica had lagged dated the backlog from its own catch-up. `bench` therefore ended this run's recovery after about
275 s, with 94,000 deliveries of the overload unindexed. Earlier recovery times of `bad-day` may be too short for the same reason.

Reads, transport and merges run on shared threads, so they are a factor on the measured cost. In that drain, 40% of the CPU gave 2,300
deliveries/s, or 350 µs each, of which analysis and flushes were 205. The factor is 1.7. It was not measured on a larger cluster, where reads cost more.

## Spending the cap

| Design | Deferred share after 10 minutes, if deferring everything fills the cap in 200 s | Verdict |
|---|---|---|
| Everything until the cap, then nothing | 0 | Replaced. Goodput is highest while senders' retries have yet to arrive, and lowest afterwards |
| A share that falls linearly with the backlog | 5%, calculated | Not built. It removes the step, but ends at the same goodput |
| A share that falls with the square | 6%, calculated | The same |
| Chosen: everything for a minute, then the rest evenly until 15 minutes | 17%, calculated | A burst gets the whole node. A longer overload gets level goodput for the time in which most senders retry |

The chosen design gives a mild overload of several minutes less than before: it starts to index after one minute. It also replaces the
separate pace for spam and the sampling of the cost, because some ranges are now always processed.

Wrong guesses:

- Due ranges went to the member with the lowest cost. One node then spent 19% of its CPU on analysis and the others 4-9%, and a node's
  goodput alternated between 130 and 650/s. They now go first to a node that has none, and partitions resume deferral at random
  intervals. In a storm, the five shares were 5-8%.
- The cap was first 90 s of all CPU. A backlog of 0.7 times that cap, without the slow node's part, drained in 175 s. By extrapolation a full one needs
  300 s, because the drain got 30% of the CPU and not 40%. The cap is 75 s.

## Runs

| Build | Scenario | Peak before; after | Goodput by minute | Index complete after |
|---|---|---|---|---|
| a9e19d2 | `bad-day` | About 970 | 693, 802, 707, 792, 1,015, 951, 839, 783, 725, 640 | Over 275 s |
| 8982dae: the pace, on members only | `bad-day` | 782 | 695, 729, 742, 703, 740, 847, 811, 840, 850, 958 | 175 s, with the wrong age |
| 56c9468: also on partners | `bad-day` | 814; 1,149 | 794, 689, 644, 705, 705, 825, 779, 815, 714, 717 | 150 s |
| Shortly before 9091e3e: the same | `storm` | 1,043; 1,228 | 1,563, 1,349, 1,229, 1,282, 1,431, 1,415, 1,394, 1,555, 1,742, 1,646 | 169 s |
| | `surge`, in the same run | | 1,233, 1,239, 1,337, 1,205, 1,243, 1,078, 1,206, 1,286, 1,092, 1,195 | 175 s |

**None of these is a valid run.** The first two were stopped before their second peak, and the others' peaks differ by more than 10%. The new builds
still had the cap of 90 s, and differ in other changes too. The shorter drains come mostly from smaller backlogs: 456,000, 281,000 and 250,000
deliveries in the three bad days. No run lasted until the cap, where goodput should still be about 70% of peak.

The gain of partners by itself is known only from `DeferredRunnerTest`: with members at a third of the speed of two partners, a backlog drains in
under 9 s, where the members alone would need 20.

`defersUnderOverloadUpToTheCap` was changed for the new design: it reaches the cap after 15 minutes, and allows the cap's 75 s for the larger backlog of its
single partition, instead of 30 s.

## The cost of indexing

A single-purpose benchmark gave 64-93 µs for analysis, 14-20 for sorting and 10-28 per copy, per legitimate message without attachments.
That is at the [bound](cpu-per-message.md#legitimate-mail) of 139 µs. Term lookups were a quarter of it, and no scan more than about 5%, so the Vector API
was not tried. On a node the same analysis, with decompression, takes 180-200 µs. All its parts are slower alike; the cause was not isolated.
Less inlining (`FreqInlineSize=100`) changed nothing. **The cost per message did not fall.**

A range is now read in one step, so that more bodies share a request in a large cluster. Five nodes cannot show that gain.
The search for retractions took 0.4-0.6% of an overloaded node, and now waits for up to 15 minutes.

| Not built | Most that it could save |
|---|---|
| Pausing merges under overload | They run at nice 10, and none ran in the profiled minutes of overload |
| Omitting the file checksum before a merge, because pages have their own | 0.9% of a node during a drain |

## Ten times the peak for an hour (KB8)

`bench storm --nodes 3 --pin --cgroup DIR --node-cores 0.17 --heap-mib 1024 --warm-up 3m --duration 60m --check-one-in 197`, once, shortly after a727b2a7, with a fifth of the JIT's tier 4 thresholds.
The data was on tmpfs, and reached about 48 GB. A `surge` on 0.2 cores was stopped before its overload, because it seemed to need over 90 GB. The host was busy, and the processes moved to other CPUs every few minutes.

**The run was valid, and failed.** The peaks were 425 and 447 a second.

| | Result | Limit |
|---|---|---|
| Goodput of the hour | 560/s, 128% of peak | |
| The worst 60 s | **96/s, 22%** | 80% |
| Whole minutes below 80% | 12 of 60 | |
| IMAP p99 | **975 ms** | 500 ms |
| Oldest undelivered message; delivery p99 | 8.5 s; 3.1 s | 30 s |
| Good history accepted at once; legitimate mail by its second attempt | 93.8%; 99.7% | |
| Index complete after the storm | 9 s | 5 minutes |
| Unanswered attempts; violations in 14,079 deliveries | 0; 0 | |

The cap of the index played no part, because nearly all mail had a summary and the backlog ended at 5,218 items. **Goodput followed the host.** Steal time on the nodes' CPU was logged from minute 17:

| Steal | Goodput of those minutes, per second |
|---|---|
| Up to 2% | 593 to 964 |
| 3% to 9% | 352 to 831 |
| 10% to 36% | 166 to 479 |

The worst minute was the 14th, shortly before a sample showed 30% of steal. That does not clear the product: in minutes 52 to 58, merges and compactions also took 8 to 31 of a node's 170 ms/s, and legitimate mail alone nearly fills such a node.
One sample reported an unindexed item of 1,956 s. Separate samples every 2 s saw one age of 138 s, and none other above 45 s. Both probably followed a change of leader, which is not confirmed.
The row needs a repetition on a quiet host, with larger nodes and as a `surge`.

### On separate machines

Question, written before the run: goodput followed the shared host's steal time. Does the hour hold when each node has a machine of its own? The disks allow nodes of only a fifth of a core.

3bd41fbe, `bench storm --nodes 5 --node-cores 0.19 --heap-mib 1024 --warm-up 5m --duration 60m`, once, on five two-core virtual machines and their disks. **The hour kept every limit, but the run failed**: IMAP's p99 was 512 ms in the peak after it, with 5.7% of steal time.

| | Result | Limit |
|---|---|---|
| Peaks | 593; 564 a second | Within 10% |
| Goodput of the hour; its worst 60 s | 134%; 102% of peak | 80% |
| IMAP p99 in the hour; at the two peaks | 440 ms; 379 and **512** | 500 ms |
| Oldest undelivered message; delivery p99 | 4.6 s; 1.9 s | 30 s |
| Good history accepted at once; legitimate mail by its second attempt | 99.4%; 99.6% | |
| Index complete after the storm | 11 s | 5 minutes |
| Violations in 24,796 deliveries | 0 | |

So the minute at 22% was the host's. An hour of `surge` or `bad-day`, whose mail is larger, needs more disk than these machines have, and has not run.

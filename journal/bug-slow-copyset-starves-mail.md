# Mail for a copyset with two slow members waited for the whole fault

Found by the developers in a [bad day on 300 machines](three-hundred-machines.md#mail-that-waited-for-the-whole-fault) (KB2, KB30). The oldest message
reached 600 s, and `bench` passed the run because it judged only the p99.

## Reproduction

Earlier simulations missed it, because applying a delivery cost no CPU and a record had a few dozen bytes. `SlowCopysetTest` gives records 400-byte
keys, and lets two members apply a fixed number per second. A duplicate costs a quarter of that, which is an assumption. All nodes write through relays.

## Cause

| Step | Evidence, with 49 writers that offer 600/s to a partition that applies 40/s |
|---|---|
| The leader appended every batch at once, so the Raft log was the queue. An operation timed out after 6 to 24 s but stayed in the log, and its writers sent it again | 16,664 duplicates in 260 s, for about 6,000 deliveries |
| Which writers saw a success was chance | A healthy writer's oldest request was as old as the fault throughout. The longest time to a first application was 101 s, so a part of the reported age is mail that was in the mailbox without its writer knowing |
| After one failure, a relay sent its batches as operations of its own, with shorter timeouts, until one committed | By reading, and in a trace of the retries |
| A writer whose queue had emptied admitted seconds of mail again, as did all others | With 100 writers and small records, 1,000 to 1,600 requests queued about once a minute |
| A holder's empty probe could commit promptly, so it took over a waiting writer and repeated its queue | Full batches from healthy holders in the trace |

Wrong guesses: the memory share of `HopChannel` is not needed, since these runs stay below it. Good senders are refused at most 4.5 s after the others.

## Fix

- `ProposalQueue` keeps the queue at the leader, in arrival order and without a timeout.
- After a failure, a relay asks a member whether it leads, and returns to the ordinary hop if it does.
- `DeliveryWindow` is a congestion window per writer and partition, which outlasts the writer's queue.
- A holder's probe also passes the leader's queue.
- `bench` fails a phase in which the oldest undelivered message exceeds 30 s.

Oldest undelivered request on any node, in seconds, sampled every 10 s. One seed each.

| Writers | Offered; applied per second | Length, s | Before | After |
|---|---|---|---|---|
| 9 | 100; 20 | 100 | 52 | 15 |
| 12 | 100; 20 | 100 | 75 | 20 |
| 16 | 100; 20 | 100 | 90 | 29 |
| 25 | 200; 40 | 150 | 80 | 22 |
| 49 | 600; 40 | 200 | 200 | 74 at the onset, and at most 21 from 110 s |

`SlowCopysetTest.admitsOnlyWhatThePartitionAppliesWithinThirtySeconds` failed with 49 s before the fix, and `PhaseReportTest` with a pass verdict.

| Failed attempt | Outcome |
|---|---|
| The window alone | Still 200 s: a writer that never sees a success learns nothing |
| A limit at the leader from each commit's latency | A follower acknowledges an entry before it applies it. Commits of 1 ms doubled the limit eight times in a row, and the next ones timed out |
| A window only after two slow requests in a row | A retry carries the whole queue, so many writers had only one |

## What remains: the onset (KB30)

Writers accept a partition's mail for 3.4 s after it stops answering, so that an election refuses nothing. At 15 times its new capacity, that is 50 s
of work before any writer can tell a slow partition from an election. No order of service shortens it. `appliesTheRequestsOfTheOnsetWithinThirtySeconds` is the
expected failure. Untried: refusing IMAP logins on a starved node, whose sessions took 1.4% of a core beside the event loop's 1.9%.

Two attempts refused earlier. Each ran that test's load for 80 s, with one seed:

| A partition is late | Oldest request, s | Delivered |
|---|---|---|
| After 2.5 s (kept) | 79, and rising | 1,221 |
| As soon as a delivery is overdue, if the writer knows two members as slow | 47 | 823 |
| As soon as a delivery is overdue | 47 | 823 |

Neither meets 30 s, and both deliver a third less. The first cannot help a large cluster, where few writers get the members' heartbeats. The second would refuse mail in each election.

## Cost

No format or message changes. After a commit of over 2 s, a partition has 32 KiB in flight, and more than 256 KiB again after 15 s. The first version of the window
[refused mail after a recovery](bug-refusals-after-two-outages.md).

## On real processes

Two clusters of half-core nodes shared one 32-core machine, alternately with 09183ccf and with all fixes up to the one for the
[admission window](bug-window-grows-without-completions.md). Sixteen nodes with relays ran `bad-day` for 90 s, and five ran `surge` and `storm` for 45 s each.
The peaks were assumed, so no run is valid. The first old run waited 699 s for the host's CPUs, and three of the five-node runs were stopped before their check.

| | 09183ccf | New |
|---|---|---|
| `bad-day`: oldest message, s | 27; 28; 39 | 26; 28; 39 |
| In its last 30 s | 8; 5; 7 | 10; 10; 12 |
| Delivery p99, s | 10.8; 8.2; 11.2 | 6.3; 7.8; 6.2 |
| Goodput per second | 2,986; 5,854; 5,662 | 5,675; 5,435; 5,920 |
| Index complete after, s | 65; 55; 45 | 65; 60; 55 |
| Unanswered attempts on slow nodes | 83%; 76%; 71% | 85%; 85%; 69% |
| `surge`: goodput per second | 1,000; 2,465; 2,297 | 2,331; 2,379; 2,551 |
| `storm`: goodput per second | 1,866; 3,207; 3,230 | 2,641; 3,290; 2,955 |

**The onset is no shorter, and the new verdict failed the third run.** Neither build starved mail at this size, so only the simulation shows the fix.
Two storms of the new build were 8% and 18% slower than the old build's undisturbed ones. Three later pairs of 90 s, with measured peaks, did not repeat that:
f90235a4 had 2,677, 2,400 and 3,242 against 2,794, 2,325 and 3,061 (an invalid run). Goodput follows the share of spam in the accepted mail, which was 50-68%.

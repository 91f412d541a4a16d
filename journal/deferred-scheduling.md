# Scheduling and deferring the index

## Problem

Ranges must go to the fastest member, results must reach two members, and none of this may cost a Raft write or memory
per message.

The cap, the pace and the priority at the cap have since been [replaced](deferral-pace.md).

## Decisions

- **The leader schedules from reported coverage.** Each member commits its coverage with its results. The scheduler's
  state is only a cache, so two leaders at once repeat work and lose none.
- **Processors vary, holders stay.** Choosing holders per range would add a coverage range per range, for ever. Two
  preferred holders keep coverage contiguous. Past 256 ranges, a member fills its smallest gaps.
- **A member that is down is not replaced as a holder of history.** Otherwise each restart would index two thirds of a
  partition's history again. Only ranges without any live copy are processed.
- **Old gaps do not count as backlog pressure.** Otherwise a rebuild would slow intake for hours.
- **Deferral ended gradually** in the first design; see [Overshoot](#overshoot-in-a-long-surge). The cap comes from a measured cost, so a threshold would turn a 10% change of that cost
  into 6 s of pure indexing. The share rises linearly from half of the cap. In `DeferredRunnerTest`, at 500 outputs/s and
  1 ms each, pressure settles at 0.7-0.8 and each 2 s interval processes within 15% of the intake. A threshold was not
  measured.

## Check on real processes

Three nodes took 9,792 messages while each in turn was killed, paused, or restarted without its index. All 1,892 word,
number and phrase searches that were answered equalled the result computed from fetched headers. 276 attempts got no
answer; clients also chose the node that was down. Every range had two copies 15 s after the last restart.

## Draining a backlog

Draining left a quarter of the CPU idle. A range kept its processing slot until both holders had stored it, and a store
took no update during a commit, so each flush stalled other nodes too. Now the slot is free once the results are sent,
and updates overlap a commit up to a byte bound. Two clusters of three one-core nodes ran side by side, once, with and
without both changes: 2.9 cores busy and 211,000 items in 37 s, against 2.3 cores and 185,000 items in 48 s.

A later drain of the faster cluster took about 420 µs of CPU per item, four minutes after its start. That is far above the
160 µs of `index-inversion.md`, which excludes body reads, the network and JIT compilation.
A 7 s profile of one node around a drain: merges 20%, JIT compilation 20%, event loop 14%, analysis 14%, flush 10%, log
reads 8% (mostly RocksDB seeks), buffering 7% and garbage collection 6%.

## Overshoot in a long surge

In three 10-node `bad-day` runs the backlog peaked after about 150 s and then shrank under full overload. In the worst,
goodput fell to 502/s against a peak of 1,390/s. The backlog's age also raised the index's share then, and age keeps
growing after the share is sufficient, so it now only permits work in idle time. That was a partial guess: ages were
116-237 s and pressures 0.63-0.92, so pressure set the share on most nodes. The cost per output is wall-clock time,
which rises once indexing competes with intake. That probably shrinks the cap during the surge. A second cause was found by reading: refusals at connect can keep the window
half empty, so a node could conclude that the overload had ended and drain its backlog in the foreground.

Thread CPU time would only have made the cap more accurate. Both replacements make an error in the cap harmless, and count
refusals as overload.

| Design | Backlog in a 10x `surge` | Goodput |
|---|---|---|
| A share of worker time (`514a4dc`) | Peaks at 160,000, falls to 117,000 | Worst minute 75% of peak |
| A budget of at most one output per new output, oldest first (`b457158`) | Level at 130,000 | Worst minute 100% |
| Chosen: nothing until the cap, then every new output (`4deb8a4`) | Level from 100 s after the step | Not comparable: the peak was redefined |

The first two rows are one run each of four half-core nodes for 4 minutes, on two hosts. The budget approached its cap
exponentially: on three one-core nodes the backlog still grew after 150 s. It also always read the oldest bodies, which
no cache holds and no delivery has pushed. The chosen design needs no budget. Its saving in reads was not measured by itself.
Its cost is that the deferred mail stays unindexed for the whole overload, during which searches scan it.

At the cap, the second that a range waits to fill counted as pressure (1.03-1.09) and narrowed the window by up to 17%.
Two seconds of intake are now exempt.

## Searches during a long overload

Six nodes, three of them at 0.4 cores, were offered 24,000 messages/s for 5 minutes, which left 795,000 deliveries unindexed.
The IMAP p99 was 1.1 s, but 2 of 18,000 sessions failed, and the slowest command reached the client's timeout of 30 s. A second run
logged the slow commands: 13 searches took over 10 s, and no other command over 3.7 s. In thread dumps, scanning searches
waited for a batch of bodies (13 times) or for the next chunk of a large one (5 times), and none for memory.

By calculation, the busiest mailbox had about 5,000 unindexed messages, and a scan has at most 32 reads in flight.
**This is not fixed.** Untried: a larger read-ahead that includes chunks, and indexing a searched mailbox first.

## Priority at the cap

At the cap, new outputs ran at the priority of scoring, in 2 ms tasks. Each task waited for the saturated event loop, so the
index fell behind and narrowed the window while 4-8% of the CPU was idle. Ranges also had only a second to fill: in a `corpus`
profile, merges cost 1.2 times as much as analysis, against 0.33 times at the peak.

Those outputs now run at low priority, in tasks of up to 100 ms. About 10 s of them wait, and the pressure of 1.3-1.5 narrows
the window until the index keeps up. That is the regime of the peak. Idle time fell to 0-5%, and the median time from the 250
to the mailbox was 137 ms, against 249 ms before the cap. With the changes to
[surplus connections](smtp-refusal.md#surplus-connections), `corpus` at the cap rose from 73% to 86% of peak, in one run each.

The cap rose from 90 s to 140 s of intake. A full `corpus` backlog then drained in 120 s at half of peak, against a target of
5 minutes. That postpones the cap and does not raise goodput at it.

Overload used to end below a load of 0.35. An old backlog lengthens the batches, whose latency alone held the load at
0.36-0.45, so one spike stopped the index for 30 s with idle CPU. Overload now ends below 0.65, two seconds after the last refusal.

## Waiting for a range to fill

On small nodes a partition gets tens of deliveries per second, so ranges of one second were short. In `IndexBenchmark` on
`inbound`, a flush costs 26-28 µs per delivery and copy with ranges of 32, 13-16 with 128, and 9 with 512. A short range now
waits 2-3 s, or 6-7 s at the cap (564a5bb).

Five one-core nodes at 800 `inbound` messages/s, three alternating runs, CPU µs per message from profiles:

| Wait | Flushes | Index in all | Age of the oldest unindexed message |
|---|---|---|---|
| Up to 1 s | 78; 70; 74 | 285; 278; 282 | 0.4-0.8 s |
| 2-3 s | 52; 54; 56 | 235; 245; 254 | 2.6-3.0 s |

The gain is about 1% of the nodes' CPU at that load, and within the spread of their total. The longer wait at the cap was not
measured by itself. The price is that a search scans up to 3 s of the mailbox's newest mail.

# Admission window

Most of these rules were replaced by [one priority cutoff](admission-cutoff.md).

## Problem

A node must refuse excess load within a round trip, with no configured rate, on any hardware, and one slow partition
must not make every node refuse.

## Options

| Option | Outcome |
|---|---|
| SEDA's token bucket, tuned from the 90th percentile | Rejected on paper: its additive increase of at most 1.8/s per step needs tens of seconds to double a rate |
| Additive increase, multiplicative decrease of a window | Rejected on paper: it oscillates by construction |
| Window = completion rate x target delay (Little's law) | Chosen. Under saturation the rate does not depend on the window, so one step reaches the fixed point |

## Details that needed a second attempt

- **A window that follows the rate down at low load** would refuse the first burst after a quiet period. The window
  therefore shrinks only when most completions are late and it is at least a quarter full.
- **Restoring the initial size by one request per on-time completion** was a wrong guess. In the queue model of
  `AdmissionControllerTest`, at a capacity of 200/s, it doubled the window every round trip and latency exceeded 300 ms
  against a 200 ms target. Only completions within half the target restore it now.
- **Minimum latency as the base of the target** drifts upward under sustained overload, because every sample then
  contains the standing queue. The base now uses only requests that started with at most 8 others in flight. A fixed
  delay above the target collapses the window to 8 by itself, which supplies those samples.
- **The mean latency** lets one stalled partition shrink every window. The controller uses the median, and a request
  that waits only for a partition leaves the window after the target delay.
- **Weighting requests by size** was dropped: one 25 MB message would fill the window of an idle node. Bytes have a
  bound of their own.

## Found by `OverloadTest` (simulated, 250 requests/s per node)

| Symptom | Cause | Change | After |
|---|---|---|---|
| Delivery p99 of 1,035 ms after each step of a square wave | Light load restored a window of 256, a second of work | Restore only what the stages' measured cost allows | Under 500 ms |
| Delivery p99 of 1,982 ms with one node at 10% speed | When partners had no credit, items piled up in the slow local queue | An item waits for a partner's credit if that is sooner | Under 1,000 ms |
| With one flooded key, 88.9% of other requests admitted | The flood's delay shrank the window to a third of what was in flight, which refused everyone | A window that is not full shrinks no faster than it drains | 92.3% |
| The same | The window still shrank before the flood had drained | It keeps its size while a flooded key holds 15% of the slots | Over 99% |
| 0.2% refused during a failover | One late request marked a partition as slow | Three in a row do | None |

## Found on real nodes

Three or four nodes on noisy 8-core hosts, one run per figure. The changes were not measured one by one.

| Symptom | Cause | Change |
|---|---|---|
| The window moved between 13 and 250 within seconds, and refused mail at half of peak | Any late interval shrank it, to a rate that the same pause had lowered | Shrinking needs 250 ms of late intervals, and has a time constant of 600 ms |
| The target delay stayed at 0.5-3.3 s for much of a surge; delivery p99 was 4.6 s and 18.6 s | One request that met a nearly empty window and a busy partner set the base latency, and the larger window then hid every lower sample | Most requests of a 10 s period must have run with at most 16 others |
| One node's window was 10 while another's was 583 | Mostly the same. Nodes that share a queue also have no force toward equal windows | The window gains its square root, much as FAST TCP adds a constant |

A wrong guess was that event loop stalls or garbage collection caused the tail. In a trace of every interval, the 99th
percentile of the 50 ms timer was 80-115 ms. The seconds with low goodput mostly coincide with JIT compilation or a RocksDB
compaction, which take up to a quarter of a one-core node.

## The target delay

The target cycled through three values every 6 s within one run. Goodput per second, and the mean of each second's
acknowledgment p99 in ms:

| Run | 130 ms | 200 ms | 270 ms |
|---|---|---|---|
| `storm` | 1,682; 149 | 2,176; 158 | 2,650; 186 |
| `surge` | 1,418; 168 | 1,879; 265 | 1,680; 536 |

A storm fills the window to the threshold of unknown senders, 0.75, and a surge to that of good senders, then 1.2-1.5. So the
target rose by 100 ms, which also covers longer batch lingering, and the thresholds of good senders fell to 1.05-1.3.

The same experiment after those changes puts 300 ms near the knee. A shorter target costs 17-23% of goodput:

| Run | 220 ms | 300 ms | 450 ms |
|---|---|---|---|
| `surge` | 2,136; 246 | 2,581; 239 | 2,614; 384 |
| `surge`, `corpus` | 4,401; 148 | 5,704; 182 | 6,125; 249 |

## Latency in a surge, step by step

Delivery p99 was 1.3-1.5 s while the oldest undelivered message was mostly 0.4 s old. A trace of one `inbound` surge on three
one-core nodes, before the index cap, with a target of 300 ms:

| Step | p50, ms | p99, ms |
|---|---|---|
| Message log, before the 250 | 72 | 177 |
| Scoring | 14 | 58 |
| To the partition, its commit and the reply | 231 | 494 |
| Probe: connect; login | 15; 15 | 60; 51 |
| Probe: one poll, which is two linearizable reads | 231 | 488 |
| Probe: attempts that timed out | 0 | 1,110 |

The tail was the probe, which abandoned a poll after 300 ms and started again on the next node. It now hedges (`64681c1`),
and the next three runs had a p99 of 0.77-0.92 s. That corrects the measurement and is no gain of the product.

For the acknowledgment, six variants took turns every 4 s within one run, on two hosts. Accepted messages per second, and
the acknowledgment p99 in ms:

| Variant | Host 1 | Host 2 |
|---|---|---|
| Target of 300 ms | 3,792; 345 | 2,465; 264 |
| Large messages do not linger | 3,489; 330 | 2,622; 260 |
| Target of 240 ms | 3,925; 194 | 2,286; 210 |
| Both | 3,565; 201 | 2,350; 203 |
| At most 29% of the window unacknowledged | 3,726; 225 | 2,471; 314 |
| That, and large messages do not linger | 3,849; 242 | 2,470; 244 |

Attachments were a wrong guess: messages over 256 KiB add only 10-30 ms to the p99. At first 240 ms applied for 10 s after any
refused request. That left 10% of the CPU idle with `inbound` and 18% with `corpus`, whose unknown senders fill the window less.
The target then fell to 250 ms as the mean load rises from 0.85 to 1. Below that it stays at 300 ms, because batching alone
takes about 180 ms near the peak, which would reach the thresholds of the lower sender classes.

About 9% of the CPU is still idle before the index cap. Shorter batch intervals under a full window were tried in the same way.
Each variant had 20 s, and the differences are near the noise:

| Variant | Host 1 | Host 2 |
|---|---|---|
| Default | 3,140; 215 | 2,530; 200 |
| Half the log's interval | 3,039; 200 | 2,403; 207 |
| Delivery intervals of 38 ms instead of 60 ms | 3,625; 262 | 2,721; 219 |
| Both | 3,187; 210 | 2,507; 200 |
| No interval between socket polls | 3,295; 217 | 2,557; 229 |
| That, and half the log's interval | 3,226; 189 | 2,928; 176 |

Those figures exclude the first 5 s of the surge, in which the p99 reached 1.0-1.4 s and the JIT compiler took about a quarter of the CPU in similar runs.

On a faster host, goodput before the cap was only 87% of peak with 250 ms. The last variant now applies while the window is full
and the index is below its cap, and the target falls only to 280 ms.

## A flooded key

Only committed requests counted against a key's share. Whenever the count fell below the limit, every RCPT until the next
commit passed, so a flooded mailbox got about a fifth of peak against a limit of 3% of the window. The admissions of each
50 ms now have the same limit (`94c5728`). At four times peak, 94% of other attempts were then accepted, against 84%, in one
run each on different hosts.

## A delay that the window does not cause

Seven two-core nodes delivered 141 messages/s of 15,000 offered from one address, and used 2.7 of their 14 cores
([the run](fault-check.md)). With the recorder's mail that is 26/s per node, which is the smallest window, 8, per 300 ms. The
acknowledgment p50 was 190 ms. The probable source of that delay is the refused connections' packets, which are expensive in
those machines' tunnels. The run recorded no window size, so the diagnosis rests on that arithmetic and on two reproductions.

The base latency was a minimum, so one fast request reset it, and the target stayed below the usual latency. A single address is
also admitted only up to a load of 0.73. The window then grows only while latency is below 73% of the target, and each stall
shrinks it for good. A first guess had been the sender's class, which only sets that load.

| Base latency | Simulated cluster, 70 ms each way, capacity 1,500/s | Model: delay of 0-200 ms per step, % of peak | 0-400 ms |
|---|---|---|---|
| Minimum of 10 s | 42/s while the delay is absent for 1 s in 9; 1,500/s if it is constant | 12 | 1 |
| Median while at most 16 requests are in flight; it decays, and returns when the rate falls | | 18 | 121 |
| Also with 128 in flight, while the stages are idle | 1,480/s, then falling to 119/s in 40 s of constant delay | 110 | 110 |
| No decay; a timed probe that succeeds if latency falls | 830-1,550/s | 129 | 123 |
| Chosen: a probe every 15 s that ends when the rate falls | 1,110-1,380/s | 129 | 124 |

The model is `NodeModel` in the `mail` tests: the real controller and sender admission, with measured CPU costs and a deferred index, so
its ceiling is about 130%. The second row was stuck at a window of 80, too large to be measured. The timed probe cost 12% under a
fixed delay and often ended before the queue had drained. The chosen one costs about 15% in the simulation, where the minimum cost
nothing under a constant delay. If the delay ends during an overload, latency stays high for 20 s, or over a minute when
compactions disturb the probes.

On busy real nodes the first version raised the target to 1 s for 25 s: the onset of an overload also delays the requests that
met an empty window. A rise must now last 5 s.

The rule for 128 requests (`996f507`) was then removed (`1e4ab43`). Half-core nodes in a surge have such windows and nearly idle stages,
so they doubled their target. On three of them, beside the old version, the acknowledgment p99 was 528 ms against 299 ms. Without the
rule it was 430 ms in both, in one run each. The model now gives 21% and 128%. **A delay just above the target therefore still costs most of
the goodput**, because the window stays too large to measure it. A signal of idle CPU might separate the two cases, and is untried.

Completions before the target now also restore the window, up to its size of the last 30 s, in proportion to their margin.
In simulation, goodput was back in the second after a 1 s stall with and without that rule. It matters when the latency without
queueing is over half of the target, as with batching on real nodes.

## The parts of admission

| Part | Job |
|---|---|
| `LoadMonitor` | Publishes the queue delays of the event loop, the message log and the stages, the age of undelivered requests, and memory use |
| Window | The requests between admission and the end of the stateless stages, and those of takeovers, at which their latency is 100-150 ms. It starts small after a restart. Network time extends that target, for round trips of up to 1 s |
| Cutoff | Settles where one priority fills the window. Lower priorities then get nothing, and higher ones may exceed the window in a burst |

# Deliveries in a large cluster

## Problem

A writer sent one Raft operation per partition and flush. With four partitions per node, the simulation counted 0.79
operations per delivery at 10 nodes and 1.00 at 1,000, and 4.4 and 6.7 frames. Thirty one-core machines delivered 150
messages/s each. On those machines a packet costs several hundred microseconds, tunnel included, so packets set the peak.

## Steps

Peaks are for the `corpus` mix on one-core machines, one run each unless stated. Other optimizations landed between the
rows, so a row's gain is an upper bound for its step.

| Step | Nodes | Peak per node | Socket writes between nodes, per message |
|---|---|---|---|
| Before | 30 | 150 | |
| One request per leader or relay, merged into one operation per partition; up to 72 ms per hop | 40 | Under 195; the index fell behind | 3.8 |
| 142 ms per hop | 40 | 200 | 3.5, but 1.7 with the index deferred |
| Records pushed with their deliveries | 40 | 356 | 1.6 |
| 172 ms per hop | 40 | The index fell behind from 200 | |
| Lingering deliveries leave the admission window | 40 | 445 | 1.3 |
| Before the next step, two runs | 10 | 603, 608 | 0.6 |
| Young index ranges wait for the leader, two runs at the same time | 10 | 705, 719 | 0.5 |

**Merging does more than the relay.** On paper, a relay with a 50 ms interval saves nothing at 300 nodes: 32 deliveries
per flush spread over 17 relays and then 17 leaders. It pays only with intervals of hundreds of milliseconds, and even then
a relay sees few batches per partition. Merging at the leader bounds operations at any size: 0.04 to 0.08 per delivery in
the simulation.

**The index was the other all-to-all traffic.** The design named only deliveries. But a partition's bodies lie wherever
their writers stored them, so its indexer read them from all nodes, 64 at a time. This showed when a cluster that was only
draining its index backlog still wrote 700 packets a second per node.

| Option | Verdict |
|---|---|
| Read a whole range at once | On paper, 0.4 requests per body at 300 nodes, and still a connection to every node |
| Relay the reads | On paper, half of that with ranges of several seconds, and little gain at 1,000 slow nodes |
| Push the record with the delivery | Built. No further request and no disk read, for 14 kB between nodes per message instead of 9 |

At first the push stopped at a backlog of 30 s, so a large cluster was less efficient exactly when it was overloaded. The
[spool](#the-spool) removed that limit.

## Failures of relays and leaders

A receiver answers once per request, and sends progress reports only while a batch is late. Falling back to direct
delivery after a fixed time was rejected on paper: under saturation everything is late, and direct delivery costs more.
So only silence counts. A dead relay costs the batches of one timeout, and is probed with empty requests afterwards.

## Wrong turns

- A writer at first left its relay whenever a batch failed. A dead partition then made writers try random relays, dead
  ones included, and the p99 of other mail was 948 ms instead of under 300 (`RelayTest`).
- The linger was at first added to the admission target. In-flight requests then filled half of the window, which the index
  takes for overload: it stopped with 15% of the CPU idle.
- Preferring the leader as indexer was not enough. Followers still got a range when the leader had no credit, or after a hedge
  delay of 2 s. At 300 machines the same cluster delivered 83,000 messages/s with 1.0 remote reads per message, and minutes
  later 105,000 with 0.4.

## Rounds

With independent intervals, 300 machines peaked at 121,500 messages/s (4a053ec), with 1.4 socket writes per message. Delivery
requests and their responses were about 40% of those, and Raft about a sixth.

| Option | Verdict |
|---|---|
| Outcomes travel with the next request in the opposite direction | On paper it halves the writes of both hops, but a partition's next batch waits three intervals. At equal worst latency it gains nothing over rounds |
| Routing over the partner graph | Not built. It adds no packet, but every pushed record crosses three or four links |
| All nodes flush in rounds on the wall clock, with a phase per step | Built. A delivery waits once instead of three times, so the interval can double |

At 300 machines and about 90,000 messages/s, one run each, with other changes in between:

| Per message | Intervals (4a053ec) | Rounds (9299120) |
|---|---|---|
| Delivery requests | 0.43 | 0.21 |
| Raft operations | 0.10 | 0.04 |
| Remote reads | 0.11 | 0.06 |
| Socket writes | 2.05 | 1.20 |
| Delivery p99 | 1.7 s | 1.4 s |

**The peak rose only to 128,400, where 170,000 or more was expected.** The estimate charged all CPU outside the process to
socket writes and messages, at 0.6 ms per write. That CPU stayed near half a core at the peak of both runs. The second run also
had 2 minutes less of JIT warm-up at its best step; in a run on 16 machines the compiler still took 29% of a node's CPU after
four minutes.

Three more changes came with the rounds:

- **Pushed records follow their range.** On 16 machines, the fastest nodes indexed for the slowest, and read 270 to 300 bodies a
  second remotely. The leader now passes its records on, and a full cache drops the newest record instead of the next one that
  is needed. The gain of this alone was not measured, and remote reads at the peak are still 0.22 per message.
- **Admission counts a delivery when its linger ends.** Completions arrive once per round. The controller took that burst for
  its rate, and could shrink the window only once per round. In the first 10 s of `bin/simulate --bad-day 50`, the oldest
  delivery went from 8.6 s to 7.0.
- **A live writer gets 2 s after a holder's probe succeeds, not before it.** In the first run, a stall of 13 s was followed by
  duplicates of a quarter of the applied deliveries, on every node. The likely cause: holders saw it recover before the writers had
  reported it, and repeated everything since the stall. `RecoveredPartitionTest` had four such takeovers and has none now.

## Open results of the large runs

The figures in `docs/scale.md` are from these commits: 10 and 300 machines 9299120; growth and memory faed024; replacement
and the map group 0cafe11 with rounds; 120 processes 5cb037a; 40 and 50 processes 96c1c9b; the simulations from 96c1c9b to
f437882. One slow node and every mailbox are from 4a053ec and 1b83d18, 1,000 nodes from f49e393, and 30 nodes from before the
push of records. At 90,000 messages/s offered, 300 machines delivered all with relays, and 72,000/s without them.

- Above the peak, 300 machines lose efficiency. From 138,000 to 180,000/s offered, remote reads rose from 0.14 to 0.42 per
  message, and retried batches from 100 to 1,200 a second. A spool of pushed records on the leader's disk would remove the reads.
- The three members of the busiest partition applied 3,000 deliveries a second against a median of 1,750, while a tenth of the
  machines were idle for 16% of the time or more. The generators offer every node the same rate.
- With 12 slow nodes, most writers had a delivery that waited over 20 s. One slow node shared a copyset with three others. After
  40 s the oldest delivery of the median writer was 3 s old again.
- The second run had no storm. Its generators started before its nodes answered, and exited; that was noticed
  only after half of the machine time was gone.
- Ten machines peaked at about 400 messages/s each on 09de37c, in two runs, because batching alone filled half of the admission
  window and that deferred the index. With the higher threshold of 9299120 the same machines reached 627.

## Storm on 300 machines

One run on da6432f, with one core and a 1 GiB heap per machine. Senders have distinct addresses only on loopback, so each
machine ran its own generator, which took 0.17 of the core:

    bench load --cluster FILE --generator K --start-at EPOCH_SECONDS --spam-share 0 --rate 50,50,50,50 \
        --spam-rate 100,0,450,0 --phase-duration 1s,15s,120s,15s --samples-per-second 1 --check-one-in 500

**The run had no warm-up, by mistake.** The first phase was meant to last 45 s, but the schedule was fixed in advance and the
nodes started a minute late. The 12 nodes became slow 24 s after the JVMs started, and the storm began 13 s later. They
recovered 13 s before its end. One node lost power 93 s into the storm, was restarted after 10 s, and accepted mail again 33 s
after the loss. Its generator ran on another machine, from one address, so that its history survived.

| Figure | 300 machines | Rehearsal on 11 (209f588): 75 s of earlier load, one slow node, no power loss |
|---|---|---|
| Offered; goodput, per second | 150,000; 36,000 | 5,500; 3,600 |
| Legitimate attempts accepted: all nodes; healthy ones | 66%; 69% | 85%; 98% |
| Delivery p99: median generator; worst | 14 s; 61 s, the probe's timeout. 23 s over all samples | 1.2 s; 1.5 s |
| Oldest undelivered message | 82 s; 68 s on a healthy node | 3.4 s |
| Highest index backlog, in deliveries | 3.9 million | 250,000 |
| Index drain after the storm | Under 60 s, of which 15 s had load | About 30 s, under load |
| Read back, from 1 mailbox in 500 | 12,010 deliveries and 115 searches; no violation | 1,351 and 14; no violation |

The run fails: 68 generators, 58 of them on healthy nodes, measured a delivery p99 over 30 s. One generator could not offer its
load during the storm, and 172 could not in the 15 s before it.

| Seconds into the storm, about | Goodput/s | Oldest undelivered | Disconnects between nodes, per second | Duplicates discarded, per second |
|---|---|---|---|---|
| -10 to 0, at 15,000/s | 5,000 | 14 s | 80 | 17,000 |
| 10 to 20 | 8,000 | 34 s | 1,490 | 58,000 |
| 30 to 40 | 30,000 | 53 s | 990 | 15,000 |
| 60 to 70 | 53,000 | 79 s | 220 | 13,000 |
| 90 to 100 | 41,000 | 23 s | 140 | 2,500 |
| 110 to 120 | 44,000 | 5 s | 350 | 4,500 |

The deliveries that waited longest were accepted in the first seconds of load, before the storm. The next section has the cause.
Late in the storm, goodput fell as remote reads for the index rose to 1.2 per message.

An earlier storm, before rounds, delivered 67,000/s with the index deferred and a delivery p99 of 4.4 s; its oldest delivery
waited for the whole fault. It had unplanned link failures at six machines, and another setup, so the two runs neither show nor
exclude a regression. A storm on 300 warm nodes with rounds remains unmeasured.

## The congestion collapse

The first guess was the disconnects. The samples refute it: with 15,000 messages/s offered, socket writes rose from 43 to 550 a
second per node, 43 per message, while the whole cluster had 13 disconnects a second. Later disconnects hit a few machines at a
time, up to 317 in 5 s on one, which looks like stalls of their tunnels. Takeovers were not the driver either: 1,231 passes in all.

Lateness caused work, and on a saturated node work causes lateness:

| Reaction to a late response | Cost | Now |
|---|---|---|
| A fixed timeout of 500 ms, which discards the late outcome | Every batch is repeated once all nodes are that late | 500 ms plus three times the lateness of that peer or of the median peer; at most 8 s |
| The writer submits the batch to the partition itself | Two Raft operations per message instead of 0.04, and a connection to every node | The writer tries one other relay, then waits for the next round. A relay has one operation outstanding per partition |
| Two leader lookups per late partition every 100 ms, without waiting for the answers | The median writer had up to 89 late partitions. A slow member could get 3,000 lookups a second | Two nodes per tick, one lookup outstanding per node, with backoff. A member is avoided for 20 times its response time |
| A progress report per late request every 100 ms | Ten writes a second for each request that holds one late batch | On a new outcome, and otherwise at intervals that double up to 3 s |
| A connect timeout of 1 s | Drops the queued frames and fails their calls | 5 s |

The simulation had missed all this, because its packets cost no CPU. `bin/simulate --bad-day N --cold` now charges each side
250 µs per write and 3 ms per connection. CPU times are 4, 3, 2, 1.5, 1 and 1 times normal in six steps of 10 s. The load is 50
requests/s per node in the first step and 500 afterwards, when 4% of the nodes are slow too. These costs were set once, from the
samples above, and gave a collapse at the first attempt. At 300 nodes, per node and second:

| Step | Deliveries: 1f766f5; 96c1c9b | Socket writes | Duplicates | Oldest delivery, s |
|---|---|---|---|---|
| 1 | 35; 45 | 237; 227 | 1; 0 | 8; 5 |
| 2 | 1; 50 | 496; 232 | 30; 8 | 18; 13 |
| 3 | 0; 88 | 924; 318 | 186; 16 | 28; 21 |
| 4 | 7; 155 | 1,234; 357 | 270; 7 | 37; 31 |
| 5 | 104; 284 | 1,236; 400 | 316; 6 | 47; 41 |
| 6 | 312; stopped for time | 403 | 12 | 57 |

The changes were measured together, except the avoidance of slow members. At 40 nodes it cut the lookups that a slow node gets from
up to 36 a second to 4, and the median writer recovered after 18 s instead of 24.

120 processes with 96 MiB heaps and only the C1 compiler ran on 27 cores of one AMD EPYC host. From cold, they got 1,200 legitimate
`inbound` messages/s, and after 15 s also 4,800 of spam for 45 s. Five were slow, no two in one copyset. The runs alternated:

| During the spam | 1f766f5 | 5cb037a |
|---|---|---|
| Goodput/s | 5,132; 4,288; 5,709 | 5,622; 5,559; 5,716 |
| Oldest delivery, s | 20.5; 11.1; 4.1 | 7.0; 7.4; 3.6 |
| Delivery p99, s | 4.9; 5.9; 1.9 | 3.2; 3.6; 1.6 |
| The same before the spam, of about 70 samples | 3.5; 3.9; 2.5 | 6.4; 3.4; 3.2 |
| Legitimate attempts accepted | 99%; 86%; 96% | 94%; 93%; 97% |
| Retried batches in the whole run, thousands | 41; 49; 2.7 | 7.6; 9.0; 1.5 |
| Duplicates, thousands | 156; 195; 8 | 29; 38; 4 |
| Remote reads per message | 0.22; 0.42; 0.06 | 0.12; 0.14; 0.06 |
| Seconds that the virtual CPUs waited for the host | 28; 108; 2 | 4; 32; 0 |

The load was near the capacity, and the last pair hardly saturated. The old code also met more contention on the host, which
overstates the gain. With 40 processes on 7 slower cores, the old code delivered 439/s with an oldest delivery of 51 s. The first
fix (e41a79b) delivered 874 and 790/s with 23 and 29 s, but on another, faster machine, and the second of those runs still had a
probe over 30 s.

The first fix had a defect that `CongestionTest` found. A relay's timeout followed only the median peer, so a writer whose relays
were all distant timed out for ever.

### What remains

The oldest deliveries wait for a copyset with two slow members, until its third member leads. In the cold simulation those two run
at 3% of a warm node's speed. At 300 nodes they get more frames than they can handle, up to 70 a second of them retried operations,
and their event loops fall 1,500 tasks behind. The simulated loop is first in, first out, and charges for every frame, so it is
harsher than one that reads a socket's backlog at once. Sending nothing to a member for 40 ms per node after a timeout
lowered the oldest delivery at 100 nodes only from 28.6 s to 27.6, and was not kept.

The simulated bad day of 1,000 nodes had an oldest delivery of 14 s, and now has 34. The runner changed: requests that arrive during
a pause now wait for the node, so a slow one fills its first window of 256 and drains about 8 a second. At 200 nodes the old and new
code agree, with 20 and 18 s after 20 s.

Admission has a floor: the smallest window is 8 requests, and lingering deliveries leave it. On 0.15 of a core per node that is
probably more than the node can deliver promptly. A bad day on 40 such nodes kept its goodput, but the oldest delivery stayed near
20 s, on healthy copysets too. A fifth of their CPU went to garbage collection.

## The spool

Late in the storm, remote reads rose from 0.4 to 1.2 per message while goodput fell from 55,000 to 41,000/s.

| Option | Verdict |
|---|---|
| Group the reads of the whole backlog by node | Not built. Ten bodies per request need 3,000 bodies in memory at 300 nodes, and more as the cluster grows |
| Always push, and write what exceeds the leader's memory to unsynced files | Built. No request, for one more write and read of each small body while the index is behind |

A range that another member indexes takes its records along, whatever its age. Bodies above 32 KiB, those of retried batches and
those of a partition whose leader has changed are still read remotely. On the 40 processes above, whose index fell 33 to 49 s
behind, remote reads per message went from 1.7 to 0.27 and 0.39, and socket writes from 23 to 9 and 10. The fix of the collapse is
part of that.

The spool was first enabled from 6 nodes, without measuring its cost there. On 16 nodes, goodput with a deferred index then fell by
10% to 25% in a range of commits that includes it. Since f437882 only clusters with relays use it. They too pay for the push while
the index is deferred; that cost alone was not measured.

## One path for every size

The code had four regimes, with changes at 6, 12 and 40 nodes, so small benchmarks ran other code than a large cluster. Now every
cluster has a grid, [rounds](linger.md) and pushed records, and a grid with one row is direct delivery.

A square grid at every size would save few requests in a small cluster, and would send each pushed record twice. The grid gains a
row per 25 nodes instead. That number comes from an estimate, 0.25 ms per request against 20 µs per relayed record, not from a comparison.
A response names the partition's leader, so a moved leadership costs an extra hop only once.

| Simulated, per request at 500/s per node | 10 nodes | 40 | 300 |
|---|---|---|---|
| Socket writes before | 2.74 | 2.35 | 2.42 |
| Socket writes now | 0.36 | 0.43 | 0.52 |
| Fsyncs before | 1.71 | 1.67 | 1.67 |
| Fsyncs now | 0.10 | 0.11 | 0.11 |

Most of that is the append interval. In a profile of one of 40 machines at their peak, the delivery package took 1.4% of the CPU, pushed records
0.8%, body reads 3.6% and all sends to other nodes 2.1%.

The peak still falls. Forty machines reached 345 messages/s per core as one cluster, and 406 to 471 as four clusters of 10: 79% of
their mean. At equal load the cost differs less, by about 5% at 173 messages/s, interpolated between a tenth and half of peak.
A later build (b05992b) reached 380 against 418 to 522, or 80%. At that peak one of the 40 machines refused half of its mail while
most refused none, so the slowest machine seems to set the limit. That phase also lost 2% of its IMAP sessions, for an unknown reason.

### The spool, measured and deleted

Forty machines got `inbound` mail with 10% spam: 32,000/s for 70 s, then 4,000/s for 80 s. One run each, the spool first. Its limit was 16 KiB per record.

| | With the spool | Pushes stop at a backlog of 15 s |
|---|---|---|
| Goodput under overload | 16,800/s | 19,200/s |
| Index backlog after it | 1,570,000 | 1,670,000 |
| Index backlog 80 s later | 97,000 | 90,000 |

The spool spent the CPU of an overload, and did not shorten the drain. The guess had been that it pays from about 40 nodes. b05992b
deletes it, although that commit's subject names only a fixture. At 300 machines a read shares its request even less often; that was not measured.

## What still grows with the cluster

These are calculations for 300 half-core nodes against 10, at 1,400 µs per message. None was measured on real nodes.

| Cost | Cause | Share of the CPU |
|---|---|---|
| Body reads of a deferred index | [Few share a request](replica-selection.md#reads-in-a-large-cluster) | 6% before, about 3% now |
| Deduplication | A batch has 1.07 deliveries, so each delivery rewrites a stream's applied sequences on three replicas | About 4%. One entry per partition could halve that, with a new format |
| Relay requests and progress reports | 33 peers per round instead of 9 | About 2% |
| Pushed records | Two hops | About 1% |

The hottest mailbox gets 0.66% of all deliveries and readers, so its partition has nine times the mean load. Its three members apply
two thirds more entries than other nodes, and its leader answers three times the queries. Only its indexing can leave the copyset.

Deliveries and queries used to keep separate tables of leaders. Each of 300 nodes queries a given partition about once in 80 s, so its
first query after a transfer went to the former leader, which is often slow. Delivery responses now update the one table, by term.

A profile of `bin/simulate --scale 300` was compared with 25 runs at 12 nodes. It did not finish in 15 minutes with a heap of 5 GiB, so it
shows only where to look: `Rpc`, `PeerDirectory`, `DeliveryRouter`, `HopChannel` and `PartitionQueue` had 2.7 to 4.7 times the samples,
against 1.5 for the whole run, and none had more than 4% of them.

## Moving leaders among 1,000 nodes

1,000 quarter-core nodes of c5814c27 made 600 writes to peers a second at any load, against 330 among 40. Each submitted 61 Raft operations with deliveries a second, and only 31 requests to relays and leaders, where 46 were expected.
So relays sent most batches as operations of their own. The cause was a set of failed substitutes that nothing emptied, filled while 40% of the cold nodes counted as slow. With several rows, that set no longer affects the hop to the leader.

The same run moved 50 leaderships a second, so each partition's once in 80 s, while a writer used a partition once in 50 s. A writer's hint then selects a wrong column about twice as often as the preferred leader does.
Each move also cost every row a failed batch, a lookup, an operation outside the leader's queue, and the writer's next round.

100 simulated saturated nodes, of which five at a time have 250 ms of delay for 3 s. Per node and second, for 12 s after 36 s:

| Cumulative | Operations | Retries of writers | Socket writes | Delivery: median; p99; maximum, s |
|---|---|---|---|---|
| [Hops that follow long rounds](linger.md#hops-that-follow-long-rounds) | 6.1 | 2.0 | 131 | 2.5; 4.5; 6.6 |
| Substitutes are restored | 5.9 | 2.1 | 131 | 2.5; 4.5; 7.3 |
| The column of the preferred leader, and a relay that follows a later term at once | 5.4 | 1.6 | 126 | 2.4; 4.5; 7.3 |
| A batch that misses a hop's flush by under 300 ms takes its next regular one | **5.1** | 0.9 | **122** | 2.4; 3.9; 6.4 |
| For comparison: the third row, with hops that flush twice per round | 6.3 | 0.7 | 127 | 2.1; 3.4; 4.7 |

This short simulation does not accumulate substitutes, so the second row says nothing about that fix; `RelayTest` shows it. Long rounds at the hops cost 0.3 to 0.5 s of latency here.

Four more costs grew with the cluster. Their shares are from the profile of those nodes' overload; the changes were not timed.

| Cost | Share | Change |
|---|---|---|
| Gossip and balances of 30 to 80 limited partitions | 2.0% | Primitive maps, no sort below 64, and one message per limit and round |
| The median latency of all peers, for each request | 1.1% | Once per flush |
| 40 slow nodes in every heartbeat, as a protobuf map | 1.0% | A packed list, merged without allocation |
| Reading all 1,333 copysets for a gauge or a node's partners | 0.4% | Remembered per map |

Merging the partners' refused senders (1.7%) is unchanged.

## The schedule of rounds

| Round | Length | Relays and leaders flush |
|---|---|---|
| Normal | 400 ms with up to 5 nodes, and otherwise 600 ms | An eighth of a round after the previous hop, and again half a round later |
| Long: from 6 nodes, while a saturated writer has under 512 deliveries per round | 1.2 s; `disabled_mechanisms=long_rounds` prevents it | With several rows, once, 250 ms after the previous hop. All nodes follow the majority of the writers (`delivery_long_rounds`); repeated batches do not, nor those that just miss a flush |

- A leader commits the deliveries of all writers in one Raft operation per partition.
- A relay follows a moved leader. Otherwise only the writer repeats a delivery, in its next round. It avoids a relay that is slow, or overdue by 0.5 s. The timeout
  grows to 8 s with the lateness of responses, so that a saturated cluster does not repeat its work.
- A body's [summary](../docs/search.md#indexing) travels with its delivery. Without one, a stored body of up to 32 KiB does, if the leader has no copy and the index is under 15 s behind.

# Multi-core nodes

## Problem

One event loop owned a node's log, Raft groups, mailbox state and transport. The target is 90% of a one-core node's peak
per core at eight cores, with no thread that would saturate below 32 cores. [Executing entries on other threads](#what-was-built)
nearly halved the loop's share, but both parts are still missed.

## Measurements before the change

`bench peak --hosts a,b,c --pin --cgroup DIR --node-cores C --duration 20s`, with `inbound` and readers, on the same three 8-core
virtual machines. Each column is one run, after a warm-up of 40 or 60 s. The heap is 1 GiB for one core and otherwise 4 GiB.

| Cores per node | 1 | 4 | 6 |
|---|---|---|---|
| Peak per core, messages/s | 678 | 557 | 406 |
| Against one core | | 82% | 60% |
| CPU utilization | 98% | 74% | 60% |
| CPU µs per message, with postponed writes | 1,695 | 1,668 | 1,721 |
| JIT compiler's share of the CPU | 10% | 6% | 6% |
| Refused share of the offered mail | 0 | 13% | 16% |
| Acknowledgment p99, ms | 180 | 254 | 717 |
| Cores that the event loop uses | 0.49, with SMTP | 0.58 | 0.63 |

A message costs the same at every size. Larger nodes lose because they refuse mail while cores are idle. At six cores,
timers on the loop were 11-14 ms late on the two nodes that refused most, and 4 ms on the third.

The six-core figure may be too low: the generator had two cores, and its lag had a p99 of 88 ms. Eight cores would have left it none.
The one-core run had more compilation, but 5% smaller messages because it refused no spam.

## Threads

Mean shares of three 14 s profiles, one per four-core node. The last column is the inverse of a single thread's share.

| Threads | Count | Share of the CPU | Saturates at this many busy cores |
|---|---|---|---|
| Event loop | 1 | 19.7% | 5 |
| `log-write` | 1 | 4.2% | 24, or fewer, because it also waits for fsync |
| `index-commit` | 1 | 4.1% | 24 |
| RocksDB compaction | 1 | 2.1% (3.0% at six cores) | 33 to 48, with a nearly empty store |
| `raft-wal` | 1 | 1.3% | 79 |
| SMTP and IMAP sockets, TLS | Half of the cores | 24.1% | |
| Workers: compression, scoring, inversion | Two per core | 23.3% | |

| Part of the event loop | Share of the CPU | µs per message | Can be divided by |
|---|---|---|---|
| Mailbox commands | 3.2% | 43 | Partition |
| Writes to the state store and its cache | 2.6% | 35 | Partition |
| Applying deliveries | 1.8% | 24 | Partition |
| Mailbox queries | 1.4% | 18 | Partition |
| Raft protocol and its log | 1.7% | 22 | Partition |
| Sockets and frames between nodes | 3.0% | 40 | Connection |
| Message log: appends and reads | 2.0% | 26 | Stream |
| Admission, queues, delivery routing, RPC and task hand-offs | 4.0% | 54 | Stream |

## Small changes that were considered

| Change | Upper bound from the profile | Why it was not made |
|---|---|---|
| Write the store's cache back on another thread | Under an eighth of the loop | A read must then also search the batch in flight |
| Run queries on snapshots, outside the loop | 7% of the loop | Opening a snapshot copies the dirty entries under the store's lock |
| Move all RocksDB calls off the loop | 24% of the loop | State machines read synchronously |
| More threads in a pool | Nothing | No pool is near saturation |

Together they would move the loop's saturation from five to about seven cores. That estimate missed that a state machine can read
synchronously on another thread.

## Design for sharding the loop

This design is not built.

Nodes refuse mail once the loop is about 60% busy, so a node needs one loop, or *shard*, per three cores: 11 for 32 cores.
With one shard, everything stays on one thread and a small node pays nothing.

| Owner | State |
|---|---|
| Node loop | Membership, heartbeats, peer health, the map group, takeover decisions and the admission cutoff. It publishes the map, health and cutoff as immutable snapshots |
| Shard of a partition | Its `Replica`, state machine, outboxes, watchers and deferred ranges. Each shard has its own `RaftContext` and `WriteBackStore`, over the one RocksDB |
| Shard of a stream | Its `DurableSource`, admission window, `StreamWriter`, `DistributedQueue`, `Resequencer` and `DeliveryRouter`. On a holder, that stream's `LogReplica` state |

Each step can be released and measured by itself:

1. **Partitions.** A node assigns its partitions to shards at each start, so no format changes. The WAL stays one file
   with one fsync for all groups; shards hand it encoded buffers. A WAL segment is deleted only after every shard has written
   its cache back and RocksDB has flushed. An operation's batch includes its applied index, so a crash still leaves a prefix per
   partition. This takes 54% of the work from the node loop, which then saturates at 11 cores.
2. **Streams.** Each shard writes its own stream, and a client connection stays on one shard, which keeps its order. Partitions
   already deduplicate per stream. Holders now regard any epoch but a writer's `currentEpoch` as ended, so the heartbeat
   must list all open epochs: a new wire version. Each shard gets its own segment files and `log-write` thread. Shards merge
   their deliveries once per round, so the number of requests between nodes stays the same.
3. **Transport.** Each shard opens its own connection for large frames to each partner. The node loop keeps the small frames,
   and forwards them by group or stream without decoding the payload.
4. **Other single threads.** One `index-commit` thread per shard, and RocksDB background jobs in proportion to the cores.

Shards communicate only through `EventLoop.execute`, in batches. `NodeEnvironment` supplies the list of loops. The simulation runs
them all on its one thread, in an order drawn from the seed, with one random source per shard. It also draws the shard count at
each start, and asserts that only the owner touches an object. `LoadMonitor` reports the largest delay of any shard.

| Risk | Response |
|---|---|
| A node has about 12 replicas, and Zipf recipients load them unequally | Assign by measured load. `planned_node_count` gives a new cluster more partitions |
| More streams mean smaller batches and more fsyncs | Fill one shard before using the next for new connections |
| A takeover and a checkpoint exist per stream | Measure the heartbeat's size and the failover time with 11 shards |

The alternative needs no code: one node per three or four cores, all in their machine's failure domain. It multiplies the JIT
compiler's work and the number of nodes, and [the peak per core falls with that number](../docs/scale.md#limits).

## Why nodes refused at 60%

The figures below are from three 8-core virtual machines with one node each, or from one 32-core virtual machine with three
nodes on one disk. Thread times are from `/proc/PID/task/*/schedstat`. Each figure is from one run.

At six cores, the loop ran for 59-69% of the time and waited for a CPU for another 14-28%, so it was hardly ever idle. It
did not block. State machines and their store writes were 48% of its profile.

## Options

| Option | Decision |
|---|---|
| Shards of partitions | They move 54% of the loop, but every reader of a replica's state, the WAL and peer health would cross threads |
| Execution on other threads, storing on the loop | Chosen. It moves nearly as much, and only the loop changes state |
| Several nodes per machine | Five one-core nodes per machine reached 667 messages/s per core, and one five-core node 749-758. Sharing a process would save most of the compiler's 8%, but each node would keep its own id, directory and takeovers |

## What was built

| Change | Effect |
|---|---|
| `ApplyQueue` computes an entry's writes on a pool, and `WriteBackStore` writes back on its own thread | The loop's share of the CPU fell from 17.7% (six cores) to 10.4% (five) |
| Threads for peers' sockets | At five cores and without TLS: 9.2% instead of 10.4%, and 686 instead of 690 messages/s per core. They therefore start at eight cores |
| One front-end loop per core, instead of per two | Both loops of a five-core node were runnable 85% of the time. Not measured by itself |
| RocksDB's base level is at most 96 MiB instead of 256 | Compactions took 1.5-1.9% of the CPU instead of 1.9-2.4%, early in a run. Before, they reached 8% after two minutes of overload |
| Compaction threads, block cache shards and malloc arenas follow the cores | Not measured. Waits for malloc's locks took 0.2-0.4% of the CPU at five cores |

Executing an entry changes nothing, so the loop can discard the result and apply the entry itself. It does that for terms,
members and a stop. Recovery, state transfer and membership changes therefore see the applied state that they saw before.
Stages opt in, because the release promised them one thread.

The first version had a defect that 2,400 simulated seeds, `bench faults` and `kill-all` all missed. When a write stall failed
one entry, the queue executed the next, found a gap in the indexes and stopped the node. It needs a stall that fills the write-back
cache within one tick. A real two-core node met it, and `RaftFaultTest` now reproduces it.

## Results

`bench peak --pin --node-cores C` with `inbound` and readers, 1 GiB of heap per core, 30-60 s of warm-up and 20-36 s of measurement.
Each row is one host or set of hosts. Cells are messages/s per core, with the CPU utilization.

| Hosts | One core | Larger nodes | Against one core |
|---|---|---|---|
| Three machines, first pair | 844 (98%) | Five cores: 758 (76%) | 90% |
| Three machines, second pair | 945 (97%) | Five cores: 749 (77%) | 79% |
| 32 cores, A | 837 (98%) | Six cores: 729 (77%) | 87% |
| 32 cores, A | The same run | Seven cores: 596 (68%) | 71% |
| 32 cores, B | 1,096 (99%) | Eight cores: 745 (78%), invalid | 68% |
| 32 cores, C, an earlier commit | | Eight cores: 525 (63%) without the first two changes; 733 (76%) with them, invalid | |

- The generator needs half a core per core of the nodes. It lagged in both eight-core runs with the changes, so eight cores have no valid figure.
- The compiler took 5-10% of a one-core node and 1-5% of a larger one, which favours the larger. One-core nodes left their hosts mostly idle, which favours them.
- In the slow phases at six and seven cores, the log completed 50-90 commits a second instead of 130 or more. The shared disk is the suspect; its rate was not measured.
- The run without the changes came first, and its `log-write` thread used four times the CPU, probably for the virtual machine's first touch of memory. That overstates the gain.

## What did not help

Five-core nodes are still a fifth idle at their peak. Thread states sampled every 2 ms, with two front-end loops, showed 0.1-0.3 cores idle for lack of work, and 0.4-0.8
idle while a runnable thread waited on another CPU. Pinning the generator beside the node may contribute.

| Scheduling, switched every 2 s within one overload | Accepted messages/s per node |
|---|---|
| Default | 4,819 |
| `SCHED_BATCH` for pools and front ends | 4,820 |
| Nice -10 for the loop and both logs' threads | 4,928 |
| Both | 4,898 |

The differences are within the noise, and a negative nice value needs a privilege.

At 55 commits a second, the log's limit of 2 MiB per commit looked like the bottleneck. With 10 MiB, seven cores reached 613
messages/s per core against 611: commits only became fewer. The limit stays.

## Single threads that remain

Shares of the CPU in three profiles of five-core nodes.

| Thread | Share | Saturates at this many busy cores |
|---|---|---|
| Event loop | 10.6-11.4%; 8% at eight cores, by thread times | 9 to 13 |
| `log-write` | 4.1-5.4% | About 20, or fewer with a slow fsync |
| `index-commit` | 3.5-6.4% | 16 to 29 |
| `smtp-accept` | 1.9-2.5% | 40 |

No part of the loop is large any more: peers' sockets take about a fifth, storing writes a tenth, and appends, routing, Raft, body reads
and thread wake-ups the rest. Reaching 3% needs shards of both streams and partitions.

## After cycles and summaries

`bench peak --nodes 3 --pin --warm-up 45s --duration 15s`, ended after its figure and therefore without a verdict, on a 32-core EPYC virtual machine. **The data was on tmpfs**, so the
figures are only for comparison. The build has [the changes to the front end](front-end-cost.md). Large nodes had 4 GiB of heap, and one-core nodes 1 GiB.

| Three clusters of each build, side by side | b4d3e84c | This build |
|---|---|---|
| One-core nodes: messages/s per core | 915; 954; 1,013 | 893; 1,032; 1,041 |
| CPU utilization | 99% | 91-95% |
| The compilers' share of it | 6-7% | 13-15% |
| Refused per accepted message | 0.001-0.003 | 0.06-0.11 |

**The peak of one-core nodes is 1.03 times the release's, against a required 1.6.** Without the compilers a message takes about 810 µs instead of 960. Two things hide that gain. The new build has more code, and
two minutes after its start it still compiles. It also refuses mail with CPU idle: cycles shorten only below a utilization of 96%, and end at 88%, so a node settles between them. On 300 nodes, after a longer warm-up, the ratio was 1.21.

Each six-core cluster ran beside a one-core cluster of the same build, once:

| Six-core nodes | Per core; one-core nodes | Ratio | Utilization | p99 of acknowledgments; of IMAP; of the generator's lag, ms |
|---|---|---|---|---|
| **As built** | 846; 1,162 | **73%** | 81% | 499; 95; 64 |
| With 2.4 times the admission target. The host took 9% | 706; 894 | 79% | 80% | 675; 126; 614 |
| The same, and cycles of 3 ms in the front ends | 1,001; 1,125 | 89% | 87% | 1,196; 282; 37 |
| Eight cores, with 2.5 times the target | 758 | | 75% | 317; 536; 7,667 |

**The required 95% is missed, and eight cores still have no valid figure**: the remaining eight CPUs could not generate 18,000 messages/s in time. That needs separate machines.

Neither variant was kept. The third row breaks the limit of 1 s for acknowledgments. It also ran last, when the machine's memory had been touched, and `log-write` took 0.22 cores instead of 0.55, so its gain may be that.
An earlier attempt to switch these variants within one run is void, because the host took 60% of the time.

| Threads of a six-core node, as built | Cores running | Waiting for a CPU |
|---|---|---|
| Six front ends | 1.42 | 1.66 |
| Workers | 0.67 | 1.54 |
| Event loop | 0.63 | 0.17 |
| `log-write` | 0.56 | 0.23 |
| Partitions; IMAP sessions | 0.37; 0.28 | 0.47; 0.76 |

The guess was that TLS, SMTP and compression still run on the event loop. They do not. Two single threads, the loop and `log-write`, are runnable 80% of the time, and a request passes each several times.
Threads wait for over four cores while one is idle, so work arrives in bursts: every append releases hundreds of connections at once, on all nodes together. The front ends take 280 µs per message with or without cycles,
whereas a one-core node's whole loop takes 370. A profile of six-core nodes at a lower rate showed no contended lock, 3.6 wake-ups of a front end per message, and no part above a fifth of their time. The next design to try is several streams per node with staggered appends, as in [the shards above](#design-for-sharding-the-loop).

## A longer admission target

Two suspects remained: a saturated single thread, and an admission window that closes too early. The same kind of machine was used, with its memory filled and freed first, and the data on tmpfs.
**No single thread is saturated at six cores. A longer target gains 5-9% on one core, but fails control tests and was not kept.**

### What closes the window

A temporary build changed one setting every 8 s (six cores) or 14 s (one core) during `bench peak`, and recorded the controller's inputs.

- Latency closes it. With the usual settings, six-core nodes had 98-121 ms against a target of 106-124 ms. The pressure of loop delay was 0.24-0.34, and no other limit exceeded 0.33.
- Storing a request takes three quarters of that latency. The wait for the log's next commit was 1-5 ms, and that for the stages 3-6 ms. Pauses of the JVM took 1-2% of the time.
- Requests whose body is incomplete hold 29-40% of a six-core node's window.
- `log-write` ran for 0.15 cores and waited for 0.39 in the later run below. Its earlier 0.56 was therefore mostly the first touch of the machine's memory.

The host took 8-28% of the six-core nodes' time in that run, so its rates rank nothing. Four times the commit size, appends every 10 ms, no `SCHED_BATCH`, one CPU per front end and a CPU reserved for the loop
showed no gain above that noise. The parallel collector and three front ends were not measured: their run failed at its start, on conflicting JVM options.

The one-core cluster's last windows, in order, after four minutes of load and with no time taken by the host:

| Setting | Goodput per core | Refused | CPU utilization | Acknowledgment p99 of the worst second, ms |
|---|---|---|---|---|
| As built | 1,411 | 7% | 91% | 358 |
| 50 ms more | 1,704 | 0 | 96% | 426 |
| 100 ms more, and half the pressure of loop delay | 1,841 | 0 | 98% | 412 |
| As built | 1,433 | 27% | 86% | 561 |
| 100 ms more | 1,915 | 0 | 95% | 311 |
| No cycles | 1,574 | 9% | 99% | 237 |
| As built | 1,438 | 4% | 96% | 395 |

I took this for a gain of 20-30%, which was wrong. A window inherits its predecessor's offered rate, refusals change the mix, and goodput is not charged for a growing index backlog.

### Whole runs

`bench peak --nodes 3 --pin --heap-mib 1024 --warm-up 60s --duration 20s`, ended after its figure. Six clusters ran side by side, once. The target is now 100 ms, and rises to 150 ms with the cutoff.

| One-core nodes | Messages/s per core | Against b4d3e84c | Utilization | Compilers' share | Refused per delivered | p99 of acknowledgments; of IMAP, ms |
|---|---|---|---|---|---|---|
| b4d3e84c, two clusters | 805; 821 | | 99% | 6% | 0-0.01 | 149-208; 218-276 |
| **As built**, two clusters | 871; 884 | **1.08** | 90-91% | 7-11% | 0.09-0.10 | 303-419; 163-191 |
| Always 150 ms | 919 | 1.13 | 92% | 9% | 0.11 | 481; 227 |
| 200 ms, falling to 150 with the cutoff | 959 | 1.18 | 94% | 9% | 0.07 | 614; 264 |

Both variants keep the target at which good senders are refused. Both fail tests that pass without them:

| Test | Limit | Always 150 ms | From 200 ms |
|---|---|---|---|
| `ColdNodeTest`: delivery p99 after a restart in a surge | 30 s | 34.5 s | 34.6 s |
| `ClosedLoopTest`: a step of a square wave | Settles in a second | 95% of the bound | 63% of the bound |
| `ClosedLoopTest`: ordinary mail in a flood | 99% | 98.0% | Passes |

With the second variant and 45 s of warm-up, six-core nodes reached 1,012 messages/s per core at 88% utilization, beside one-core nodes with 1,369 at 95%. That is **74%**, with an acknowledgment p99 of 1,351 ms.
The generator used 8.4 of its 9 CPUs, and its lag had a p99 of 34 ms.

### What stands in the way

Admission cannot close either gap. At 100% utilization, one-core nodes as built would reach 1.19 times the release, and six-core nodes with the longer target 84% of one-core nodes.
Without the compilers, a message takes about 840 µs on six cores and 630 on one. The front ends take 300 of the 840, and the event loop 110, with 0.66 cores running and 0.18 waiting.

Part of that difference may be the machine's. One-core nodes of one variant reached 959 per core beside five other clusters, and 1,369 beside the six-core cluster, probably because virtual CPUs share cores and caches.
The next measurement should compare three six-core nodes with eighteen one-core nodes on the same CPUs, with the generator on another machine.

## The allowance for idle CPU time on six cores

[`idle_cpu_allowance`](idle-cpu.md) adds up to 100 ms to the admission target while a node refuses mail with CPU idle. Six-core nodes always have idle time, and a similar extension gave them an acknowledgment p99 of 1,351 ms.
**With the allowance they stay within the limit of 1 s, at 704-839 ms, but gain nothing measurable. They reach 63% of one-core nodes per core, against a required 95%.**

`bench peak --nodes 3 --pin --node-cores C --warm-up 120s --duration 30s --check-one-in 997`, ended after its figure and therefore without a verdict. "Off" adds `--set disabled_mechanisms=idle_cpu_allowance`.
Six-core nodes had 4 GiB of heap, and one-core nodes 1 GiB. Each letter is a new 32-core EPYC virtual machine, whose memory was filled and freed first. **The data was on tmpfs**, so the rates are only for comparison.
The build still had the extension for a heavy overload, in all runs. Idle time and steal are those of the nodes' CPUs in `/proc/stat`.

| Machine, in run order | Cores | Allowance | Messages/s per core | Idle | Steal | Refused per delivered | Acknowledgment p50; p99, ms | IMAP p99, ms | Generator: CPUs; p99 of its lag, ms |
|---|---|---|---|---|---|---|---|---|---|
| A | 6 | On | 1,019 | 10.5% | 4.3% | 0.06 | 143; 839 | 168 | 9.5 of 14; 17 |
| A | 6 | Off | 1,057 | 12.5% | 0.1% | 0.10 | 65; 362 | 98 | 9.5 of 14; 6 |
| B | 6 | Off | 728 | 14.7% | 21% | 0.07 | 95; 497 | 139 | 7.0 of 9; 92 |
| B, started with the row above | 1 | Off | 857 | 7.5% | 12% | 0.03 | 79; 262 | 179 | 1.4 of 2; 50 |
| B | 6 | On | 752 | 11.9% | 22% | 0.12 | 199; 704 | 292 | 7.2 of 9; 380 |
| B, started with the row above | 1 | On | 1,111 | 6.9% | 1.8% | 0.13 | 100; 458 | 211 | 1.6 of 2; 41 |
| C | 6 | On | **1,047** | 10.3% | 0.2% | 0.08 | 145; 819 | 169 | 8.2 of 9; 65 |
| C, started with the row above | 1 | On | **1,672** | 4.3% | 0 | 0.11 | 142; 618 | 236 | 1.6 of 2; 23 |

- On against off is 0.96 on A, where only the first run had steal, and 1.03 on B. The allowance removes 2-3 points of idle time, and doubles the median acknowledgment.
- The margin to the limit is small. Single seconds had a p99 of 1,036-1,171 ms in all three six-core runs with the allowance, and at most 872 ms without it.
- On A and C, `admission_target_delay_seconds` had a mean of 290-296 ms and a maximum of 656-760 with the allowance. Without it, A had 125 and 201. That difference exceeds the allowance's 100 ms. The target also grows with
  the time to store a request and with waits for blocking stages, which a longer queue may lengthen. That was not traced.
- B's ratios, 85% without and 68% with the allowance, are void: the host took more from the six-core nodes than from the others.
- **C's ratio favours the one-core nodes.** `bench peak` waits for the compilers, so their measurement began 90 s later, when the six-core cluster had stopped. While both ran, they delivered about 1,340 messages/s per core
  against 1,035, which gives 77%, but they were still compiling and their rate was rising. Their peak is also 9% above their goodput, because a shrinking index backlog is credited.

Dividing the allowance by the node's whole cores leaves small nodes as they are, and takes a few lines in `IdleCpuAllowance`. It was not measured and is not built in, since the limit holds.
On six-core nodes, `disabled_mechanisms=idle_cpu_allowance` gave the shorter waits at the same peak.

Eight cores were not run. The generator needs 0.44-0.52 CPUs per 1,000 messages/s, so about 25,000 a second need 11-13 CPUs, and three such nodes leave 8. That figure still needs separate machines.

### What stands in the way of 95%

The cost of a message does, more than idle time. Without any idle time, C's six-core nodes would reach 71%. Without the compilers, a message takes 820 µs on six cores and 545 on one.

| Threads of a node on C | Six cores: running; waiting for a CPU | µs per message | One core: µs per message |
|---|---|---|---|
| Front ends | 1.77; 2.19 | 282 | On the event loop |
| Event loop | 0.64; 0.21 | 102 | 330 |
| Partitions | 0.41; 0.63 | 65 | On the event loop |
| Workers | 0.74; 2.68 | 118 | 52 |

The first three rows take 450 µs on separate threads and 330 on one. Workers take twice as long, but no profile shows whether they do the same work at both sizes, and no hardware counters were read.
Comparing three six-core nodes with eighteen one-core nodes on the same CPUs would separate the machine's part from the design's, and has not been done.

# Running a saturated node in cycles

## Problem

On 300 half-core nodes, only 23% of the bad day's CPU worked on the bytes of messages. Wake-ups, interrupts and the event loop took 218 µs per message,
client sockets 264, and traffic between nodes 188. The loop woke for every packet and for every task of another thread, so most of its writes and fsyncs had few items.

The goals were 1.6 times the peak and twice the bad day's goodput. **Cycles gain 12% or more at the peak of one-core nodes, and nothing measurable in an overload or on
four cores.** [What stands in the way](#what-stands-in-the-way) has the reason.

## Design

`CyclingIoLoop` starts at most one iteration per interval, and sleeps outside `epoll_wait` in between. An iteration already polled, ran all tasks and
wrote once per peer, and both logs already committed whatever was queued. So no stage changed: a longer iteration makes every batch larger. Blocking
calls stay on their threads, so a slow disk does not stall the loop. `CyclePolicy` holds the rule for production and the simulation.

| Rule | Reason |
|---|---|
| The interval runs from start to start, and is not aligned between nodes | A loop that is late anyway does not sleep. With aligned cycles, every frame would wait for a whole interval instead of half |
| It grows to 10 ms between 60% and 75% of utilization without deferred work | Below that, the index can yield instead |
| It also needs 88% to 96% with deferred work | [The first version](#the-first-signal-was-wrong) lacked this |
| A queue that only completions refill suspends the cycles while it is backlogged | A stage gave its workers 8 ms of work per cycle. A simulated node whose stage took all its CPU admitted 81% at 90% of its capacity. The log would stop at 2 MiB per cycle |
| A timer's lateness starts at the planned end of the sleep | Admission would otherwise take the interval for load |
| A node subtracts its interval from its disk and network delays | By reading: a lone cycling node would report itself as slow |
| The accept thread polls every 20 ms while the node cycles | Each connection cost a wake-up and a failing `accept4` |

No linger or thread became redundant. Appends (40 ms) and delivery rounds (400-600 ms) are longer than a cycle, and they matter most below saturation.
The accept thread stays because a starved node must answer.

## Each change by itself

Three one-core nodes near their peak, with readers. A temporary build switched variants at random every 2.5-3 s. CPU is that of all threads but the compilers, garbage
collection, compactions and the index. Windows scatter by about 10%, mostly with the mean message size, so the counts are more reliable than the times.

| Per message | CPU, µs | Thread switches | Writes to peers | fsyncs | Accept thread, µs |
|---|---|---|---|---|---|
| First run, five windows each: no cycles | 561 | 7.4 | 1.42 | 0.39 | 12 |
| 4 ms | 534 | 4.1 | 0.35 | 0.20 | 13 |
| 10 ms | 503 | 3.7 | 0.19 | 0.14 | 14 |
| Second run, four windows each, [loop at nice -12](imap-latency.md): no cycles | 690 | 8.2 | 1.61 | 0.40 | 12 |
| 10 ms | 622 | 3.4 | 0.24 | 0.16 | 14 |
| 10 ms, and the accept thread polls | 559 | 2.9 | 0.23 | 0.16 | 5 |

Polling explains 9 µs of the last step; those windows also had smaller messages. A direct buffer for the log's group commit removed a copy that took 4 µs per
message in a profile of an overload. It was not timed by itself.

Six nodes on two CPUs in an overload, with the loop still at nice 0, four windows each:

| Per message | CPU, µs | Thread switches | Writes to peers | fsyncs |
|---|---|---|---|---|
| No cycles | 484 | 2.5 | 0.37 | 0.15 |
| 10 ms | 485 | 2.5 | 0.32 | 0.14 |
| 20 ms | 522 | 2.6 | 0.39 | 0.11 |
| 20 ms, and appends every 100 ms | 514 | 2.2 | 0.34 | 0.14 |
| 20 ms, and `SCHED_BATCH` for the other threads | 464 | 1.3 | 0.34 | 0.11 |

Each of the last three rows has a window with little or no accepted mail, for an unknown reason, so they show only that nothing large is there. **A loop that waits for the CPU already
runs in cycles.** That was the main wrong guess: the bad day was expected to gain most.

## Whole runs

Three alternating pairs on a 32-core virtual machine, with three clusters side by side on disjoint CPUs. Both builds are 067d65de, one with an interval of 0 and the heap buffer.
The host's speed varied by 1.4x between runs, so compare within pairs.

    bench peak --nodes 3 --pin --heap-mib 1024 --warm-up 30s --duration 20s
    bench surge --nodes 6 --pin --cgroup DIR --node-cores 0.5 --heap-mib 1024 --peak 2000 --warm-up 90s --duration 45s
    bench peak --nodes 3 --pin --node-cores 4 --heap-mib 4096 --warm-up 40s --duration 25s

| | Without cycles | With |
|---|---|---|
| **One core: peak, messages/s** | 1,919; 2,699; 2,063 | 2,243; 3,018; 2,853 |
| At the peak: acknowledgment p99, ms | 159; 90; 94 | 233; 301; 270 |
| At the peak: IMAP p50, ms | 6; 6; 7 | 78; 83; 84 |
| At the peak: IMAP p99, ms | 72; 64; 60 | 261; 294; 335 |
| At half of peak: IMAP p99, ms | 18; 22; 17 | **61; 92; 80** |
| **Half cores, surge: goodput per second** | 3,800; 3,523; 3,252 | 3,547; 3,557; 3,308 |
| Cores used, of 3 | 2.94; 2.94; 2.95 | 2.77; 2.80; 2.83 |
| IMAP p99, ms | 156; 220; 134 | 255; 251; 274 |
| **Four cores: peak, messages/s** | 9,162; 12,561; 10,309 | 10,132; 10,579; 10,290 |
| CPU utilization | 94%; 99%; 98% | 84%; 80%; 83% |

The one-core runs passed the history check on a sample; the others were ended after their figure. The four-core nodes had their data on tmpfs and refused 2-7% of the mail,
so they show only that cycles leave CPU idle there.

An earlier series compared the first version with its parent, before the loop had nice -12. In its first pair the host took about a third of the time.

| | Without cycles | With |
|---|---|---|
| One core: peak | 1,359; 2,227; 2,330 | 1,515; 3,115; 2,602 |
| Eight quarter-core nodes, surge | 545; 1,370; 1,274 | 396; 1,438; 1,239 |
| Four cores, with cycles in the front ends' loops too | 3,570; 8,417; 10,288 | 4,530; 9,467; 9,022 |

All six one-core pairs gained, by 11-40%. The median pair gained 14%, which agrees with the CPU per message. Cycles in the front ends' and the transport's loops were not kept.

### The first signal was wrong

The first version read only the utilization without deferred work. Half of a higher peak, plus the JIT compiler, reached 60%, and IMAP missed its 50 ms. The same
version kept sleeping while 5% of a half-core node and 17% of a four-core node were idle. Both have one cause: a cycle is worth its latency only while CPU is the limit.
The interval now also falls with idle time. That signal is a mean of samples, because on four cores 10 ms change it by twice the width of its ramp.

The series above were not repeated with this signal. The one-core peaks had a utilization of 98%, where it changes nothing. Single runs with it:

| Nodes | Load | Interval | IMAP p99, ms |
|---|---|---|---|
| Three of one core, with the compilers on other CPUs | 1,630 messages/s, at 54% of the CPU | 0 in every sample | 14 |
| Three cold ones of half a core, whose compilers took 28% at the peak | Peak | 10 ms | 317 |
| The same | Half of peak, at 83% of the CPU | 0 in four of nine samples, otherwise 2-10 ms | **91** |

So a node whose compiler saturates it still cycles at half of peak. That run has no control without cycles. Untried: leaving the compiler out of the first signal.

## Admission

A request waits for about four cycles before it leaves the window. Admission's latency target grows by a number of intervals. Five seeds each, with the first signal:

| Intervals | `UnequalNodesTest` at 90% of capacity | Worst 20 s of ordinary mail in a flood, by seed |
|---|---|---|
| No cycles | 5 pass | 100%; 99.3%; 99.1%; 99.7%; 100% |
| 0 | 2 pass | 100%; 100%; 100%; 98.6%; 99.0% |
| 2 (chosen: half an interval for each wait) | 5 pass | 100%; 100%; 100%; 100%; 94.3% |
| 4 | Passes with its own seed | 89.6%; 100%; 94.6%; 100%; 91.3% |

A longer target lets a flood fill more of the window. The episode of the fifth seed was not traced. With the first signal, the case of [KB34](bug-hedge-to-stopped-node.md) at 40 ms
passed by accident, while one at 80 ms still failed.

## System calls

Per message on one-core nodes near their peak. The costs are from a profile of b4d3e84c, in which a message took 714 µs.

| Kind | b4d3e84c, few readers | With cycles, all readers | Cost before, µs | Decision |
|---|---|---|---|---|
| `epoll_wait` | 2.6 | 0.3 | 13 | Cycles |
| eventfd and other `write` | 0.4 | 0.1 | 1 | Cycles |
| `accept4` | 0.9 | 0.7 | 5 | Polling |
| `futex` | 1.2 | 3.4 | 6 | Grows with readers, whose sessions are threads |
| Socket options and names | 3.7 | 3.9 | 3 | Netty's channel makes them. Only a channel of our own would not |
| `epoll_ctl` | 1.7 | 2.4 | 3 | The same, and IMAP's reads on demand |
| Sends and receives | 8.3 | 8.9 | About 50 | Nearly all are SMTP's and IMAP's round trips |
| `pread` | 1.4 | 3.1 | | Index and readers |
| All | 21.5 | 24.7 | | |

The columns are not comparable in total: the second has about eight times the readers, with TLS. With the same readers, a node at a tenth of peak makes 56 calls.
The bound of 9 is out of reach, and the count misleads: the 5.4 calls for options and `epoll_ctl` cost under 1%.

| Not built | Reason |
|---|---|
| `io_uring` | The cost is in TCP, not in entering the kernel. It [gained nothing](smtp-refusal.md#batched-system-calls) for refusals |
| `O_DIRECT` for the log | The page cache and its write-back take 15 µs of a 31 KB message. Each of 1.3 reads by the index would [cost 27 more](cpu-per-message.md#legitimate-mail) |
| Cheaper refusals | One takes 14 µs: `accept4` 4.4, `send` 1.7, `close` 6.2, and our decision under 2. It allocates nothing |
| Cheaper handshakes | They take 23 µs per message inside BoringSSL. Only [dropping the post-quantum key exchange](smtp-refusal.md#the-handshake-by-itself) is large |
| One buffer for a body that arrives in several reads | Growing and trimming take 11 µs in an overload, and most of that is the one necessary copy |
| A pass over the tasks in the middle of a cycle, for IMAP | On paper it saves what an interval of 7 ms saves, with more wake-ups |
| A separate cycle for SMTP's sockets at any load | It needs a second epoll set, and would limit one connection to about 25 messages a second |

## What stands in the way

On this host the kernel takes 13-15% of a saturated node, and scheduling 2-3%. In an overload a message takes 600 µs without the compiler: zstd 86, scoring 77, mailbox state and Raft
about 105, TLS 38, the log 60, sockets 52 and SMTP 36. No scheduling can double that. The hosts of the 300-node run spent ten times as much on wake-ups, so cycles may gain more there.
`disabled_mechanisms=cycles` measures it.

At a tenth of peak a node uses 18-25% of its core. Waiting in epoll is 4% of that; the same code runs 1.5 to 2 times slower, probably from cold caches. An idle node's loop wakes 56 times a second
and uses 1.2% of a core under the profiler, and scrubbing 0.5%. Neither changed.

## When the loop does not run in cycles

While the CPU is saturated, and deferred work has less than 40% of it, the event loop runs in *cycles* of up to 10 ms: it polls its sockets, runs all tasks,
writes once to each peer, and sleeps. Nothing wakes it, so a batch shares each hand-off to a thread and each fsync. It does not sleep while a stage
or the log has more work than its threads can take (a stage hands over the work of four cycles), or while the node is starved. `event_loop_cycle_seconds` is the interval.

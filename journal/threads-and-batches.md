# Threads, batch intervals and JVM options

Equal runs on different virtual machines differ by up to 2x. Each comparison here therefore ran two clusters of 3 one-core
nodes at the same time on one host, at one fixed rate near their peak. Figures are CPU µs per message in the last 40 s of
150-200 s, without the JIT compiler, from one run each. Equal clusters were not compared, so take 5% as noise.

## Stages on the event loop or on workers

| `inbound`, without the index | µs | Acknowledgment p99 in the last second |
|---|---|---|
| Scoring on a worker | 1,051 | 83 ms |
| Scoring on the event loop (061440b, removed in ce31b58) | 1,045 | 105 ms |

Running to completion was expected to save two thread switches per message. But items reach the stage in the batches of the
message log, so there are few switches to save. Workers stay: they let a hung item be isolated, and they use a second core.

## When to linger

This section and the next describe what [`LingerPolicy`](linger.md) has replaced.

Batches lingered in proportion to the load of the admission window. At the steady peak that window is nearly empty,
because the index yields the CPU to accepted work. Batches stayed at their smallest, and the log's and Raft's writes,
their fsyncs and the sends between nodes took 18% of a saturated CPU. The age of the deferred backlog is the earlier sign
of saturation, so it now counts too (24f81a2). CPU utilization was rejected as the signal: small batches use 80-90% of the
CPU at half of peak.

| Longest intervals, without the index | `inbound` | `corpus` |
|---|---|---|
| 16 ms per append, 30 ms per delivery hop | 1,132 | 440 |
| Twice that | 1,022 | 414 |

At the peak, some nodes had no backlog of their own and kept sending small batches to saturated partners. The signal is
now the larger of a node's own age and its partners' mean (0c06a3f), which saves a fifth of the fsyncs. Tripling the age
saved as many, but made nodes linger at half of peak.

## Polling

Trivial functions of the event loop were expensive in profiles, which suggested cold caches: every packet woke the loop and
displaced the index worker. A saturated loop now sleeps until 3 ms after its last poll. The guess was a gain of 10%. Thread
switches fell by 11-24%, and the loop's CPU time by 7%, 6%, 3% and nothing in four runs; in the last two it also served more
index work. The first version slept through completed tasks too, which left the index worker idle, so tasks wake it.

## JVM options

| Option | With | Without | Decision |
|---|---|---|---|
| Transparent huge pages, `corpus` (for `malloc` too) | 1,065 | 1,107 | |
| The same for the JVM only, `inbound` | 1,377 | 1,453 | On: two runs agree |
| Young generation of 24 MiB, against 200 MiB with immediate tenuring | 1,166 | 1,200 | Default |

An ahead-of-time cache with method profiles, trained by 25 s of load, cut a node's start from 6.4 to 4.9 CPU seconds. In
the next 40 s at 600 messages/s, three nodes used a mean of 3.0 cores instead of 3.2, and refused less. The cache has
84 MB, fits one JDK build only and needs a training run at installation, so it was not adopted.

## Acknowledgment latency at half of peak

The target is a p99 of 15 ms. An acknowledgment needs five thread wake-ups on two one-core nodes, so the scheduler was the
first suspect. Figures are the median of 40 one-second p99 values, in ms, at 2,300 `corpus` messages/s.

| One cluster | p99 | The other | p99 |
|---|---|---|---|
| Default | 18 | 0.5 ms time slices for the event loop and the log's thread; compactions, merges and the compiler at nice 10 | 14 |
| Only nice 10 | 21 | Short slices, and `SCHED_IDLE` for background threads (worst second: 253) | 17 |
| Default, with an allocation profiler | 29 | Tenuring after one collection | 32 |

Short slices gain about 4 ms, cost 3-4% more CPU and need Linux 6.12, so they were not adopted. The larger part is the young
collection, about once a second on each node. It lasts 4-6 ms, or 13-27 ms when it promotes objects. The steps of 10 ms
suggest the virtual machine's first touch of each huge page. `AlwaysPreTouch` was not tried, because it would move that
cost into one long pause whenever the heap grows.

A second attempt [switched options during one run](cpu-per-message.md#measuring-small-changes) of 5 nodes. Same statistic:

| Option | Off | On | CPU busy |
|---|---|---|---|
| `SCHED_IDLE` for the compiler, the index and RocksDB | 31.4 | 18.9 | 84% |
| 0.3 ms slices for the event loop and the log's thread | 24.6 | 23.2 | 84% |
| Never lingering beyond the shortest intervals | 22.6 | 25.1 | 84% |
| 8 ms between Raft fsyncs | 23.1 | 25.0 | 84% |
| After the changes below: 5 ms between appends instead of 2 (saves 10% of the CPU) | 15.2 | 18.2 | 66% |
| 27 ms per delivery hop instead of 15 (saves 4%) | 17.3 | 16.6 | 66% |
| Polling every 0.7 ms (saves 5%) | 15.4 | 18.4 | 66% |
| An append interval of 2-6 ms that follows the append latency, on a contended host | 36 | 34 | 83% |

So CPU weights matter, not wake-up order. Small batches keep a node 65-90% busy at half of peak, and a compilation or an
index commit at nice 0 then took half of its core. The compiler now has nice 4 and index commits nice 10. `SCHED_IDLE` would
starve both under overload.

About 5 MB survived each young collection and died two to four seconds later, which matches the index ranges that await
their commit. They overflowed the survivor space, and a full collection of 190 ms followed every few minutes. With
`SurvivorRatio=4` and `TargetSurvivorRatio=90`, young collections take 4-12 ms at the `inbound` peak and promote about 1 MB/s. Full
collections of 125-165 ms remain, twice per node in a run of 230 s. Holding the ranges outside the heap was not tried.

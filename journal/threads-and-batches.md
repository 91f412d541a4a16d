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

Batches lingered in proportion to the load of the admission window. At the steady peak that window is nearly empty,
because the index yields the CPU to accepted work. Batches stayed at their smallest, and the log's and Raft's writes,
their fsyncs and the sends between nodes took 18% of a saturated CPU. The age of the deferred backlog is the earlier sign
of saturation, so it now counts too (24f81a2). CPU utilization was rejected as the signal: small batches use 80-90% of the
CPU at half of peak.

| Longest intervals, without the index | `inbound` | `corpus` |
|---|---|---|
| 16 ms per append, 30 ms per delivery hop | 1,132 | 440 |
| Twice that | 1,022 | 414 |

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

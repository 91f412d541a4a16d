# Idle nodes

## Problem

An idle node used about 2% of a core, against a target of 1%. [Two earlier attempts](small-nodes.md#idle-cpu) found a flat profile, and concluded that 1% needs slower failure detection.

Five idle nodes of c5814c27 used 3.1% each two minutes after their start, and 1.6% after ten. The difference is the JIT compiler: a task that runs five times a second takes a quarter of an hour to reach its last tier.

| Share of the CPU after three minutes | |
|---|---|
| Compilers | 37% |
| Heartbeats, sent and received | 16% |
| The event loop's timers and wake-ups, 59 a second | About 13% |
| The admission tick; the Raft tick | 7%; 4% |
| Probes of the store, scans of empty outboxes, takeover and other maintenance | 9% |
| The CPU meter, checks of free space, scrubbing | 7% |

## Design

Failure detection needs the heartbeats, and nothing else while they are on time and unchanged. So all other periodic work slows down after ten quiet seconds.

| Question | Decision | Rejected |
|---|---|---|
| What is activity? | Every RPC that is not marked as routine, every record of the Raft log, a changed map or Raft heartbeat, a disconnect, an unhealthy partner, and 10% of CPU | A list of the causes of work: a forgotten one would slow a repair, where a forgotten mark only costs CPU |
| Raft's timeouts count ticks | One tick in five runs. A heartbeat that is 50 ms late wakes the node, which then runs the two ticks that it owes | Skipping unchanged heartbeats too: it saves a twentieth, and MicroRaft would grant pre-votes against a live leader |
| Slow nodes are found by the lateness of the admission tick | The heartbeats' timer wakes the node when it is 40 ms late | |
| How long does a delay keep a node active? | 1.2 s, which is enough to count as slow | 10 s: on a busy host, nodes were active most of the time |

The first build never became idle, because nodes exchange sender rules every 5 s. That request is routine now. Tasks of one interval also share a timer.

## Result

b4d3e84c and this build side by side, five nodes each, all on one CPU of a busy host. One run; percent of a core per node:

| Minute | b4d3e84c | Now |
|---|---|---|
| 3 | 2.4 | 1.6 |
| 6 to 12: mean; range | 1.27; 1.09-1.60 | **0.96**; 0.83-1.29 |
| Of that, the event loop | 0.81 | 0.51 |
| Of that, the compilers | 0.25 | 0.27 |
| Wake-ups of the event loop per second | 53 | 27 |

Processes that share a CPU wake up together, which lowers both columns. Alone on its machine, or with eight partners instead of four, a node probably stays above 1%; that was not measured.

In the simulation, all leaders of a node without power were replaced after a mean of 1,611 ms, whether the cluster was idle or not. Behind a slow network it took 643 ms against 688.

The gains of the single changes were not measured. A starved node gains only the shared timers: it is never idle.

## A tenth of peak

**The target of 14% is missed.** Three one-core nodes of each build got 111 `inbound` messages/s each with readers, after 130 s at 250. One node of each build shared a CPU, and the data was on a disk.
The rate is a tenth of b4d3e84c's published peak; this run measured none. One period of 30 s, in percent of a core:

| | b4d3e84c | Now, with all other changes since |
|---|---|---|
| All threads | 27.2 | 23.9 |
| Without the compilers, which had not finished | 19.8 | 17.9 |
| The event loop; its wake-ups per second | 11.9; 1,019 | 11.4; 962 |
| Both logs' threads; their fsyncs per second | 1.9; 162 | 1.8; 159 |
| Writes to peers per second | 587 | 355 |

The event loop wakes up nine times per message, for 120 µs each, and no part of its profile exceeds a sixth. Cycles would merge those wake-ups, but an IMAP command then takes 50 ms instead of 10, which is the whole limit at this load.
Nothing was changed for this case.

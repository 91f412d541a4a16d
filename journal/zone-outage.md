# A zone's outage and its return

## Nothing moves

With four zones, an outage just beyond the replacement delay copied 1.9 times the zone's data, although no disk was lost. `ZoneOutages` now hides the reports
that such a zone's nodes are down from the planner, so only a drain or a declared loss replaces them.

| Rejected | Reason |
|---|---|
| Any failure domain whose nodes are all silent | A single node, or one machine among 300, must still be replaced. Hence at least two silent nodes, and a tenth of the cluster |
| Protecting a zone only while all of it is silent | The first node to return would start the replacement of the rest. Hence more than half, and a new replacement delay afterwards |

On 12 quarter-core nodes at 120 messages/s, a zone with 747 MB was down 5 s longer than the delay, and nothing was copied (one run).

## A cold node's weight

The agent check reported 100% for a node whose code was not compiled yet. Its weight now follows the CPU time since it began to accept mail, up to 45 s. That is about what
each of nine nodes had used when their goodput rose to its plateau in one warm-up. A fixed duration would be too short for a fraction of a core. The effect behind a load balancer is not measured.

## Real processes

One run each, on a busy shared host, with quarter-core nodes and data on tmpfs.

**A node of 12 is down, and a partner crashes 20 s later**, at 120 messages/s behind a load balancer. The partner was back in the balancer after 6.5 s. From 30 to 120 s after the crash,
all mail was accepted and all probes succeeded, and the absent node's four slots were replaced without an operator. The read-backs passed. Before [exclusions](log-exclusions.md), one slot never moved.

**`bench zone-outage --nodes 9 --pin --cgroup DIR --node-cores 0.25 --warm-up 150s --peak 1400 --duration 40s --check-one-in 23`** did not pass. The peak was assumed, and a timeout ended the
run in its last phase, before the read-back. The survivors used all of their CPU quota from the outage on.

| Phase | Accepted | Required |
|---|---|---|
| The first 5 s of the power loss | 100% | |
| The zone is down | 99.96% | 99% |
| One survivor is slow | 75% | |
| Another crashes, until 30 s after its restart | 75% | |
| The next 40 s | **87%** | 99% |
| The zone's nodes start one by one: successive 30 s | 84%, **74%**, 82%, 93%, 93% | No less than during the outage |

b4d3e84c accepted 66% after the crash and 58% at the return, under another harness.

## Which node refuses

The later runs sampled each node's refusals and threads every 5 s. Each row is one run, with data on tmpfs except in row 2. A timeout ended all but those of row 2 before their read-back.

| Nodes | Build | Peak | Zone down | After the crash | The zone returns |
|---|---|---|---|---|---|
| 3 with a quota of 0.75 cores, on three CPUs with the generator | Before | 2,417/s | 97.8% | 99.3% | 94.0% |
| 3 pinned to a core each, on a contended host, twice per build | Before; with offloading | 3,200/s, assumed and too high | 82, 93%; 84, 82% | 41, 41%; 39, 44% | 49, 47%; 49, 45% |
| 9 pinned to a core each, on that host | With offloading | 5,955/s | 99.65% | **94.4%** | 100% |
| 9 pinned, side by side on a quiet host | Before | 5,955/s, assumed | 100% | 100% | Not reached |
| The same | With offloading and raised compilers | The same | 100% | 99.99% | Not reached |

In row 3, the restarted node caused 7,674 of the 7,762 counted refusals after the crash, nearly all as 421 at connect. It already led no group and scored nothing, so no work was left to move.
**Its two JIT compilers got 2% of the core each**, beside the event loop at nice -12 and the IMAP sessions at -8. It therefore stayed slow, and thus saturated: it admitted 50 of 500 messages/s
after 30 s, and all of them only after 85 s. In row 2, most restarted nodes never recovered. A CPU quota hides this, because priorities rank only threads that share a CPU.

| Change while a node is cold | Gain by itself |
|---|---|
| The compilers get nice -8 | In rows 4 and 5, they had 38% and 41% of the core in the first two samples of 10 s, instead of 11% and 13%. The event loop fell to a warm node's cost, under 40% of the core, 20 s sooner. The unjudged crash phase accepted 82.2% instead of 80.9% |
| The offload level starts at 2, and falls no faster than the coldness | None in accepted mail, in row 2 or in the simulation. The level is 2 from the start instead of after 15 to 20 s |
| The admission target is up to four times as long | Not separated from the previous row |

The last two apply only while a partner is warmer, so a cluster that starts as a whole keeps its balance. Raised compilers apply to it too; their cost for IMAP in a cold storm is not measured.

The quiet host's true peak was probably higher than the assumed one, so rows 4 and 5 had spare CPU, and do not show that row 3 is fixed. That needs a full run of both builds with a measured peak.
The simulation does not show the miss, because its nodes have no compiler, and all work of its load can move.

In row 1, the warm survivors refused in bursts of a few seconds, during RocksDB compactions, which share the quota. The returning node refused most mail for the first 15 s after it was ready.
Not tried: exercising SMTP and TLS before a node reports that it is ready, and passing a cold node's connections to a warm one.

## Quarter cores with a measured peak

`bench zone-outage --nodes 9 --pin --cgroup DIR --node-cores 0.25 --warm-up 120s --check-one-in 23` measured a peak of 1,170/s on a contended host, and failed. It was stopped 8 s after the crash phase, for lack of space, without a read-back.

| Phase | Accepted | Observation |
|---|---|---|
| The first 5 s of the power loss | 100% | |
| The zone is down | **92.5%** | 32 s with almost no refusal, then 8 s with up to 470/s. The cause is unknown |
| One survivor is slow | 80% | The other nodes refused only for partitions that were behind |
| The crash, until 30 s after the restart | 67% | |
| The next 8 s | **87%** | In the last sample before, the restarted node refused 500 connections in 10 s, and the two other nodes that were read refused nothing |

A quarter core needs three minutes for the 45 s of CPU time that warm a node, so it cannot pass within 30 s without a load balancer. The open question is still one-core nodes on separate machines.
A real power loss would end that machine's generator and its history, so `zone-outage --cluster` runs on a further machine and follows a printed schedule of outside faults.
Rehearsals with three nodes at 50 messages/s read back correctly. At such a rate, one connection that is refused during the crash counts its messages as refused for over a minute.

## Separate machines

Question, written before the run: does `zone-outage` pass when a zone loses power, so that its unsynced writes vanish and its peers get no FIN? One machine cannot do that. Nine one-core machines and one for the generator.

**It passes**, in one valid run of f26bce56: `bench zone-outage --cluster FILE --start-at T --warm-up 150s --check-one-in 97`. The zone was cut off from the others and then lost its power, with its unsynced writes.
18,246 deliveries were read back without a violation.

| Phase | Accepted | Delivery p99, s | IMAP p99, ms |
|---|---|---|---|
| The power loss; the zone down | 100%; 100% | 1.4 | 207 |
| A survivor at a tenth of its CPU | 82.8% | 1.7 | 213 |
| From the crash of another until 30 s after its restart | 69.3% | Its mail waited 29 s | |
| The minute after that | 99.2% | 1.7 | 324 |
| The zone returns cold | 99.9% | 1.8 | 336 |

Without a load balancer, the generator sends a sixth of the mail to the slow survivor, which refuses it. That explains the 82.8%.
The load was light: the peak of 3,088 messages/s used only about half of each machine's core for the node, which shares it with the network tunnel. So this does not refute the failures of nine local nodes, which were saturated.

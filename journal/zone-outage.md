# A zone's outage and its return

## Nothing moves

With four zones, an outage just beyond the replacement delay copied 1.9 times the zone's data, although no disk was lost. `ZoneOutages` now hides the reports
that such a zone's nodes are down from the planner, so only a drain or a declared loss replaces them.

| Rejected | Reason |
|---|---|
| Any failure domain whose nodes are all silent | A single node, or one machine among 300, must still be replaced. Hence at least two silent nodes, and a tenth of the cluster |
| Protecting a zone only while all of it is silent | The first node to return would start the replacement of the rest. Hence more than half, and a new replacement delay afterwards |

Only `ZoneOutagesTest` checks this; it has not run on real processes.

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

b4d3e84c accepted 66% after the crash and 58% at the return, under another harness. The generator has no load balancer, so the restarted node gets a sixth of the clients while it is cold. The 13% that were refused fit that,
but refusals were not counted by node. The cause of the dip at the return was not examined; the saturated survivors then also serve the returning nodes' catch-up.
A cold node's share of leadership, appends and stage batches still follows only its measured load.

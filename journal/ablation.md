# What each mechanism is worth

`disabled_mechanisms` in a node's configuration turns mechanisms off.

## The control layer

`bench ablation --nodes 4 --pin --cgroup DIR --node-cores 0.5 --warm-up 130s --peak 800`, `inbound` mix, on a build between bc13330 and 8979978. Two groups
ran side by side on one 8-core machine, group 1 on a disk and group 2 on tmpfs. Each row is one run with phases of 15 s. The peak is assumed, so no run is valid.

Cells are goodput per second, acknowledgment p99 and delivery p99 in seconds. The slow node has 10% of its CPU.

| Group | Disabled | No fault, 640/s | Senders on one node | Slow node | Slow node, 8,000/s | Legitimate/s there | Other mail accepted in a flood |
|---|---|---|---|---|---|---|---|
| 1 | Nothing | 604; 0.2; 0.9 | 556; 0.3; 1.1 | 482; 0.2; 3.7 | 995; 0.5; 2.8 | 877 | 100% |
| 1 | Pair selection | 602; 0.2; 1.0 | 485; 0.3; 1.1 | 348; 3.7; 2.4 | 673; 3.6; 2.7 | 581 | 100% |
| 1 | Distributed queue | 593; 0.2; 0.9 | 614; 0.2; 0.9 | 470; 0.2; 2.3 | 824; 0.6; 2.4 | 750 | 100% |
| 1 | Graduated declustering | 602; 0.2; 0.8 | 624; 0.2; 1.1 | 479; 0.2; 1.9 | 908; 0.7; 3.9 | 771 | 100% |
| 1 | Leadership transfer | 603; 0.2; 0.8 | 574; 0.2; 0.9 | 475; 0.3; 2.1 | 980; 0.5; 3.2 | 865 | 100% |
| 2 | Nothing | 602; 0.2; 0.8 | 571; 0.3; 0.9 | 460; 0.2; 2.1 | 1,144; 0.5; 2.6 | 1,002 | 100% |
| 2 | Admission control | 604; 0.2; 0.9 | 582; 0.4; 0.9 | 482; 8.2; 1.1 | 831; 4.4; 16.1 | 192 | 100% |
| 2 | Partition refusal | 613; 0.2; 0.9 | 591; 0.2; 0.9 | 470; 0.2; 1.8 | 848; 0.5; 2.4 | 779 | 96.7% |
| 2 | Delivery batching | 623; 0.2; 0.7 | 620; 0.2; 0.3 | 475; 0.2; 2.0 | 765; 0.8; 2.9 | 676 | 100% |
| 2 | Deferral | 605; 0.2; 1.0 | 548; 0.2; 1.0 | 479; 0.3; 2.8 | 833; 0.7; 3.5 | 642 | 100% |

Both control runs came first and were not repeated. Every later surge is lower, even without partition refusal, which should not matter there.
Take a quarter as the noise of that column.

- **Admission control** gives five times the legitimate mail in a surge. Without it, healthy nodes also left 29 of 59,949 attempts unanswered, which failed the run.
- **Pair selection** gives 39% more goodput beside a slow node, and acknowledgments in 0.2 s instead of 3.7 s.
- **Deferral** and **batching** each account for about a third of the legitimate mail at the start of a surge, which is barely above the noise.
- **Partition refusal** keeps 3% of other mail from being refused in a flood.
- The other three showed no gain above the noise. [Their own cases](#three-mechanisms-in-their-own-cases) were not repeated here.

A first series had 116-142/s in the surge. Its nodes were colder, and the scenario multiplied the readers with the load, which it no longer does.

## Before the control layer

`bench ablation --nodes 8 --pin --cgroup DIR --node-cores 0.5 --warm-up 60s --peak 2800 --overload 6` at commit
`7d4aa1d`, `inbound` mix. Four clusters ran side by side on a 32-core virtual machine with one disk, in three groups, once
each. All passed the check of 1 mailbox in 101. The peak is assumed, and the nodes were still compiling: 2,240/s nearly
saturated them. Phases last 15 s, so the index is deferred throughout.

Each cell is goodput per second, acknowledgment p99 and delivery p99 in seconds. The slow node has 10% of its CPU.

| Group | Disabled | No fault, 2,240/s | Senders on 2 nodes, 2,240/s | Slow node, 2,240/s | Slow node, 16,800/s | Mean accepted KB there | Other mail accepted in a flood |
|---|---|---|---|---|---|---|---|
| 1 | Nothing | 1,805; 0.3; 2.0 | 815; 0.4; 1.6 | 1,765; 0.3; 5.0 | 1,827; 0.5; 2.9 | 31 | 49% |
| 1 | All but batching (static) | 1,923; 0.5; 3.8 | 1,489; 1.0; 5.1 | 1,508; 3.7; 2.7 | 4,494; 5.7; 12.6 | 12 | 41% |
| 1 | Admission control | 2,081; 0.3; 1.7 | 1,222; 0.9; 6.1 | 1,843; 0.3; 2.8 | 2,255; 8.8; 14.2 | 11 | 61% |
| 1 | The same, with SEDA's controller | 606; 0.1; 0.4 | 183; 0.4; 0.6 | 210; 2.7; 1.5 | 159; 2.0; 9.5 | 32 | 5% |
| 2 | Nothing | 2,122; 0.3; 1.7 | 953; 0.4; 1.4 | 1,922; 0.2; 1.8 | 2,112; 0.5; 3.0 | 30 | 55% |
| 2 | Distributed queue | 2,107; 0.2; 1.2 | 944; 0.4; 1.8 | 1,931; 0.2; 1.7 | 2,188; 0.5; 3.1 | 32 | 48% |
| 2 | Graduated declustering | 2,108; 0.2; 1.3 | 932; 0.4; 1.3 | 1,881; 0.2; 3.6 | 2,298; 0.5; 2.7 | 31 | 55% |
| 2 | Pair selection | 2,115; 0.2; 1.6 | 989; 0.4; 1.8 | 1,536; 4.1; 3.0 | 1,768; 4.0; 2.0 | 29 | 51% |
| 3 | Leadership transfer | 2,175; 0.2; 1.0 | 1,743; 0.3; 0.9 | 1,830; 0.3; 2.5 | 1,893; 0.5; 2.9 | 32 | 70% |
| 3 | Partition refusal | 2,161; 0.2; 1.0 | 1,580; 0.3; 1.3 | 1,788; 0.4; 3.2 | 2,222; 0.6; 3.1 | 29 | 36% |
| 3 | Delivery batching | 2,189; 0.2; 1.5 | 1,479; 0.4; 1.3 | 1,863; 0.3; 2.9 | 1,715; 0.8; 3.9 | 29 | 63% |
| 3 | Deferral | 2,167; 0.2; 1.0 | 1,626; 0.3; 1.1 | 1,754; 0.3; 3.1 | 1,344; 0.4; 2.7 | 30 | 51% |

The two runs with nothing disabled differ by up to 18% in goodput, and group 3 has no such run, so compare within a group.

- **Pair selection** is worth a fifth of the goodput beside a slow node, and acknowledgments in 0.2 s instead of 4 s.
- **Admission control** bounds latency: without it delivery p99 reached the length of the phase. The nodes did not
  collapse, because the memory bound cannot be disabled. It refuses large messages first, so the static cluster's
  4,494/s are the same bytes as the 1,827/s of the complete one.
- **Deferral** is worth 22-40% of the goodput at the start of a surge, and **partition refusal** a third to a half of
  the other mail in a flood. Without **batching**, a surge had the highest latencies of its group.
- **The distributed queue, graduated declustering and leadership transfer showed no gain above the noise** here. The
  next section measures each in the case that it exists for.
- **SEDA's controller** (added in `7d4aa1d`, removed in `f057a9a`) started at 350/s per node with a target of 1 s. It
  had fallen to about a quarter of that by the first phase and kept falling.

## Three mechanisms in their own cases

Commit `faed024`, one node and its generator per one-core virtual machine. The two configurations ran at the same time
on different machines, whose speed differs by up to a factor of 2. Each figure is one of consecutive periods of one cluster.

| Mechanism | Case | Figure | With | Without |
|---|---|---|---|---|
| Distributed queue | 4 nodes, 400/s offered to one; each has a mock Rspamd that takes 5 ms of CPU | Goodput/s, 20 s | 334, 281, 359 | 54, 83, 73 |
| | The same with the built-in scorer alone, 1,500/s offered | Goodput/s | 586, 711, 745 | 476, 514, 496 |
| | | MB/s | 11, 16, 16 | 17, 18, 18 |
| Graduated declustering | About 50 IMAP clients fetch random 33 KB messages through a third node. The copies' disks allow 400 and 100 operations/s, with empty page caches | Fetches/s, 10 s | 48, 51, 51, 48 | 37, 41, 31, 37 |
| | | The slow copy's share of sent bytes | 17-19% | 25-27% |
| Leadership transfer | 5 nodes, 400/s; one sends with 100 ms of delay | Delivery p99, s, 20 s | 1.11, 0.84, 0.61 | 1.29, 1.11, 1.13 |
| | 8 saturated half-core nodes; one at 10% CPU for 40 s | Delivery p99, s | 1.9, 1.6, 1.1 | 1.6, 2.9, 1.2 |
| | | Delivery p99.9, s | 4.2, 3.9, 7.6 | 9.7, 6.7, 9.5 |
| | The same; one paused for 450 ms of every 500 | Delivery p99; p99.9, s | 2.0; 3.5 | 3.0; 5.9 |

- **The queue** gives a node the scanners of its partners. With the built-in scorer it moved 0.2% of the items, because
  the local queue stays short: SMTP, TLS and the log are the limit, and they cannot move. The difference in that row
  comes from the machines and the accepted mix.
- **Declustering** gains a third, and splits reads close to the ratio of the disks (20%). On one host at `5a11327`,
  with the other copy paused, the disks gave 393-398 and 95-96 fetches/s, and together 486-492.
- **Transfer** shortens the tail by a third to a half. It gains little beside a slow CPU, because without it such a
  leader misses heartbeats and loses an election: it led 0, 0 and 1 partitions after 10 s.

## Simulated

12 nodes with one worker each, a stage of 4 ms per request, 110% of capacity offered (10x in the last row), one seed,
8 s measured. Each cell is goodput as a share of capacity, and delivery p99. The model charges almost no CPU for the
event loop, so it understates leadership transfer and cannot show a collapse of throughput.

| Fault on one node | All on | No distributed queue | No pair selection | No leadership transfer | No admission control | All off |
|---|---|---|---|---|---|---|
| CPU at 10% (own share 92.5%) | 92.6%, 0.23 s | 92.5%, 0.23 s | 92.4%, 0.23 s | 92.6%, 0.23 s | 92.3%, 9.0 s | 92.5%, 2.4 s |
| Disk 1,000 times slower | 100%, 0.25 s | 100%, 0.22 s | 94.1%, 0.29 s | 100%, 0.28 s | 100%, 2.2 s | 100%, 2.2 s |
| 100 ms of network delay | 100%, 0.78 s | 99.9%, 1.03 s | 99.9%, 0.73 s | 99.8%, 1.36 s | 100%, 2.1 s | 99.9%, 2.9 s |
| None; all senders on 3 nodes | 89.5%, 1.5 s | 25.0%, 0.22 s | 89.5%, 1.1 s | 89.5%, 1.5 s | 88.6%, 12.6 s | 25.0%, 15.4 s |
| None; 10x load | 99.9%, 0.22 s | 99.9%, 0.22 s | 99.9%, 0.22 s | 99.9%, 0.22 s | 100%, 9.9 s | 99.5%, 9.8 s |

- Without admission control, latency grows for as long as the run lasts: 298,627 requests were undelivered after 11 s
  at 10x.
- Without pair selection, the slow disk raised acknowledgment p99 from 20 ms to 908 ms.
- Per-partition refusal changed nothing in these cases, because one slow node never stalls a partition.
- The distributed queue matters when entry load is uneven. With even entry load, local admission already leaves a slow
  node only its own share.

## SEDA's rate controller in a model

A queue model of one node: capacity 2,000/s, a tenth of that from 90 s to 120 s, unlimited offered load. The controller
is the token bucket of the 2003 paper, started at 1,000/s: every 100 requests or 1 s it divides the rate by 1.2 if the
smoothed 90th percentile exceeds the target, and adds up to 1.8/s if it is below half. Shares of capacity per 30 s:

| Target | 0-30 s | 30-60 | 60-90 | 90-120 | 120-150 | 150-180 | 180-210 | 210-240 |
|---|---|---|---|---|---|---|---|---|
| 200 ms | 62% | 82% | 31% | 47% | 1% | 3% | 5% | 8% |
| 1 s | 65% | 81% | 2% | 45% | 8% | 13% | 21% | 36% |

It divides the rate at every sample until the queue has drained, and then climbs back by under 2/s per second. Its
constants were chosen for about 100 requests/s, so this is not a fair tuning for our rates; needing one is the
objection. In the same kind of model (`AdmissionControllerTest`), the window uses over 95% of capacity in every second
from 2.5 s after a tenfold step in either direction.

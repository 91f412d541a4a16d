# What each mechanism is worth

`disabled_mechanisms` in a node's configuration turns mechanisms off.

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

## SEDA's rate controller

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

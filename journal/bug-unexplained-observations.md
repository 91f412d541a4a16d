# Three reports without a known cause (KB14, KB15, KB18, open)

**Found by** developers, in the simulation, the fault check and a benchmark. None was reproduced or explained, so none has a fix or a failing test.
The verdicts in the tables are from reading. Each simulation ran once, on ec435788, and has no Netty, RocksDB, mail code or JIT compiler.

## KB14: defects that only a large simulation run would find

This is an estimate, not an observation: nearly every [large run](simulation.md) found a defect, and the last one predates splits.
Smaller runs have found more defects since, which supports it. Seeds 500,000 to 500,149 passed, with 6,786 faults. Earlier defects showed in about
3 of 100,000 seeds, so this does not replace `bin/simulate 0 100000`, which needs about three hours on eight cores.

## KB15: a node stalled without a fault

[On 26f94ac](fault-check.md#sixth-round-26f94ac), one reply took 4.6 s, a partner took over 32 records, and the node accepted nothing for at least 16 s.

| Fixed since | Does it explain the stall? |
|---|---|
| [ST1](bug-release-cost.md): releases stopped appends | Unlikely. It is also silent and needs no fault, but it took 60,000 releases in one batch. The history's messages have at most four recipients |
| [HI1](bug-reclaimed-body-blocks-session.md): a blocked session | Not the onset: it follows a takeover, and the node kept accepting mail |
| [HI2](bug-stale-epoch-fences-stream.md), [HI3](bug-failed-link-blocks-partitions.md), [KB2](bug-slow-copyset-starves-mail.md) | They need a failed link or two slow members. Neither was injected |
| A RocksDB write stall blocked the event loop, until 6aa119ef | Possible: it delays replies and heartbeats alike. No record shows such a stall |

Seven simulated nodes got 200 requests/s each, and one had a pause of 4.6 s, and later a disk stall of 4.6 s. It delivered at least 119 requests in each of the
20 seconds after either. So in this model a short stall does not become a long refusal.

## KB18: four deliveries that a probe did not see

[On 0.1.0](benchmark-verdicts.md#four-deliveries-that-the-probe-did-not-see), 4 of 21,770 sampled deliveries were unseen for 40 s or more.

| Fixed since | Does it explain them? |
|---|---|
| HI1, KB2 | Unlikely. Both leave the mail undelivered at its writer, and these writers reported no age above 8.2 s |
| ST1 | No: it delays acknowledgments, and these messages had theirs |
| HI3 | Possible. Every poll used one node, which asked only the leader, so one failed link would hide a delivered message. No such failure was recorded |

`BadDayRunner --cold` was extended with a kill, and with queries that repeat through one node until they succeed. Of 16 nodes, two members of a copyset
were paused for 90 ms of every 100, and its third member was down for 27 s. All 178,256 accepted requests were applied once.

| Slow or killed members of the partition | Queries | Longest time to an answer, s |
|---|---|---|
| 0 | 327 | 2.7 |
| 1 | 221 | 3.6 |
| 2 | 31 | 6.0 |
| 3 | 21 | 17.1 |

No query took 40 s, and the writers reported these faults with an age of up to 23.5 s, unlike the original four. A run with 50 nodes exceeded its
timeout of 350 s before any check. A loss in the original run is still not excluded.

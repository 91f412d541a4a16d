# Which reported limits of time and throughput break a promise

Each finding was compared with the [guarantees](../docs/guarantees.md) and the other user pages. Simulations ran once, with one seed.

## A test shows the bug

| Id | Promise | Evidence |
|---|---|---|
| KB17 | Guarantees: delivery p99 under 30 s | [A storm on 150 cold nodes](bug-cold-storm-delays-mail.md), for the mail of one copyset |
| KB23 | Guarantees: 80% of peak | [The window oscillates with network delay](bug-window-oscillates-with-network-delay.md) |
| KB33 | Performance: the target of accepting 99% of good mail in a storm | [A slower machine keeps its scoring](bug-good-senders-refused-in-storm.md) |
| KB34 | Guarantees: acknowledgment p99.9 under 250 ms while one node fails | [A hedge went to the stopped node](bug-hedge-to-stopped-node.md) |
| KB52 | Performance: the target of accepting 99% of good mail in a storm | `ClosedLoopTest.acceptsLegitimateMailDuringAStormWhileTheCpuSpeedVaries`: after one second at 55% speed, the next four at 80% accept 70%. Admission allows a queue of 150 ms, and a refused connection defers up to 200 messages. [Other variants of the cutoff](admission-cutoff.md#the-step-and-the-oscillation) gained nothing. No page limits the variation of goodput between seconds |

## Promised, but no fast test shows a breach

| Id | Promise | Evidence |
|---|---|---|
| KB36 | Guarantees: repair costs at most 5% of goodput | The 5.4% and 6.3% are from earlier builds, and include JIT warm-up. The latest three runs of `bench repair` had 1-4%. In a simulation at 80% of the survivors' capacity, all 800 requests/s were delivered while a wiped node caught up |

## No promise is broken

| Id | Finding | What the pages say |
|---|---|---|
| KB32 | The repair of a large disk takes days | Sizing states a day to five days, and the two hours of a comparison. The guarantees set no time, and assume one lost member per copyset |
| KB35 | A restarted node is slow, and ready after 15-34 s | Scale and operations say that it is slow for minutes. The guarantees count a node that catches up as down, without a time limit |
| KB37 | IMAP p99 of 0.6-1.4 s in an overload; slow or refused searches | No user page limits IMAP latency. Performance has the p99, and search.md the 34 s and the `NO [UNAVAILABLE]` after 10 s |
| KB49 | 2% of IMAP sessions failed in one phase of b05992b | The kind of failure was not recorded, and temporary errors are allowed. It is unexplained, and needs 40 machines to repeat |
| KB50 | Three nodes with 108 or 204 partitions twice had a quarter of their peak | Growth says that extra partitions lower a small cluster's peak. Those were the last two runs on one machine; the other six had 66-110% |
| KB58 | `node declare-lost` took 19-28 s; p99 of 31-63 s with two lost nodes | No page limits the command's time. Progress is promised only while two members of a copyset are up |

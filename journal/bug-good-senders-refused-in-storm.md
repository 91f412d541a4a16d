# Good senders are refused in a storm (KB52, fixed in the simulation; KB33, open)

Found by the developers, [in a simulation](admission-cutoff.md#open) and [on five machines](three-hundred-machines.md#rows-that-still-fail-on-five-nodes).
The target is to accept 99% of their mail at once. All figures are from the model of `ClosedLoopTest`, with one seed. No change was kept.

## All nodes slow down (KB52)

`acceptsLegitimateMailDuringAStormWhileTheCpuSpeedVaries` is the expected failure. It alternates 1 s at 55% speed with 4 s at 80%, ten times.
By calculation, good mail and refusals need 68% of a full-speed core, so the slow second leaves a queue. When that reaches about twice the window,
the cutoff passes the good priority and connections close. Their remaining messages count as refused for several seconds.

| Change | Periods of 20 that accept 99% | Worst period |
|---|---|---|
| None | 1 | 63% |
| A: the window uses the completion rate times the latency, if that exceeds the requests in flight | 2 | 65% |
| B: the base rises four times as fast, to exclude spam sooner | 1 | 70% |
| C: a latency target that is 500 ms longer while only good senders are admitted | 2 | 58% |
| A, B and C | 2 | 49% |
| The cutoff stays below the good priority for 3 s | 1 or 2; one period had 99.0% | 26% |
| The same with A | 2 | 2% |

With A and a hold of 10 s, the test failed at 68%, and so did the tests of the square wave and of the recovery from a surge.
B also lowers the storm's first 10 s from 100% to 98.4%.

## One machine is much slower (KB33)

`acceptsLegitimateMailDuringAStormWithAHalfSpeedMachine` is the expected failure, with 83%. Its control has equal machines. Both accept everything before the storm.

In a storm every node is overloaded and reports a utilization of 1. The slow node's offload level therefore falls to 0. It scores its own mail and refuses good
senders, while its partners spend their CPU on spam.

These runs had 30 s of load before the storm instead of 20:

| Change | Accepted in three periods of 10 s |
|---|---|
| None | 87%, 92%, 95% |
| The level rises while the node's cutoff is above 1.3 | 87%, 96%, 88% |
| The same with A and C | 100%, 100%, 99.6% |
| The level jumps to its maximum at that cutoff, and stays until the overload ends | 100%, 100%, 100% |

So moving the scoring suffices in the model, where it is 45% of a message's cost. On real nodes it is [5-8% of the CPU](load-balancing.md#what-a-half-speed-node-does).
These rules do not compare a node with its partners. With the last, all of three equal nodes went to the maximum level, although a uniform overload must move no work.
The model charges nothing for a transfer, so it cannot show what that costs. C more than quadruples the latency target of every surge.

Untried: heartbeats that carry the cutoff, so that work moves to a partner that admits a lower class. It needs real benchmarks, because the cutoffs of equal nodes
also differ for seconds at a time.

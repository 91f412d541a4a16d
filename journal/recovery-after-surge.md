# New mail goes first after a surge

## Problem

After a surge of ten times the peak, nodes refused up to half of the new mail for about 7 s (SR1), in `ClosedLoopTest` and on 300 nodes. It came with [the hand-over of bursts](front-end-cost.md#what-the-hand-over-of-bursts-costs).

In the simulation a connection gets ten messages a second, and in the overload sends about three. When the surge ended, its connections had 3,700 to 5,100 messages queued, or 5 to 6 s of the cluster's whole capacity.
Open connections come before new ones, so they kept the window full. Each good connection that was refused meanwhile also took along the mail that it would have carried, for up to 20 s.

| Option | Decision |
|---|---|
| Return to short appends and cycles at once, and lower the cutoff faster | On paper: the queued mail takes 6 s of spare capacity however it is batched |
| Admit a good connection for each that closes | On paper: it helps the good senders only, and the other half of the mail is still refused |
| Close connections after some messages in an overload | On paper: it costs handshakes during the whole overload, about 2% |
| The connections of the surge wait at MAIL while new mail goes first | Chosen. A delay of some seconds costs a sender less than a retry after minutes, and nothing changes during the surge |

## Design

The load cannot show that a surge has ended, but the connection attempts do within 0.3 s. `SurgeEndDetector` requires that good senders were refused for a second, and then three samples in a row below a quarter of the surge's rate.
For up to 20 s, a message of an older connection then waits until the window has room and the cutoff refuses nobody. After 1 s it continues with its usual priority, so yielding refuses nothing. Trusted senders do not yield.

A first version needed only one refusal. It took the burst of connections at the *start* of a surge of long connections for a surge that had ended, and `ClosedLoopTest`'s square wave lost a third of one second's goodput.
Counting samples with refusals failed too, because samples are rare between such bursts. The detector now counts time.
Only an attempt ends a sample, because a paused accept thread would otherwise look like the end of a surge.

## Results

Six times slower one-core nodes in the simulation, with twelve lengths of the warm-up:

| | Before | After |
|---|---|---|
| Accepted at half of peak, from 4 to 19 s after the surge | 81-92% | 98.4-100%, and 99% or more for eleven |
| Goodput in the surge, of peak | 88-91% | The same |

The remaining refusals belong to good connections that were refused before the detection. In one trace of the first version, the nodes accepted 95% in the second second and everything from the third.
They were partly idle for two seconds, while the cutoff fell, and the queued mail was gone after 12 s instead of 10.

Real nodes: `bench surge --nodes 4 --node-cores 0.5 --pin --cgroup DIR --peak 1500 --warm-up 90s --duration 96s`, on a disk. Four clusters ran side by side, twice, and two of them yielded each time.

| Mean refused share, from 4 to 14 s after the surge | Cluster 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Without yielding | 61% | 12% | 4% | 29% |
| With it | 1% | 5% | 5% | 4% |

They recover more slowly than the simulated ones, and one still refused 9-11% until 8 s. The cause was not traced. The surges had used longer admission targets until 6 s before their end, which leaves more mail queued.

A surge of fewer than 160 attempts per second and node is not detected, so nodes still refuse new connections while its mail drains.

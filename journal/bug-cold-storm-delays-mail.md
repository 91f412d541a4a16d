# A storm on a large cold cluster delays mail beyond 30 s (KB17, open)

Found by the developers in a [storm on 300 machines](delivery-relay.md#storm-on-300-machines). The collapse of the whole cluster was fixed then.
Mail for a copyset with two slow members still waits.

## Test

`ColdClusterStormTest` has the CPU costs and pauses of `bin/simulate --bad-day N --cold`. That copyset's members get the whole storm, and the other nodes send only
its share of their mail. It follows the requests of the storm's first 3 s for another 30 s. One seed each:

| Nodes | Still undelivered |
|---|---|
| 150, cold: the expected failure | 74 of 222 |
| 150, warm, with the same slow members: the control | None after 4 s |
| 120, cold | None after 28 s |

The copyset has 0.5% of the keys, so the test shows late mail, not a cluster-wide p99.
The full simulation of 100 cold nodes had an oldest request of 29.1 s in five of its six steps, and was stopped after 21 minutes of CPU time.

## Cause

The slow members get more frames than they can handle. Their event loops fall about 1,300 tasks behind, although they admit nothing from the sixth second.
Each still leads a partition after 24 s. Every commit and every election needs one of them, and waits in that queue.
The simulated loop is first in, first out, and charges for each socket write, so it is harsher than a real one.

## Attempts

None was kept. These runs also followed the members' own requests, which did not change the test's 74.

| Change | Still undelivered |
|---|---|
| A slow leader triggers the election before its log is committed | 74 |
| The same, and a stalled node counts as slow at once | 99 |
| A slow or stalled leader steps down | 175. No partition had a leader for 21 s |

Untried: handling Raft messages and heartbeats before other frames.

# From one chain to any acyclic graph

## Problem

`Graph` was a source, stateless stages, one keyed stage and deferred stages. A ledger that was written on it had to post
from a deferred stage to its own HTTP port to credit the payee. Mail wrapped its scorer twice, for APPEND and for scanners.

## Where an item's route is decided

A stateless stage may run twice with different results, if only because one run takes the fallback. If a result selects
the key, a writer and a takeover can deliver one request to two partitions, and neither sees a duplicate. The options were
compared by argument; only the last was built.

| Option | Outcome |
|---|---|
| Require deterministic keys and branches | Wrong after every fallback, and nothing can check it |
| Append each result to the message log | A second fsync round, and two results can both be stored |
| Make each emitted item a request of the leader's stream | Stream ids change with the leader, so the target cannot deduplicate |
| **Decide in the partition of the request's key, and forward from an outbox** | Chosen. Delivery, takeover and replay are unchanged. A computed key costs a second commit |

The state machine never reads the edges. An emitted item is stored with its stage and key, and the leader routes it like a
request. Edges can therefore change in a rolling upgrade without a stage version.

## The outbox

| Question | Rejected | Chosen |
|---|---|---|
| Order | One sequence per partition: an unavailable target blocks the others | One channel per target |
| Queues | One per partition: two full partitions reject each other for ever. One per hop count: two items of one key can take different queues and overtake | One per vertex. Rejections follow the graph's order, so they have no cycle |
| Bound | A fixed count: 4,096 items are minutes for a slow stage and a fraction of a second for a fast one | What the queue passed on in 3 s. The leader replicates the number with its progress |
| Bodies | A reference count: a repeated `releaseBody` would free a body in use | Each item's reference names its share, and releases merge by union |

In a simulation of three nodes, a stage after two keyed stages could process 150 items/s, and 750/s were offered for 60 s.
With the bound it ran 8,104 times of a possible 9,000; 12,473 requests were accepted, and 2,851 items were in outboxes at the end.
A run without the bound gave 5,900, but it also lacked deduplication, so that is not the bound's own gain.

## State

With one state per stage, an acyclic ledger cannot spend a credit. With one state per key, the same stage class on two branches
counts twice. Each stage therefore has its own state unless it names another's. The partition records which stage came
first, and that one keeps the entries of 0.1.0, so a stage added before it takes nothing over.

## Items that kill a process

Takeovers register their attempts with peers. A deferred range would pay a request per range for that, so the node writes a
local file instead, without an fsync. One interrupted attempt is an ordinary kill. After two, an output runs while nothing else
does, and after a third it takes the fallback. The price is up to three deaths per member. Without the last step, the test's
cluster still had its backlog after three virtual minutes of restarts.

## Checks

| Check | Result |
|---|---|
| 1,000 random graphs on 3 to 5 simulated nodes with six faults each, against `InMemoryRuntime` | No difference |
| The ledger, 100 seeds of 1,000 transfers and 16 faults | Every balance exact |
| The ledger on three processes: 40 s at 4,978 requests/s, then 40 s at 59,904/s with one node at 10% speed and four kills of the others | Every balance exact after 256,863 receipts. Receipts fell from 4,767/s to 881/s |
| The same for 60 s at 99,104/s, then 60 s at 33,294/s with those faults | Every balance exact after 578,293 receipts, at 7,961/s and 1,374/s |

**Wrong guesses**, both in the first version of the random test:

- That a session's order holds per final key. It holds per path: two keys of one request, or two emitted keys before a
  `keyBy`, pass through different partitions. The test now records the emitted key, and treats the copies as two paths.
- That every released body is reclaimed. 11 of 500 seeds kept some. Without the requests that have two keys, none of 1,000
  did, which fits the documented case of two partitions that refer to different copies.

## Cost for mail

`bench peak --nodes 3 --warm-up 60s`, messages/s, alternating on two shared 8-core machines.

| Machine | First run | Second run | Third run |
|---|---|---|---|
| A | Chain 1,826 | Graph 1,897 | Chain 2,187 |
| B | Graph 1,555 | Chain 1,661 | Graph 2,035 |

Both machines sped up by about a quarter during the runs, and B was the slower one. The ratio of B to A was 0.85 and 0.93 with the
graph on B, and 0.88 with the graph on A, so no cost is visible.

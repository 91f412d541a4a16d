# The read path

## Problem

A query crossed the network four times: to the leader, to a follower, and back twice. With the client's read and write that made seven visits to event loops, of 10-25 ms each
[on a saturated node](imap-latency.md). Reads must stay linearizable without clock leases, so one round trip per command is the limit.

## Designs

| Design | Network hops of a query | What it saves | What it adds |
|---|---|---|---|
| The leader confirms its role first (b4d3e84c) | 4 | | |
| **A witness: chosen** | 2 | Two visits. The leader asks one member instead of two | The sender's request to a second node |
| A witness, and a validated cache | 2 | The leader's reads and the reply's bytes, for a repeated query of an unchanged key | A version per key on the leader, and a cache on every node |
| The session moves to the leader | 2 to relay the bytes, and 2 for each query | The hops of a command's second and later requests | A relay of every byte, bodies included |

**Witness.** The sender asks the leader for the result and another member for its term, at once. Any later leader needs the vote of one of the two, so if both still have the term
after the query began, nothing was committed elsewhere before it. The order of the two answers does not matter, so a second witness can be asked late.

- The leader names the witnesses, because only it knows the voters. A demoted member has the leader's term, but is no majority with it. With four voters or an uncommitted change it names none.
- The request for the term is the existing leader lookup. A member answers it only while it follows a leader, which is after its recovery probe, so an empty disk confirms nothing.
- A former leader ignores the new field and confirms as before. No format version was needed.
- `SELECT` and `STATUS` are [commands that usually run as queries](select-one-request.md), and have witnesses too.

Commit 25dc85a8 has the other two as prototypes, and 97669584 removes them. The cache lacked the invalidation after a state transfer or replay. The relay opened a connection and logged in again for each session,
and did not follow a change of leader.

RESULTS

## The simulation did not find a stale read

The planted bug accepts any answer of a witness. Under pauses and one-way and flapping partitions, **none of 20 seeds failed**: a resumed leader reads its successor's heartbeats before any query,
and a running one steps down 0.2-0.5 s after the election. The new fault resumes a paused node while it is still isolated, and reads every key there. It finds the bug in 18 of 20 seeds.

## Not built

| Option | Reason |
|---|---|
| One check for all queries of a cycle | A node of a large cluster sends under one query per group and cycle, and requests to one node already share a socket write |
| Taking the new leader from a witness's answer | Built and removed. It changed no failover time in the simulation |
| Sessions on the event loop, through the JDK's internal scheduler interface | A session that is unmounted while it holds or inherits a monitor would deadlock the loop that waits for it |
| A node's cache of known clients | It would hit on the benchmark's two nodes, and rarely among hundreds. The registry is now written only for a client outside the first half of the list; two alternating devices had written at every login |

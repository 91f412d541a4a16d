# Fewer frames and fsyncs per Raft entry

## Problem

A node of the bad day leads about 30 entries a second: 20 commands of readers and 10 operations with deliveries. Each cost four frames and three fsyncs. On 100 half-core nodes, one fsync took 290 µs
of the log's thread, and the Raft log 51 µs per message.

## One prompt follower

Two members commit. A loaded leader therefore sends at once only to the follower that answered first, and to the other once a second, as it already did for a starved one.

| Decision | Reason |
|---|---|
| A second, not a heartbeat interval | By calculation, a group with 7 entries a second would still send 3.7 batches |
| The timer watches the commit, not the acknowledgment | The leader's own disk may be the slow one, and both followers must then get the entry |
| At most 128 KiB wait | A leader that loses its CPU abdicates with one request per follower |
| Only under load | The third copy is late, and a commit no longer takes the faster of two answers |

Thirty simulated nodes with 250 requests and 20 commands a second each, and 6 to 18 ms between them. Per node and second:

| | Both at once | One in batches |
|---|---|---|
| Raft frames | 104 | 74, with those of [copied writes](copied-writes.md) |
| Fsyncs of the Raft log | 75 | 54 |
| Command: median; p99, ms | 57; 107 | 56; 111 |

**On the 100 real nodes, fsyncs did not fall**: 49 a second before and 52 after. The simulation's 75 had assumed a fast disk. The first run's disks were busy for half of the time, so group commit had already merged
the syncs; in the second, direct writes of the message log had halved that time. One commit in 30 was late and ended the batch's wait. No run there has only this switch off.

## Spacing the syncs

What remains is a sync per command on two nodes. A saturated node that refuses requests now starts a write at most every 50 ms. The first rule needed only the refusals. It kept lingering while a surge
ended, and `ClosedLoopTest` then accepted 98.6% instead of over 99%. That figure is chaotic: with the final rule and eight lengths of the warm-up, it was below 99% three times, and twice without any linger. Its cause in admission was not found.

## All together

Six nodes on two CPUs, with the compilers on others, at about 1,700 messages/s in an overload. Profiles of 30 s after 105 s of load, in the order shown. **The data was on tmpfs, so an fsync cost nothing**, and this grid is too small for [long rounds](linger.md#long-rounds).
The linger had its first rule. In the last run the host was faster, and the cluster hardly overloaded.

| Per message | On | Off | On | Off |
|---|---|---|---|---|
| Fsyncs of the Raft log | 0.078 | 0.183 | 0.080 | 0.171 |
| Writes to peers | 0.68 | 0.84 | 0.68 | 0.86 |
| Executing entries, µs | 64 | 78 | 60 | 51 |
| The Raft log's threads, µs | 13 | 19 | 13 | 12 |
| Scoring and zstd as a reference, µs | 207 | 202 | 203 | 175 |
| All but the compilers, µs | 1,102 | 1,114 | 1,081 | 879 |
| IMAP command: median; p99, ms | 57; 238 | 35; 174 | 42; 212 | 8; 69 |

The counts are clear, and the total is not: 1% to 3% against the one comparable run. At the 100 nodes' price per fsync, the saved ones are worth about 30 µs more.

# What stands in the way of cheaper replication

The goal was half of the CPU between a scored message and its three applied replicas. **It was missed.** By profiles and counts, the changes below remove about a quarter of it on 100 to 300 nodes; no run there has them all.

| Change | µs per message of about 1,600 | Basis |
|---|---|---|
| [Copied writes](copied-writes.md) | 20 | Half of a measured design |
| [A batched follower, and spaced fsyncs](follower-batching.md) | 35 | Counts on six nodes, at the large cluster's prices |
| [Sender gossip](sender-gossip.md) | 22 | A fifth of the merging, in a model |
| [Long rounds](linger.md#long-rounds) | 10 to 25 | Counts |
| [Sequence blocks](deduplication.md#one-entry-for-128-writers) | 5 to 10 | The step benchmark |
| One copy fewer of each RPC message, and no membership plan per tick | 5 | Their frames in the profile; not timed |

The profile of 100 half-core nodes before them, in µs per message:

| Work | µs | Why it stays |
|---|---|---|
| RocksDB: reads 51, inserts 16, flushes and compactions 36 | 103 | Every access misses the processor's caches. An append-only store would save an estimated 35, for a new design of reclamation, splits and transfers |
| Sending to peers, nearly all in the kernel | 49 | It follows bytes as much as writes: 32 KB per message, mostly bodies |
| `Rpc`, with parsing and encoding | 28 | |
| All classes of `delivery` | 16 | Opaque bytes through relays could save only a part of this and of the row above |
| Any other class of Raft, partitions or membership | Under 12 | |

Outcomes that travel with the next round's requests would save about 13 µs, and block each partition's queue for two rounds. They were not built.

## Idle CPU

Five idle nodes, two minutes after their start, used 2.4% of a core each: the event loop 1.3%, with 55 wake-ups a second, and the compilers 0.8%. Of the loop's time, heartbeats take a third, the admission tick a sixth and the Raft tick a seventh.
Skipping the membership plan removes about 3% of it. The 1% seemed to need slower failure detection. [It does not](idle-nodes.md).

## Frames by method

Twelve real nodes in a grid of 3 by 4, saturated at 330 messages/s each, with long rounds at the hops and data on tmpfs. Frames per node and second, with responses, for 30 s:

| Witness checks and leader lookups | Raft | Commands and openings | Log appends | Heartbeats | Relays and leaders | Offloaded scoring | Queries | Body reads | Index |
|---|---|---|---|---|---|---|---|---|---|
| 60 | 55 | 51 | 51 | 39 | 33 | 25 | 19 | 17 | 12 |

A leader submitted 6.7 operations with deliveries a second, 99.9% of the indexed items had a summary, and the p99 of deliveries was 2.4 s.

The witness checks were a surprise. A request that runs as a query or a command started its check at once, although a first login and a `SELECT` of new mail run as commands.
A loaded node now starts the check after the result, while most of these requests need none. A check that starts later proves the same. By the counts that saves up to 28 of the 362 frames, and costs a `STATUS` a round trip; it was not timed.

## The second attempt

The goal was 40% of the fifth of a node that Raft, mailbox state and peers take among 300 nodes, or 8 points. **About 5 are expected, and none is measured at that size.** A frame is priced at 75 µs, from that run's profile.

| Change | Points of a node's CPU among 300 | Basis |
|---|---|---|
| [Hops that follow long rounds](linger.md#hops-that-follow-long-rounds) | 1 to 1.8 | 14 operations a second then; 3.5 to 6.7 in smaller clusters now |
| [Fewer and cheaper reads of the store](state-store-cost.md#cold-reads-on-300-nodes) | About 1 | Profile; the iterator was timed |
| Periodic work, [which grew with the cluster](delivery-relay.md#moving-leaders-among-1000-nodes) | 0.8, and about 4 among 1,000 | Profile |
| One request for a first login, and deferred witness checks | 0.8 | Counts. Both depend on sessions that write, as the benchmark's do |
| One relay per row that follows a moved leader | Under 0.5 | Simulation |

What remains has no large part: sending and receiving take 3.5 points, flushes and compactions 2.2, and ten kinds of frames each have under a fifth of all.
An append-only store was not built. It could save at most the 3.3 points of inserts, flushes and compactions, less its own index.

## The third attempt

The goal was 7 points of a node's CPU among 300. **About 2 are expected, from [compactions](state-store-cost.md#files-that-stayed-in-level-0), and up to one more from [long rounds](linger.md#faster-writers-left-the-long-rounds) once nodes are faster.**
Both came from comparing the nodes' metrics with each other. The merged profile showed neither.

That profile is flat. Outside system calls and RocksDB, no method between the score and the replicas has 0.5% of the CPU. These were not built:

| Candidate | Its whole share, in points | Why not |
|---|---|---|
| Open addressing in `EntryCache` | 0.6 | A hit would still touch five cache lines |
| Arrays for routes and RPC registrations | 0.3 | They save one or two of several cache misses |
| A timer wheel for RPC timeouts | 0.3 | A second kind of timer |
| Pooled buffers for frames above 1 MiB | 0.1 | The pool would retain more memory |
| Whole filters in RocksDB | 0.4 | [They outgrow the cache](reader-sessions.md) |
| Cycles whatever the idle time | Unknown | The nodes' CPU was idle for 4-8% of the overload, so 19% of the samples had no cycle, and the mean was 9 ms. Those nodes synced the Raft log 35 times a second instead of 20. But IMAP's p99 was 420 ms of 500 already |

### The cost per second among 1,000 nodes

At half of peak, a quarter-core node accepted 44 messages and sent 484 frames a second. From its counters, with responses:

| Relays and leaders | Body reads | Heartbeats | Offloaded scoring | The rest: log appends, Raft, readers and the index |
|---|---|---|---|---|
| 111 | 68 | 40 | Up to 19 | About 245 |

The first column is 1.26 requests per message: a writer with 34 deliveries in a round and 31 relays has almost nothing to merge. Long rounds would halve it and add 0.6 s to each delivery, whose limit at that load is 2 s. Nothing was changed.

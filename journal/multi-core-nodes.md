# Multi-core nodes

## Problem

One event loop owns a node's log, Raft groups, mailbox state and transport. The target is 90% of a one-core node's peak
per core at eight cores, with no thread that would saturate below 32 cores. Both parts are missed, and the design below is not built.

## Measurements

`bench peak --hosts a,b,c --pin --cgroup DIR --node-cores C --duration 20s`, with `inbound` and readers, on the same three 8-core
virtual machines. Each column is one run, after a warm-up of 40 or 60 s. The heap is 1 GiB for one core and otherwise 4 GiB.

| Cores per node | 1 | 4 | 6 |
|---|---|---|---|
| Peak per core, messages/s | 678 | 557 | 406 |
| Against one core | | 82% | 60% |
| CPU utilization | 98% | 74% | 60% |
| CPU µs per message, with postponed writes | 1,695 | 1,668 | 1,721 |
| JIT compiler's share of the CPU | 10% | 6% | 6% |
| Refused share of the offered mail | 0 | 13% | 16% |
| Acknowledgment p99, ms | 180 | 254 | 717 |
| Cores that the event loop uses | 0.49, with SMTP | 0.58 | 0.63 |

A message costs the same at every size. Larger nodes lose because they refuse mail while cores are idle. At six cores,
timers on the loop were 11-14 ms late on the two nodes that refused most, and 4 ms on the third.

The six-core figure may be too low: the generator had two cores, and its lag had a p99 of 88 ms. Eight cores would have left it none.
The one-core run had more compilation, but 5% smaller messages because it refused no spam.

## Threads

Mean shares of three 14 s profiles, one per four-core node. The last column is the inverse of a single thread's share.

| Threads | Count | Share of the CPU | Saturates at this many busy cores |
|---|---|---|---|
| Event loop | 1 | 19.7% | 5 |
| `log-write` | 1 | 4.2% | 24, or fewer, because it also waits for fsync |
| `index-commit` | 1 | 4.1% | 24 |
| RocksDB compaction | 1 | 2.1% (3.0% at six cores) | 33 to 48, with a nearly empty store |
| `raft-wal` | 1 | 1.3% | 79 |
| SMTP and IMAP sockets, TLS | Half of the cores | 24.1% | |
| Workers: compression, scoring, inversion | Two per core | 23.3% | |

| Part of the event loop | Share of the CPU | µs per message | Can be divided by |
|---|---|---|---|
| Mailbox commands | 3.2% | 43 | Partition |
| Writes to the state store and its cache | 2.6% | 35 | Partition |
| Applying deliveries | 1.8% | 24 | Partition |
| Mailbox queries | 1.4% | 18 | Partition |
| Raft protocol and its log | 1.7% | 22 | Partition |
| Sockets and frames between nodes | 3.0% | 40 | Connection |
| Message log: appends and reads | 2.0% | 26 | Stream |
| Admission, queues, delivery routing, RPC and task hand-offs | 4.0% | 54 | Stream |

## Small changes that were considered

| Change | Upper bound from the profile | Why it was not made |
|---|---|---|
| Write the store's cache back on another thread | Under an eighth of the loop | A read must then also search the batch in flight |
| Run queries on snapshots, outside the loop | 7% of the loop | Opening a snapshot copies the dirty entries under the store's lock |
| Move all RocksDB calls off the loop | 24% of the loop | State machines read synchronously |
| More threads in a pool | Nothing | No pool is near saturation |

Together they would move the loop's saturation from five to about seven cores. Lock contention was not profiled.

## Design for sharding the loop

Nodes refuse mail once the loop is about 60% busy, so a node needs one loop, or *shard*, per three cores: 11 for 32 cores.
With one shard, everything stays on one thread and a small node pays nothing.

| Owner | State |
|---|---|
| Node loop | Membership, heartbeats, peer health, the map group, takeover decisions and the admission cutoff. It publishes the map, health and cutoff as immutable snapshots |
| Shard of a partition | Its `Replica`, state machine, outboxes, watchers and deferred ranges. Each shard has its own `RaftContext` and `WriteBackStore`, over the one RocksDB |
| Shard of a stream | Its `DurableSource`, admission window, `StreamWriter`, `DistributedQueue`, `Resequencer` and `DeliveryRouter`. On a holder, that stream's `LogReplica` state |

Each step can be released and measured by itself:

1. **Partitions.** A node assigns its partitions to shards at each start, so no format changes. The WAL stays one file
   with one fsync for all groups; shards hand it encoded buffers. A WAL segment is deleted only after every shard has written
   its cache back and RocksDB has flushed. An operation's batch includes its applied index, so a crash still leaves a prefix per
   partition. This takes 54% of the work from the node loop, which then saturates at 11 cores.
2. **Streams.** Each shard writes its own stream, and a client connection stays on one shard, which keeps its order. Partitions
   already deduplicate per stream. Holders now regard any epoch but a writer's `currentEpoch` as ended, so the heartbeat
   must list all open epochs: a new wire version. Each shard gets its own segment files and `log-write` thread. Shards merge
   their deliveries once per round, so the number of requests between nodes stays the same.
3. **Transport.** Each shard opens its own connection for large frames to each partner. The node loop keeps the small frames,
   and forwards them by group or stream without decoding the payload.
4. **Other single threads.** One `index-commit` thread per shard, and RocksDB background jobs in proportion to the cores.

Shards communicate only through `EventLoop.execute`, in batches. `NodeEnvironment` supplies the list of loops. The simulation runs
them all on its one thread, in an order drawn from the seed, with one random source per shard. It also draws the shard count at
each start, and asserts that only the owner touches an object. `LoadMonitor` reports the largest delay of any shard.

| Risk | Response |
|---|---|
| A node has about 12 replicas, and Zipf recipients load them unequally | Assign by measured load. `planned_node_count` gives a new cluster more partitions |
| More streams mean smaller batches and more fsyncs | Fill one shard before using the next for new connections |
| A takeover and a checkpoint exist per stream | Measure the heartbeat's size and the failover time with 11 shards |

The alternative needs no code: one node per three or four cores, all in their machine's failure domain. It multiplies the JIT
compiler's work and the number of nodes, and [the peak per core falls with that number](../docs/scale.md#limits). It was not measured against one large node.

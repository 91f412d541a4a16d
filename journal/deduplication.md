# Deduplication and order

## Problem

Writers retry, takeovers repeat a writer's work, and a paused writer resumes. Each message must reach each mailbox once
and in connection order, with bounded state and no timeout.

## Decisions

- **One record per message and partition.** The record carries all the message's keys in that partition and is applied
  atomically, so the state is a set of sequences per stream, not per mailbox. The cost: a partition cannot be split
  without copying that state to both halves.
- **Ranges instead of a watermark plus a set.** The writer's watermark is one more range, `[0, watermark)`. It is
  applied after the deliveries of its own request, so the stored set is normally a single range.
- **One outstanding request per partition.** Pipelining would need sequence numbers between requests, since Raft
  routing may reorder them. A request that is always a prefix of the queue gives I7 with no further mechanism, and a
  64 KiB request per round trip is far above one node's rate for one partition.
- **Floors travel with deliveries.** Broadcasting each closed stream to every partition costs 4,000 Raft operations per
  restart at 1,000 nodes. The sealing node attaches the floor to its next request to each partition instead. If it
  stops first, a partition keeps a few bytes until the next floor of that writer.
- **Client commands** (flags, expunge) use the caller's stream as their session, so the same floor removes their state.

## Attempts

Counting attempts per record costs a round trip per recovered record, inside a 3 s takeover target. A takeover registers
once per pass instead, and only the successor of a dead attempt pays per record.

The first version stored attempts in a Raft partition. In `TakeoverTest`, a request that kills its process then killed 7
processes of a 5-node cluster: each death took that partition's leader or majority away, and attempts went unrecorded.
Attempts now live in the memory of all reachable holders, and every exchange spreads all of them. That needs no
majority, and the same exchange tells whether an attempt's process is still alive.

## One entry for 128 writers

On 300 nodes a batch has 1.1 deliveries, so 0.83 of a replica's 2.3 RocksDB writes per delivery were applied sequences. Nearly every such set is one range from 0.

| Option | Verdict |
|---|---|
| A decoded table in memory, a delta per operation and snapshots | Not built. Detached executions, state transfers and followers that [copy writes](copied-writes.md) would all have to keep it current |
| Entries that stay in the cache until a flush | Unsafe: see [the state store](state-store-cost.md#not-built) |
| **A slot of 16 bytes per writer, in blocks of 128** | Chosen, as format 9. Any other set, and a writer's earlier stream, keeps its own entry. An operation copies and writes a block once |

The step benchmark with 300 writers and 1 to 200 batches per operation, of which 5% had a gap. Both formats shared one CPU. CPU µs per delivery on one replica, in two windows of 400,000:

| | An entry per stream | Blocks |
|---|---|---|
| Deliveries and commands, which share the write-backs | 15.3; 13.6 | 13.1; 12.7 |
| With queries, flushes, compactions and garbage collection | 24.3; 23.2 | 21.7; 22.3 |

That is 4% to 11% of the state's cost, or under 1% of a node. The estimate had been twice that: a rewritten key's position in the memtable is probably cheaper to find than a new message's.
Written bytes are equal, because the memtable had already dropped the older versions.

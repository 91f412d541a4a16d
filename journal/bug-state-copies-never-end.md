# KB1, KB3: state copies that never end

**Found by** a developer, in the [run with 100 million deliveries](stored-mail-growth.md#state-copies-that-never-end). A node with 6 GB to copy never
finished, even when idle (KB1). Under heavy writes, its copies restarted about once a second (KB3). The storage tester suspected that a failed copy is never deleted.

## Causes

- A write stall failed the write of a chunk, which aborted the copy.
- A stalled node drops Raft messages, so its replicas lost their leaders and probed again every 2 s. The end of a probe cancelled the copy, and so did a failed flush.
  This is why the earlier attempt, which only waited in `StateReceiver`, failed.
- The source forgot a copy after 30 s without a request, or after 896 KiB of changes between two chunks.
- Only the next copy deleted a failed one. A replica that caught up from the log instead kept it, with the header fields of mail that was expunged later.

## Fix

- A copy no longer depends on the Raft member: it continues across probes and storage failures. It ends if its source is declared lost, or the replica leaves or becomes the only voter.
- During a stall the receiver waits, repeats its request every 5 s to keep the source's session, and then requests the chunk again. It holds no finished copy either,
  because its source may lose data meanwhile, and the group may resume from an earlier entry.
- The source writes changes beyond 896 KiB to files, and sends them as chunks with an empty key range. Older receivers accept those, so no format version is needed.
- The source reads chunks on a thread of its own, because a flush blocks the background thread during a stall.
- A replica deletes its unused generation after every copy and every start, and retries until that succeeds.

A first version with files still failed the burst test. Appended entries lie ahead of the copy, and the state grew faster than 128 KiB per paced round trip.
A range now grows up to 512 KiB until it has made up for all changes.

Rejected without a trial: a larger buffer only moves the limit. Dirty key ranges in memory merge into the whole state when thousands of mailboxes change.
Slowing the writers would let one slow follower cost more than its share.

## Tests

`StateTransferTest`, in the simulation: repeated stalls, a stall of 45 s under load, bursts, a damaged file, and partial copies.

## Cost

- A source can use disk space for changes, within the bound in `docs/partitions.md`. Each node has one more thread.
- A copy still causes stalls, during which its node acknowledges nothing for its other groups.

## At 6 GB

Three nodes on one overloaded 8-core machine, 5.9 GB of deliveries with random subjects of 880 bytes, and one node without `state/` and `raft/`. One run each, without mail load.
The fixed build did not have the growing range yet, which acts only under writes.

| | Result | Failed copies | Logged stalls |
|---|---|---|---|
| 09183ccf | No partition copied after 300 s | 383 | 26 |
| With the fix | All copied after 311 s | 0 | 1 |

## Under writes

KB3 was not repeated at its 100,000 deliveries/s. Larger records gave the same failure at a lower rate: 128 connections sent random subjects of 880 bytes, each to 100
mailboxes of one partition. Three nodes shared three cores of an overloaded machine. After 110 s, one started without `state/` and `raft/`.
An `erasure_period` of 3 minutes shortened the Raft log; with the default, a first run needed no copy. One run each:

| | Source's `state/` at that start, MiB | Deliveries/s during the copy | Failed copies | Result |
|---|---|---|---|---|
| 09183ccf | 1,117 | 900 to 6,200 | 130 | 92 MiB sent in 150 s. Not caught up 60 s after the load |
| 617a72ce | 817 | 600 to 12,600 | 0 | 1,932 MiB sent under load. Caught up after 160 s |

The fixed build missed the script's timeout of 150 s too. The load then stopped, and the next check, 0.4 s later, passed. So the run shows that the copy no longer restarts,
but not that the replica then keeps up with the load.

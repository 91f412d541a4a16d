# Splitting partitions, and format versions

## Problem

Three nodes get 12 partitions, so at most 36 nodes could ever hold mailboxes. Creating 204 partitions
[lowered a small cluster's peak](stored-mail-growth.md#more-partitions-by-default) in every pair of runs, and does nothing for
existing clusters.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Many small shards per Raft group | Deduplication and outputs per shard cost what many partitions cost |
| Each replica forks its state at one log position | The keys are unavailable while gigabytes are copied, and the fork interacts with WAL replay, state transfer and recovery probes |
| Stop the keys, copy them, start them | The same outage |
| Move one key at a time | Deduplication is per message and partition, so each key would need its own applied sequences |
| **The child is an ordinary new group that copies from its parent through queries and operations** | Chosen. Consensus does not change, and all progress is replicated state |

The change log is a table that sorts after the copied ones, so the child's whole progress is one key, and no snapshot is needed.
The child keeps the parent's output sequences, with gaps, because mailboxes store them. Its index is built from the bodies
before the handover, since splitting Lucene segments would need a new method of every deferred store.

Pending outbox items were the difficult part. Waiting for them to drain deadlocks if one is for a moving key. Both halves now
send them under the parent's id, which the targets already deduplicate for a former leader.

## What failed

The longest delivery while 4 simulated nodes grow to 40 (`RebalancingTest`, limit 2 s). One seed; each row includes those above it.

| Change | ms |
|---|---|
| The map leader learns of complete children by its health poll | 3,599 |
| The child's leader asks at once, and the new map is announced to all nodes | 2,096 |
| Divided queues skip the linger, and the split is polled every 200 ms instead of 500 | 2,262 |
| Every map is announced while children are pending | 2,526 |
| Leader hints outside the copyset are dropped, and a failed hop's hint is kept | 1,350 |

The last two maxima were not at a handover. Each stale hint on the path of a delivery costs a round of 600 ms. The fourth change
instead cut the three doublings from 40 s to 23 s: a new group waits until all nodes report one epoch, and slot moves kept raising it.

- **The cleanup waited for the parent's deferred stages**, so that no release overtook a moved output. That took a 60 s commit
  per doubling, and seed 437 timed out. The handover now moves the releases too.
- **The first run on real processes missed 40,679 search hits**, after 3,000 seeds had passed. Lucene deletions named a mailbox and a
  sequence but no partition, so the parent's cleanup also deleted the child's documents on the same node. The simulation's store is
  a map per partition, and could not show that.

Queries now name the partition too. Otherwise a pending child's documents would give false hits after its parent has lost
outputs with two members. That adds one term filter to each search; its cost was not measured.

## Format versions

A handshake with ranges of wire versions lets two releases talk, but says nothing about what a third node, or the same node after a
downgrade, can read. The map therefore has one number, which its leader raises to the minimum that all nodes report. A command that
finalizes an upgrade would keep a downgrade possible for longer, but would be one more step to forget, and the keyed stage's version
already switches by itself.

## Checks

| Run | Result |
|---|---|
| 3,000 fault seeds, a fifth with splits, before the changes in the first table of [What failed](#what-failed) | Passed |
| After them: 200 seeds of a double loss during a split, and 400 random graphs, half with splits | Passed |
| 3 to 300 simulated nodes under load, without faults | Passed |
| Real processes on one 8-core host: 3 nodes of 0.1.0 grow to 8, then a rolling upgrade and 12 to 24 partitions, with a kill and a backup | The history check passed: 95,657 accepted, p99 to the mailbox 1.42 s (1.75 s in the 52 s split). 13,371 older messages kept their UIDs, bodies and search results |
| Seeds 1 to 800 on fa08bdc | 59 and 105 failed, without a split |

The older build of the rolling upgrade was the same code with format version 0. The peak and the idle cost were not measured.

In seeds 59 and 105, a record without an intact copy on its pair kept its segment from compaction, so its expunged neighbours were
never erased. Compaction now moves its bytes unverified. Storing zeros, as repair does, would destroy what is left of the record.

A review found that the parent's cleanup could remove an output before the index had applied the deletion that preceded it. The
cleanup now keeps such outputs.

## The steps of a split

| Step | What happens | Waits for |
|---|---|---|
| Plan | The map gains a pending *child* for each partition, on the same nodes | Every node that is not declared lost to answer and be caught up; all slot moves; [format version](../docs/operations.md#upgrade) 1 |
| Copy | The child's leader reads the entries of its keys from the parent, in 128 KiB chunks, and then a log of their changes. The deferred stages run on the copy at the priority of repair | Majorities of both partitions |
| Handover | One operation of the parent adds its deduplication state, outbox and the child's releases and failed items to that log, and rejects the child's keys from then on | The child's deferred stages to be under 30 s behind, which they are not during an overload; outbox, releases and failed items below 8 MiB |
| Activation | The map routes the keys to the child. Writers divide their queues, and waiting commands and queries continue | The map group. The keys are unavailable from the handover until then |
| Cleanup | The parent deletes the entries, the log and the deferred results of the moved keys | Each member of the child |

# Changing the cluster map

## Problem

Joining, draining and replacing nodes must move partitions and stored bodies without ever making two members of a
copyset unavailable. Body references name a copyset and two slots, and must stay valid.

## One operation: move a slot

Considered on paper: adding copysets for new nodes and reassigning partitions to them. A partition then changes all three
members at once, stored bodies do not follow, and replacing a dead node needs slot replacement anyway. With slot
replacement as the only operation, join, drain, weight changes and repair are one planner over one mechanism. Its price was
a fixed copyset count, until the split described below. Full copysets cannot be retired.

A cluster that is planned for ten times its size repeats the same member triples ten times. Drawing 40 distinct copysets
per node would give a node of a 30-node cluster nearly every other node as a partner.

Four slots per node do not divide by three at 5 nodes: 7 copysets put 5 slots on one node and 4 on the others, and 6
copysets give 4, 4, 4, 3, 3. Small clusters therefore use three slots per node, which is exact.

## Planning

A slot moves from `s` to `t` if `(slots(s) - 0.5) / weight(s) > (slots(t) + 0.5) / weight(t)`. The half slot makes the
rule its own hysteresis. A target waits for the most loaded source instead of taking from any free one, because a slot
taken from the wrong node has to be replaced later. `MovePlannerTest` counts the moves: draining one of 30 nodes takes
exactly its 4 slots, and doubling 30 nodes or growing them to 300 stays within 5% of the minimum (60 and 1,080).

The leader polls every node instead of receiving reports. That is 200 small requests a second at 1,000 nodes, and the
controller needs no state that a new leader would lack.

## Growth beyond the planned size

With a fixed copyset count, a node had no slot beyond three or four times the planned size, and accepted nothing.

| Option | Verdict |
|---|---|
| Three or four times the partitions at creation | Not built. Hashing keeps all of them busy, so cheap idle groups do not help: a leader commits one operation per partition and interval, and the index works in ranges per partition. Every small cluster would pay for growth that few see |
| Split partitions | Not built. It needs a split of the Raft state, the deduplication state, the output sequence and the index coverage |
| Split copysets | Built. Three partitions on the same three nodes become three copysets of one partition. No group changes members and no body moves, and a cluster that does not grow pays nothing |

The split waits until nodes have under two slots, because it triples the slots and with them the partners. Growing 30
nodes to 300 unplanned stays within 5% of the minimum of 540 moves. Partitions still bound how evenly mailbox and index
work spread: at ten times the size, 360 replicas are on 300 nodes.

[Partition splits](partition-splits.md) have since replaced the split of copysets.

## Slow and full nodes

The first version put such a node in the draining state. Five of 300 simulated seeds then failed "every node accepts
after the faults end": the disk recovered and the node stayed drained. A node without slots is never slow or full, so
recovery cannot be observed, only tried. The node now asks to be replaced and withdraws the request after a time that
doubles with each relapse. The map holds no state for it.

## The map group is a register

The state machine stores a whole map and accepts any higher epoch. It needs no initial state, retries are idempotent,
and a group that lost its state is restored by the next proposal. The design called for deltas; a whole map of 1,000 nodes
measured 59,087 bytes, so they were not built. It would reach the 1 MiB limit of a Raft operation at about 17,000 nodes.

Declaring a node lost cannot go through the group, which may be waiting for that node. Declarations are a grow-only set
on heartbeats, committed later.

## What failed

The first test of automatic replacement never finished. The new member's recovery probe waited for every voter, the dead
one included, and only a declaration of loss released it. The probe now skips a voter outside the copyset when both other
members are voters: every majority of the three or four voters includes one of those two.

## A target that stays down

A move waited for its target until an operator declared that node lost. Simply choosing another target is unsafe: the old
one holds the second copy of the bodies that were written during the move, and a member that returns with an old disk must
copy from it. A move therefore has a list of sources, and a replaced target joins it.

## Another member that stays down

The target copied each pair from its peer, never from the source, which may be dead. If that peer stopped, the move could not
end, and the peer could not be replaced during a move. Only `declare-lost` ended that.

The pair's records from before the move are on the source, and the later ones on the target. So the peer is unnecessary,
unless one of those two disks was rolled back, which no node can rule out after a restart (I11).

| Option | Verdict |
|---|---|
| Cancel the move | The source becomes a target and awaits the same peer |
| Copy from the source whenever the peer is silent | Unsafe after a restart of either node: replacing the peer would drop the only copy |
| The target checks that it saw the move begin | Unsafe: a rolled-back disk has the old map too, so the new process also sees the move begin |
| The map records the target's process; the source remembers in memory that it left complete | Chosen |

With a dead source, the silent peer has the only copy, so no design can do without it. `SlotMoveTest` covers the copy from
the source and both restarts.

## Rare cases of a move, and the map group's intervals

If another member stops, the target copies from the source instead. But the move waits for that member, which may hold the only proof or copy of a write, if:

- the source is down, or has restarted since it gave up the slot;
- the target has restarted, or has replaced an earlier target; or
- the member stopped in the first seconds, before the target had caught up with it.

A move also waits for a source on which a [read error](../docs/message-log.md#read-errors) may hide a body that its partners lack, even while that source is down
([XL1](../docs/known-issues.md)), until the error ends or compaction deletes the segment.

**The map group's** leader polls all nodes' health every 5 s, or every second during moves, and plans the moves.
Requests never wait for it. Heartbeats carry the epoch, and a node that is behind fetches the committed map, 59 kB for [1,000 nodes](../docs/scale.md).
It keeps two checksummed copies.

`node check-stop` lists the partners that are down, catching up or missing files, and the moves in copysets of which the node holds data. With none, the node can stop.

**During a move.** A member that restarts meanwhile waits for the target, and for the source
unless it had [excluded](../docs/message-log.md#restart-without-a-member) it. A target that stays down, slow or full is replaced, and becomes a further source.

# Changing the cluster map

## Problem

Joining, draining and replacing nodes must move partitions and stored bodies without ever making two members of a
copyset unavailable. Body references name a copyset and two slots, and must stay valid.

## One operation: move a slot

Considered on paper: adding copysets for new nodes and reassigning partitions to them. A partition then changes all three
members at once, stored bodies do not follow, and replacing a dead node needs slot replacement anyway. With slot
replacement as the only operation, join, drain, weight changes and repair are one planner over one mechanism. The price is
a fixed copyset count: a node has no slot beyond about four times the planned size, and full copysets cannot be retired.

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

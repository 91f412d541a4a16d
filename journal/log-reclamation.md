# Reclaiming space in the message log

## Problem

The first log never freed a byte: releases stayed in their outboxes, and hedged appends and aborted uploads left copies.
Reclaiming a referenced copy loses mail, so every doubtful case keeps the copy. The alternatives below were rejected by
counterexample, not by measurement.

## Where releases are stored

Releases are sets of keys inside the batch header. They merge by union, so retries are harmless, and repair, which
already exchanges headers, carries them to a member whose disk was rolled back. A separate table would have needed a
repair protocol of its own. The cost on the append path is one point read per batch, and one counter update per commit.

## When the checkpoint is checked

The first plan checked the checkpoint during compaction. Then one member can drop a record, repair can pass the empty
slot to a member with an older checkpoint, and a takeover there waits for the record for ever. A member now defers a
release until its checkpoint covers the record. "Dead" then implies "finished" on every node, and scans use that.

## Finding the live batches of a segment

- Parsing the segment: one corrupt entry header hides all later entries, which would be deleted while referenced.
- A reverse index: one more write per batch on the critical path.
- Scanning the index once per round, for all selected segments together: chosen. A round costs time in proportion to the
  index, so the pause between rounds is four times their duration. Live-byte counters only select segments; a wrong
  counter costs space or work, never data.

## Discarding a takeover's copy

The plan was to discard it when its delivery was a duplicate on all partitions. That is unsafe: two takeovers can choose
the same pair and therefore the same location, and the other one's delivery may have been the first. The reverse is
safe, and is the common case: when the takeover's delivery was the first everywhere, it discards the originals.

## Leaving a pair

Heartbeats say whether a partner has repaired, but a former member is often no partner of its successor. It lists the
batches of both current members instead, and drops those that both have.

## A wrong guess in the test

The power-loss test first cut the power 1, 4, 9, 16, 25 and 36 disk operations after compaction began. The last three
timed out without any power loss, because the node was idle by then. The test now sends other requests until the fault
occurs, and also covers every count from 1 to 16.

## A release that nobody completed

Seed 40140 of 100,000 left a released body on disk. Member A had been rolled back and lacked one of three releases when
the last arrived, and confirmed it. Only member B marked the record dead, and B was rolled back next. Repair then gave
both all three keys, but only the arrival of a release compares them with the record. A member that has not finished its
repair now asks for a retry unless the record is dead. Comparing during repair was the alternative; it reads one record per
repaired release.

## Holding the disk reserve

The reserve was only a threshold of free space. When another process filled all disks for 15 s, accepted mail waited 17 s
because the Raft logs were not writable. A file now holds part of it, and is freed in two halves, since a process that is
still writing takes the first. Preallocating the Raft segments would not have covered RocksDB's flush.

## Copies that a crash leaves

A writer kept its pending discards in memory, and releases went to one location. After a crash, an expunged message could
therefore stay on disk for ever.

| Option | Verdict |
|---|---|
| Durable discards | A write per hedge, and no help for takeovers or for keys that refer to different locations |
| Send every release to all nodes | 300 requests per expunge |
| A periodic sweep of the batch headers that merges the releases of all locations | Chosen. A key releases a request once, wherever its copy is, so the union is exact. It adds nothing to the append path |

**Wrong guess:** that a record outside the checkpoint of a closed stream is unreferenced. A takeover can deliver it from a
holder that the sealing did not ask, and die before it publishes that. Only the partition knows, and it had deleted its applied
sequences at the floor. It now keeps them, one small entry per stream, and decides in one operation that also raises the floor.
Floors of 0.1.0 still delete, so such records from that time stay.

Chunks of an interrupted upload are in no header. An upload can also outlive its stream, so only streams of ended processes are
searched, once. Records are read only while some chunk is unlisted, and an unreadable one keeps all earlier chunks.

Both tests of `CopySweepTest` fail without the sweep. The simulation now searches the log files for bodies that every key has
released or none has applied. That check first failed 14 of 1,000 seeds. In the one that was traced, a wall clock had been set
back, which stopped the erasure passes. With that fixed, all of them passed.

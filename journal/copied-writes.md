# Followers that store the leader's writes

## Problem

On 100 half-core nodes, a message of the bad day took 1,640 µs, and followers spent 77 of them applying entries. Most of that was the first read of a cold mailbox,
which all three replicas made for each session's commands.

## Options

| Option | Verdict |
|---|---|
| The log holds writes instead of operations | Not built. The leader would execute uncommitted entries, on a state that it may have to discard, and every entry format changes |
| Followers apply in large, late batches | It saves no read: consecutive commands are for different mailboxes. Batching pays for [frames and fsyncs](follower-batching.md) instead |
| A third member that only keeps the log | Not built. Beyond the chosen design it saves that member's inserts, flushes and compactions: about 24 µs or 1.5%, from the profile. One copy of all flags and folders is worth more |
| Followers execute with the leader's reads | Not built. It saves only RocksDB's part, and a wrong read of the leader would reach all replicas |
| Both followers get the writes with the commit index (2d7c1577) | Built, and replaced. See below |
| **One follower executes, and the other gets the writes that it has confirmed** (55428c80) | Chosen |

A follower learns of a commit only with the next request or heartbeat. By then the leader has applied the entry, so the writes can travel along. Logs keep the operations, and
the writes are a cache: a follower that lacks them executes the entry. No format changed, and b4d3e84c ignores the field.
The state checksum is a CRC chained over exactly these bytes, so one computation shows that they are intact and follow the same history.

## The first design weakened I14

Both followers adopted the writes, and executed only every 16th entry. The guess was that a sample finds a nondeterministic stage soon enough. It does, but until then the leader's wrong
results reach all three replicas, and a single wrong read is never reported. An independent test showed it: `leaderThatDivergesUnderLoadIsOutvoted` ended with
the wrong value on all three. Executing the first 256 entries after each start (ddcea441) covered changed settings, but no faulty machine.

Now the leader holds the writes until the other follower's heartbeat shows an equal checksum. Two of three members then agree, and would outvote the third in any case.
So no sample is needed, and the vote is as strong as before. The price is half of the gain, and a receiver that applies about two heartbeats later.

Holding back the receiver's commit index had a defect, which the same independent check found: it could hide a committed membership entry, and MicroRaft supports only one that is uncommitted.
200 seeds of `RaftFaultTest` and 200 scenarios had passed. The index now always includes the last applied one.

## Gain

The [step benchmark](state-store-cost.md#method) with 1 to 200 batches per operation. One process gave the same entries to a leader and two followers, each with its own RocksDB. CPU µs per
delivery on one replica, with its share of commands, without flushes and compactions. Two windows of 300,000 deliveries; the copying follower still executed every 16th entry.

| | Deliveries | Commands | Sum |
|---|---|---|---|
| A follower that executes | 7.5; 6.0 | 9.3; 6.8 | 16.7; 12.7 |
| One that copies | 1.9; 1.6 | 4.2; 3.3 | 6.1; 4.9 |
| The leader's encoding | | | 0.7; 0.5 |

The copying follower's time is mostly inserts into the memtable, which whatever entry fills the write-back cache pays. The writes add 475 bytes per delivery to one link.

On the 100 nodes, the first design left 41 µs per message for executing entries on all replicas, against about 75 before; other changes removed commands in between.
The chosen design has not run there. It should save about 20 µs, or 1.3%.

Below 60% of CPU utilization nothing is copied, so that followers of a quiet group apply at once.

## The charge for postponed writes was noise

That run charged 315 µs per message for postponed mailbox writes, and the cause seemed to be this cold read. But the probe's `UNSUBSCRIBE` has counted no delivery since version 2 of the stage.
µs per command and replica, in six rounds of 500 cold mailboxes on a store of 500,000 deliveries:

| Command | With mail | Without |
|---|---|---|
| `UNSUBSCRIBE` | 127; 64; 59; 40; 57; 53 | 54; 44; 48; 39; 54; 52 |
| The first change of INBOX | 76; 119; 109; 95; 97; 88 | 84; 63; 51; 53; 46; 66 |

The first row's difference decays with the JIT compiler's work, because mailboxes with mail always went first, as in the probe. 25 ms of other work per node and round give 315 µs. The probe now runs in the order
A B B A, and reports the range of its rounds. That is a change of method. The first count itself costs about 45 µs per replica, at a folder's first change, and the probe does not charge it.

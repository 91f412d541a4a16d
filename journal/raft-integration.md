# Fitting MicroRaft into one event loop and one log

**Problem.** A node hosts about 12 groups within a few dozen threads and about 200 MiB. MicroRaft 0.9 was the only library evaluated that fits and runs in a seeded simulation.
But it syncs per group and synchronously, keeps its log on the heap bounded by count, holds snapshots on the heap, and has timers per group.
Unless a number is given, the rejected options below were rejected by reading its source, not by building them.

| Question | Chosen | Rejected, and why |
|---|---|---|
| One fsync for all groups | Hold back only votes and acknowledgments. The leader sends at once and reports its own durable index later | Holding every message and every apply: two fsyncs in series, and a leader's slow disk delays each commit |
| A follower behind the library's log | The library decides when to send; we fill the request from our WAL | A separate catch-up protocol: a second way to apply entries, chasing a moving window |
| Snapshots | Empty. A state transfer fills a second key range, switches with one write and restarts the library's node | Deleting the old state first: the replica would count as an empty disk for the whole transfer |
| A follower whose log is shorter than its match index | Reset the match index. The probe's vote restriction gives the safety | Rejoining under a new member id, as first designed: three membership changes for no further guarantee |
| Votes on disk | Not stored: a restarted member counts as having voted in its term | |
| Idle cost | One 100 ms tick per node; group heartbeats inside node heartbeats | The library's timers and messages per group |
| Commit notifications | Dropped; the next request or heartbeat carries the index | Sending them doubles the messages per operation |

The cost is that we use MicroRaft's implementation classes (`RaftNodeImpl`, `LeaderState`). An upgrade needs a reading of its changes.

## What the simulation found

| Symptom | Cause | Fix |
|---|---|---|
| A group catching up forever (1 of the first 30 seeds) | A new leader refused state transfers until it had committed, and needed one to commit | Any applied state may be copied |
| An acknowledged operation lost (1 of the first 30 seeds) | Replay stopped at a segment's first bad record, so old bit flips on two nodes each cost the rest of a segment | Search for the next valid record; checksums cover the position |
| No leader forever (1 of 200 seeds) | The library ignores the term in a refused pre-vote, and the others were not allowed to campaign | Adopt that term |
| No leader forever (whole-cluster seed 2434) | Only a learner held the best log, and voters waited for a candidate with it | Only voters' logs and applied positions restrict votes |
| A full copy after a 15 s absence with a small budget | Equal index budgets per group, with half of the load on one group | One budget; the largest group is trimmed |
| Failover of up to 2.7 s | Split votes, because ticks coincide. The first guess was the request router, wrongly | A random delay within the tick |

Slowest request per run, 40 runs with a paused or killed leader: 0.73 to 2.67 s without the random delay, 0.73 to 1.03 s with it.

Two further traps came from reading. With four voters the library commits on two, so a probe must then reach all of them.
With `commitCountToTakeSnapshot` of 20 or more, the first snapshot after a restore can claim entries that the log does not hold.

## Latent damage in the log

3 of 5,000 seeds lost acknowledged operations. In each, a bit had flipped in one node's WAL without anyone noticing, another node was rolled back later, and then the first lost power before its store was flushed.
A node now flushes its store whenever a peer probes it, since that peer may have lost its copy. The same 5,000 seeds then passed with the test unchanged.
The flush also changes each seed's schedule, so 0 against 3 is modest evidence. It only narrowed the window.

The root cause is that a member could not tell that it had lost records: a damaged tail looks like a torn write. A repeated probe then lowered the vote restriction without a trace.

| Option | Outcome |
|---|---|
| Treat every skipped byte as a loss | Rejected: each power loss tears a write, so a power loss of all nodes would replay every partition |
| A later record in the WAL vouches for the earlier ones | Rejected: one bad sector takes both, and it misses a truncated file or a damaged store |
| Correct single bits from the CRC | Rejected: it would satisfy the simulation, but devices lose sectors |
| High-water marks in a file of their own | Chosen, for detection. Two fsyncs a second; 0.1% of the CPU at peak |
| Scrub the current segment, and checkpoint on damage | Chosen, for prevention. 0.1% of the CPU at peak |

A mark beyond every log is not enough by itself: the entry may have been on one member only. The replay starts only if two voters could have lost it.
A replica also stores the best position that its probe found, so a second rollback is noticed even after it restarts.

The next 5,000 seeds lost nothing, but three did not recover. In two, a node reported a map epoch and crashed before anybody had stored it, and a probe waited for that epoch forever; it now asks again.
In the third, one node had created a group with other initial members than the rest, and was elected. A candidate with an empty log must now be one of the voter's own initial members.
All 5,000 then passed.

## A state transfer that outlasts the log

A copy from one snapshot needs the entries that follow it, so under load a long copy started again forever. Pinning the WAL would make disk use and the index of positions unbounded.
Instead, each chunk comes from a new snapshot and carries the writes to the keys already sent. Repeated writes to a key merge, and no snapshot outlives its chunk.

## CPU per operation

Once each leader merged its deliveries into one operation per interval, a profile of 5 one-core nodes on the `corpus` mix left little in the protocol.
Applying entries took 9.3% of all CPU and the WAL's thread 2.4%. MicroRaft, parsing and the tick took under 1% together. So the number of fsyncs was the only target.

A saturated node now spaces its fsyncs 15 ms apart, and the entries of all its leaders share them. The spacing was switched every 20 s within one saturated run; the shares exclude the JIT.

| Share of CPU, last three windows each | Without | With |
|---|---|---|
| WAL thread | 4.58%, 3.97%, 3.86% | 2.55%, 2.26%, 2.24% |
| All TCP sends | 10.3%, 9.4%, 9.0% | 9.1%, 8.3%, 8.6% |

The spacing was later doubled to 30 ms, together with the other lingers. It adds up to that much to a commit, under saturation only. Heartbeats report the spacing, so that a busy node does not count as slow.
Reusing segment files would avoid block allocation and the inode's sync, about 1% in the first profile. It was not built, because replay would then have to search stale bytes for records.

## A checkpoint that looked like a full buffer

Once operations were merged, 2 of 4,000 whole-cluster seeds never finished a replay. With the smallest memory budget, one operation was larger than a segment, so every write ended in a checkpoint.
The checkpoint counted against the WAL's buffer, and a node with a full buffer dropped all messages, acknowledgments too. Each commit then waited for a retransmission.
Ending the drops in the middle of the stuck runs confirmed this. The first test, with equal disks, passed without the fix; with unequal ones its p90 fell from 533 to 16 ms.

## Rules and constants of the implementation

**A command's deadline.** The sender derives the deadline from the time in the leader's last answer, and allows for a leader's clock that is 10% slower; wall clocks play no part. The leader refuses a command after its deadline, and refuses queries while an expired command is uncommitted.

**A query.** The sender asks the leader for the result and, at the same time, another member for its term. The result counts if that member has the leader's term
and is a **witness**: a healthy voter that forms a majority with the leader.
After 25 ms the sender asks the other witness too. If a request may run as a command and most do, a loaded sender asks only after the result. If none confirms, or the voters are changing, the leader confirms its role with a follower first.

**Late requests.**

- When a request is 400 ms late, the sender asks the other members who leads, and repeats the request if the answer has changed. Lookups and retries back off, and avoid members that answer slowly.
- The sender also probes the receiver of a late or failed request. If that stays silent for 2 s, another member relays the requests and holds the watches, until a probe succeeds. One failed link therefore makes no partition unavailable.

**Applying entries on several cores.**

1. A group's `ApplyQueue` holds its committed entries and confirmed queries, in order.
2. One thread at a time computes their writes and results, without changing the state.
3. The event loop stores the writes, wakes watchers and answers.

The event loop discards that work and runs the queue itself for a new term, a change of members, a member that stops, or a queue beyond the group's memory budget.

**The apply backlog.** The backlog outlasts a restart. It ends at 256 segments, at a third of `erasure_period`, or when less than
4 GiB are free; the node then applies two entries for each new one, as it does once it has its CPU again. A damaged entry of a backlog restarts the node.

**Storage.**

| Directory | Contents | Bound |
|---|---|---|
| `raft/` | Checksummed WAL segments, each for a minute at most unless nearly empty. One fsync covers the records of all groups | 17 segments of at most 16 MiB, or those of a [backlog](../docs/partitions.md#applying-entries) |
| `raft/high-water-marks` | Each group's most recent log position that is known to be committed, and the most recent one that the node has acknowledged to a leader. Replaced once a second while they change | About 30 bytes per group |
| `raft/*.changes` | Changes beyond 896 KiB that the receiver of a state copy has not fetched yet | For each copy: its size so far or 256 MiB, whichever is larger; a third of the free space; an age of a third of `erasure_period` |
| `state/` | RocksDB, without its own WAL. Each operation is one batch, which includes the applied index | The data |

A node syncs at once. The entries that arrive during an fsync share the next one.
A start replays the WAL into the state. Cached entries, uncommitted operations, the WAL's buffer and the index of the WAL share a tenth of the node's memory budget.
The heap holds unwritten changes, recently read entries and small scanned ranges, in 2% of that budget. A scan within one key's state
skips the files that lack the first 16 bytes of the key. Other reads block a thread, so `state/` belongs on an SSD.
A follower that does not answer gets only empty requests, so it costs the leader no further memory.

A new group elects its first leader once all three members have stored its members, so a node that lacks them has lost data.

**After a long absence.** The replica copies the leader's state in 128 KiB chunks, pausing after each for as long as it took. Each chunk also carries the changes to the part already copied, so the copy ends current and needs no old WAL. The old state stays until then. A write stall pauses the copy, and a failed copy is deleted.

**A damaged WAL record.** Scrubbing verifies the current segment at 1 MiB/s, and replaces a damaged one with a checkpoint and a flush of the state. A record that a start finds damaged is skipped, and its group catches up as after a rollback.

**A RocksDB write stall.** No write waits for RocksDB, so the node keeps answering; its cache holds the writes that were under way. After a full disk or a failed fsync, the WAL rewrites the same records every 500 ms.

**A replaced member.** The move ends when the new node has flushed the change that removes the old one.

**Possible losses.** When acknowledged operations may be gone with lost members, every replica calls `GroupStateMachine.applyPossibleLoss` at the same point of the log, and deliveries are replayed from the message log.
The same happens when a member's mark is beyond every log, and two voters have not caught up since their start.
If that entry is known to be committed, both have lost it, and UIDVALIDITY changes. If it was only acknowledged, it may have been on one member, so UIDVALIDITY changes only if the replay finds a lost delivery.

**Outboxes.**

| Step | Rule |
|---|---|
| Queue | One per vertex and direction, with a channel of consecutive sequences per target partition |
| Send | The leader runs an emitted item through its edges and stateless stages, and sends each channel in order, through the relays of ordinary deliveries |
| Apply | The target stores the last sequence of each channel, and ignores repeated items |
| Delete | The leader replicates its progress four times a second |

**State checksums.** The WAL records a group's checksum, half a second after a group's last entry at the latest. A start compares it before it writes the result of a replay.

**Elections.** A leader steps down after 1.2 s without a majority (5 s if its followers are slow, 15 s if they are stalled); while it has uncommitted entries, only answers to them count.
A candidate keeps its term and repeats its request until a voter refuses, so a vote counts however late it is. After a split vote, the wait doubles with each term that commits nothing.

A starved leader waits for no answer when it hands over its groups, so its pending requests are repeated.

**Limits.**

- A loss on two members goes unnoticed if both disks are rolled back, or if one is and the other's damaged record is less than about a second older than its crash.
  So does the loss of an operation other than a delivery, if the damaged member had not learned by then that it was committed.
- A block cache miss on a slow disk can delay the whole node. The event loop reads RocksDB for stale queries, watches, outboxes and the outputs of
  deferred stages, and with one core for everything.

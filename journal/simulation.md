# The fault simulation

## Problem

Recovery has many interleavings that a test on real processes meets rarely and never twice. The simulation must run
production code, be reproducible, and be able to fail.

## Decisions

- **Tasks are atomic.** A power loss inside a task throws from its n-th disk operation. Timestamping each operation and
  undoing the later ones was rejected on paper: shared memory could leak a task's future to the event loop, which would
  report failures that cannot happen.
- **The checker does not trust the log.** Every body ends in a marker, and the checker finds markers in the sectors that
  reach a device. It needs no knowledge of the log's format.
- **Each seed enables a subset of the faults**, because with all of them little work completes. Two sessions start 10
  microseconds to 50 ms before each fault, so that it hits requests in flight.
- **Planted bugs are `sed` scripts.** A patch breaks whenever a neighbouring line changes.

## The first scenario was too mild

With one fault per 0.3 to 2.5 s for 15 s, and at most one join, drain and loss each, 1 of 300 seeds failed. With up to five map
changes, phases of up to 45 s, shorter and more frequent faults and small memory budgets, 150 of 4,000 failed on the same
log and Raft code. Nearly every defect needed a slot move or a declaration of loss together with another fault.

## Defects found

| Symptom | Cause | Fix |
|---|---|---|
| A confirmed declaration of loss vanished | The node that took it was removed before a heartbeat carried it | Store it on three nodes first |
| Acknowledged bodies lost | During a move, the other member of the pair lost its disk or had a flipped bit; the source still had the data, but nobody asked it | Reads, catch-up and repair use the source; the target waits for complete peers |
| A body with one copy | A rolled-back node caught up from former members, by its old map | Both sides need the same epoch |
| A move to a lost target never ended | The other members counted as incomplete while the source still voted | Only the target waits for that |
| A move never ended | With no active member, the preferred leader was the lost one | Prefer a draining member |
| A group without a leader | A wrong pre-vote term; only a learner had the best log | See the Raft entries |
| Acknowledgment after a failed predecessor | A commit that found no stream did not end its session | It does |
| Reference to a hedge loser with one copy | A drained leader has no partners, so its replay skipped the copy | That replay fails, and the next leader's runs |
| Delivery past a gap, and out of order | The replay ignored predecessors, and missed records that a move shifted | See `partition-replay.md` |
| A body never reclaimed | The old pair confirmed a release that the move's target had not copied | The response carries the epoch |
| Bodies lost during rebalancing | The planner took a slot from the target of an unfinished move | Only a lost target is replaced |
| An empty index result for a live body | A reader with an old map asked former members and concluded that the body was lost | Absence counts only from repaired members with the same epoch |
| A drained node got slots again | A delayed join ended the drain | A join ends only a drain that it knew of |

After these fixes, 13 of the first 100,008 seeds failed. Six were the checker's (see below). The others:

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 4 | Acknowledged requests out of order | A replay listed a stream's holders before its last appends had settled | List them again afterwards |
| 1 | A committed Raft entry lost | The probe skipped the replaced voter; a separate rule let a learner that is ahead of all voters resume alone, and took the missing report for an empty log | Await that voter in this case |
| 1 | A reference to a body that its pair lacked | A takeover with an old map counted a copy on a former member | Count copies only at equal epochs |
| 1 | A body never reclaimed | A member confirmed a release, rolled back and repaired before its peer stored it | Compare incarnations, as appends do |

Any change of timing gives a seed a new trace, and two more runs of the range each found one more defect:

| Symptom | Cause | Fix |
|---|---|---|
| An empty index result for a live body | Both members that a slow read had asked were lost and replaced meanwhile | A read that spans a map change concludes nothing |
| Groups without a leader, the map group too | A probe waited for a map epoch that only a lost node had known | Discard the reports of lost nodes |

The rate has not reached zero, so more defects of this kind (a map change together with a loss) probably remain.

One loss of acknowledged data was found by reading the code, and by no seed: a wiped writer with an old clock and entirely
new partners opened a stream below its own floor. `StreamEpochTest` reproduces it with 24 nodes.

## After merged deliveries and copyset splits

3 of the first 4,000 seeds failed. One node looked up a copyset that its map did not have yet; two replays starved (see `raft-integration.md`).
Real nodes then stopped on a full disk, which no seed had shown: the simulated store lacked the write-back cache and never refused a write, and the checker
accepted any halt on a faulty disk. With all three changed, 100,000 seeds passed.

"Seal without fencing" has become harder to find: 8 of 5,000 seeds, against 6 of 1,000 before. The cause was not examined.

## Scale

At 500 requests per node and second, deliveries stop sharing Raft operations by 100 nodes (0.98 per delivery). Frames per
delivery therefore rise from 4.36 at 10 nodes to 6.62 at 300, and only to 6.66 at 1,000.

## Wrong guesses

- Acknowledged requests that were never applied looked like a stream floor raised by a writer with new partners.
  Disabling the floor left all three seeds failing; the cause was the move above.
- The most frequent early failure (I4) was the checker's. It counted synced sectors only, but a write that survives a
  power loss is durable too.
- Six reports of diverging replicas came from a halted process that finished its task on the rolled-back store.
- For the lost release, a second repair pass and re-evaluating merged releases were tried first. The seed still failed,
  because no current member had the release at all.
- The first version of "acknowledge after one copy" was caught only because nothing was acknowledged at all: the
  incarnation check rejected the faked second response. The first version of "seal without fencing" removed only the
  replica's check and lost nothing in 300 seeds, probably because writers also stop when a heartbeat tells them of the fence.

## File damage, store errors and check-stop

The first 100,000 seeds with these faults had three failures, and another run a fourth. Each was a defect:

| Defect | Fix |
|---|---|
| A node skipped the one map in which its slot belonged to another node. It then reported the returning slot complete without copying it, which left bodies with one copy | A move to the node always starts a new repair |
| A replay delivered the successor of an unacknowledged record whose only copy was damaged | It reads unfinished single copies first, and treats a corrupt one as a gap |
| The source of a move restarted without a WAL record of one group, so it opened no replica, although the group needed its vote | Sources open their groups and probe |
| A read error in one map listener counted as temporary, and the later listeners never got that map | The node restarts |

Four failures in an earlier run of about 5,000 seeds came from the new faults themselves. One wiped a disk while a partner was
about to be declared lost. Three had restored the state store of an earlier disk before a second node lost data. That index names
segments which exist with other content, so it now counts as latent damage; a start also verifies one batch per segment.

Seven mixes of the existing faults found the fencing bug in 1 of 448 seeds. The directed fault `ReplacedWriter` found it in 4 of 100,
because most fault phases ended before the stream was sealed, and in 12 of 100 with the longest phase.

The next run was stopped after three more failures:

- A learner received entries during a recovery probe, and compared them with reports from before. It concluded that every voter
  had lost committed entries and made itself the only voter, while the group went on without it. A probe now discards its reports
  when its own replica advances.
- An isolated node accepted `declare-lost`, as a sole survivor must, and was removed before it could tell anybody. The simulated
  operator now repeats such a declaration.
- A slow disk of 4 s stretched one start to 263 s, because a task is atomic. The slowdown now also ends within a task.

With these changes, 100,000 seeds passed on `0cbe640`.

## How often seeds find each planted bug

| Planted bug | Faults | Failures in seeds 0-99 |
|---|---|---|
| `acknowledge-after-one-copy` | Kill | 100 |
| `skip-log-fsync` | Kill | 100 |
| `skip-deduplication` | Frame duplication | 100 |
| `confirm-any-term` | Pause in isolation | 18 in seeds 0-19 |
| `vote-without-probe` | Wipe, stalled disk, kill | 57 |
| `skip-raft-fsync` | Power loss of all nodes | 62 |
| `deliver-past-gap` | Power loss, frame loss | 31 |
| `repair-only-the-index` | File damage, disk replacement | 16 |
| `promote-without-marker` | Alternating outages | 20 in seeds 0-29 |
| `trust-unapplied-demotion` | Alternating outages | 9 in seeds 0-29 |
| `trust-witness-for-records` | Restart during an outage | 4 in seeds 0-11 |
| `end-exclusion-before-witness` | Restart during an outage | 2 in seeds 0-19 |
| `seal-without-fencing` | A replaced writer | 12 |
| `cover-requested-copy`, `omit-results-of-child` | Kill, wipe, drain; kill, join | 16 and 15 in seeds 0-15 |
| `delete-referenced-packs` | Kill | 13 of the 18 with an archive |
| `evict-before-commit` | Kill | 7 of those |
| `ignore-evicted-chunk-lists` | Wipe, kill | 3 of those |
| `release-only-on-nodes` | Kill | 9 of those |

Each script in `simulation/planted-bugs/` names the faults that expose its bug, and a failing seed. `PlantedBugTest` runs that seed in every build. If a
change of timing has invalidated it, the test tries the next 99, which takes longer until `--pin-planted-bugs` stores new seeds.

## The model and its distributions

A seed selects 3 to 7 nodes with one or two cores each, a subset of the faults, their frequency, and a fault phase of 10 to 45 virtual seconds. A
quarter of the seeds use a memory budget of 128 KiB, a quarter a replacement delay of 2 s, and about a tenth enough large,
released bodies to cause compaction.

| Part | Behaviour |
|---|---|
| Event loop and executors | A task runs atomically and costs 2 microseconds, plus what it consumes through `SimulatedProcess.consumeCpu` |
| Network | 100 microseconds one way, 10 Gbit/s per sender. A killed process resets its connections; a power loss is silent |
| Files | A sync takes 0.3 ms. A power loss keeps any subset of the unsynced 512-byte sectors and a prefix of the directory changes. A failed sync leaves sectors readable but not durable, as on Linux |
| Key-value store | It has the production write-back cache, and refuses writes while a flush finds the disk full, and after any other failed flush. The end of a process loses any suffix of the unflushed batches. It has no files, so damage empties it or rolls it back |

| Kind | Faults |
|---|---|
| Demotion | Two members of a copyset are isolated in turn around a [demotion](../docs/partitions.md#demotion), and the third loses its disk. Half of the seeds demote after 1.5 s |
| Application | In a quarter of the seeds, version 1 throws for every eighth request, and the nodes restart with version 2 |
| Splits | In a fifth of the seeds, the faults begin as the partitions [split](../docs/growth.md) |
| Erasure | Three in eleven seeds have an erasure period of 30 s, and then search the log files for unreferenced bodies |
| Archive | Two of those three archive after 2 s, to a store that is slow, fails, loses replies, applies writes late and lists late. It must always have what nodes evict. Afterwards it alone must yield every referenced body and no other, and pass `archive verify` |

Every process starts through the production `NodeBootstrap`. The simulated network refuses the same senders as the real
transport, whose handshake `NettyTransportTest` covers.

The event loop and the workers compete for cores only after `SimulatedMachine.setSharesCores`,
with which `ClosedLoopTest` runs admission, sender priority, linger and deferral together.
Stages verify only the size of a body that is not in memory; clients verify its bytes.

## What checks each invariant

| Invariant | Safety | Liveness |
|---|---|---|
| I1 | The memory gauges stay within the budget (sampled every second) | |
| I2 | At the acknowledgment, the body's bytes have reached two devices; a session's replies keep their order | Every node accepts again |
| I3 | A refused or aborted request is never applied | Every commit succeeds or fails |
| I4 | An applied body has reached two devices | |
| I5 | A referenced body has the right bytes and is not reclaimed; a released one stays until its output is processed | It is readable with one more node down; a released one is reclaimed |
| I6, I7, I9 | No request is applied twice, or before an earlier one of its session | |
| I8 | A read sees everything that any replica had applied when it began; the loss generation, and with it UIDVALIDITY, never changes | |
| I10 | | Every acknowledged request is applied; superseded streams close |
| I11 | All replicas apply the same sequence, across restarts. A member that restarted during an outage and reports itself complete has its records | Every member catches up; every move and command ends |
| I12 | A deferred stage's answer is complete for its coverage | Every output is covered |
| I13 | A clone never accepts requests | |
| I14 | All replicas apply an entry with the same version, and their state checksums agree | The new version takes effect, and a retry applies every failed item |

**Faults of durable data.** Rollback, wipe, bit flip, failed fsync, permanent loss, a paused node that is declared lost and then resumes; any one file deleted, truncated or overwritten; the state store alone emptied or rolled back, also on the last node that ran; a disk replaced as soon as the production `check-stop` allows it.

A second disk is destroyed only once `check-stop` allows it, or every copyset is complete. After damage that changes no file size, or a failed fsync, only the form of `check-stop` that reads the data can allow it.

A node may halt only if it was declared lost, its state store fails, or its disk fails while it starts.
An exception that MicroRaft logs as an error, including a failed assertion, fails the run.

## Seeds at the end of the round

Seeds 0 to 11,999 passed on 70801f2e, which differs from the final code by one allowance of admission and a fix of `check-stop`. The target of 100,000 is missed for lack of CPU time.

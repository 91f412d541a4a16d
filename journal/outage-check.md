# Independent check of exclusions, loaded Raft groups and direct writes

This check is independent of the work on [exclusions](log-exclusions.md), [copied writes](copied-writes.md), follower batching, queries with witnesses, direct writes and summaries.
It covers their code, histories of real processes, a simulation that concentrates on outages, and the tests that they changed.

## Promises

| Promise | Checked by |
|---|---|
| Accepted mail arrives once, in order and intact, while at most one member of a copyset has lost data (I2, I4, I6, I7, I9, I10) | All histories; the simulation below |
| A node with an old or empty disk omits only a demoted or excluded member (I11). With an older disk, the absent member is not replaced | Histories; the simulation |
| After an exclusion, a restarted member serves within 30 s | 6 to 8 s for each kind of disk with a zone down; 15 to 26 s on 0.4 or 0.5 saturated cores |
| Reads, including SELECT, are linearizable (I8) | All histories, but see the limits |
| Replicas hold the same state, and a wrong one is outvoted (I14) | `raft_state_mismatches` was 0 after every history; `LoadedGroupTest` |
| Search is complete (I12) | Each history searches during the faults, and searches all mail at the end |
| A node with a full disk keeps running and resumes | Two histories |
| A rolling upgrade from b4d3e84c works | Three histories |

## Defects

Both were in copied writes, and both are fixed. No history showed either.

| Defect | How it was found | Fix |
|---|---|---|
| Loaded followers adopted a leader's first wrong result. All three checksums then agreed, so nothing was reported | By reading: the checksum chain rejects only a leader that diverged earlier, and the existing test diverged before it loaded the nodes | Only writes that the other follower has confirmed are copied. `leaderThatDivergesUnderLoadIsOutvoted` |
| The leader held the receiver's commit index below a committed membership entry, so that follower saw two uncommitted ones | One of 500 simulated runs ended with two replicas that never applied again | cba4a45a. `wipedMemberAppliesItsDemotionAndPromotion` |

**The membership entries.** MicroRaft supports one uncommitted entry of this kind. With assertions, it throws, logs the exception and continues, and the simulation had no log backend.
In 24 runs that each killed or wiped a loaded member three times, it threw 1,380 times, and 9 runs ended with a stuck replica. With the fix, both counts were 0.
The effect without assertions was not measured; the follower can keep outdated voters until the commit. A first test with six kills and no wipe passed without the fix.

**Logged exceptions.** `RaftExceptionFilter` now fails the simulation module's tests and `bin/simulate` on an exception that MicroRaft logs as an error. The mail module's simulations lack it.
The first version also took warnings, and failed over 100 tests: a leader that steps down logs its pending operations with an exception.
The second threw from the logger and passed every test, but missed all 273 exceptions with cba4a45a reverted, because the RPC handler's future caught them.
The third reports to the running `Simulation`, and fails both cases of that test at the first exception. Without the filter, one of them had returned a stale query result, so the reverted defect was not only one of liveness.

## Histories

Three to six nodes ran on three CPUs, or on 16 that had a load average of about 100. No figure here says anything about speed.
In 15 histories, a quota of 0.3 to 0.5 cores kept most samples of the CPU utilization above 0.75. Their metrics show copied entries, late commits and summarized items.
Segments that ended in padding showed direct writes. A rollback restored a copy of the paused process's directory, without `origin`.
A power loss shut an ext4 loop device down without flushing its journal. Partitions dropped the packets of the connections that one node had opened to another.
The last build is cba4a45a, with MicroRaft's assertions enabled.

| Faults | Histories | Of those, on the last build | Accepted |
|---|---|---|---|
| A member is killed, paused or cut off. A partner or the witness restarts with a current, old or empty disk, without `state/` or `log/`, or with half a segment | 7 | 2 | 104,509 |
| The same with a replacement, a node that is declared lost, or one of three zones down | 7 | 1 | 41,623 |
| Paused, deposed, cut off, killed and wiped Raft members. One history had 10% bodies of up to 600 KB | 5 | 1 | 99,778 |
| Kills and power losses of all nodes, or of both survivors of an exclusion; full ext4 and tmpfs | 5 | 1 | 44,065 |
| A rolling upgrade at saturation. Two returned a killed node to b4d3e84c, and one killed a writer right after format 10 | 3 | 1 | 57,306 |

26 passed. The other failed `wrong_state` for two imports into partitions that had replayed, whose higher UIDs are documented. `check.py` now takes
`--replayed-mailboxes` and `--drained-nodes`, and the same record passes with the replay's time and mailboxes. Only unit tests cover the second option.
No node logged a corrupt batch unless a segment had been truncated or deleted on purpose.

Three restarts waited for the absent member, as documented: two came before the last group's demotion, and one before the upgrade had enabled demotion.
With a full disk, some groups had still not demoted the member 6 s after its first failed write.
After a truncation, the intact partner also reported one batch as corrupt at each start. No accepted mail was missing.

### The corrupt batch on an intact disk

The guess was the padding of direct writes. It was wrong: no sample of the CPU utilization had exceeded 0.75, and the simulation, which has no padding, shows the same.

A writer had stored a record for a pair whose other member had just died, and the record was then copied to another pair. The first copy stayed in the index when the writer's segment was truncated.
The returning partner found it in the listing, got no intact bytes from its pair, and stored zeros, as b4d3e84c does. Both nodes then reported it in each scrubbing round, which raises a critical alert.

Repair now asks the other pairs before it stores zeros. `UnpairedRecordRepairTest` failed without that. The cost is one request to every node for each record that a node lacks and its pair cannot supply; it was not measured after a large double loss.
In the two histories that had shown the symptom, the intact partners' lines about corruption fell from 14 and 8 to 0. Repair still logs "Cannot repair a record" before it finds the other copy.
If no other pair can supply the record, the zeros remain (ZR1). That is by reading: three attempts with an unacknowledged record did not reproduce it.

### Repetition after the last fixes

The schedules, seeds and loads are the earlier ones, on five CPUs for two clusters. None had single writers. All passed, with no state mismatch.

| Faults | Accepted on 97c636c5 | With the repair from another pair |
|---|---|---|
| Random outages with old and empty disks | 20,201 | 26,682 |
| Raft members | 23,096 | 25,052 |
| Power losses | 9,028 | 11,941 |
| A rolling upgrade | 17,852 | 21,733 |
| Half a segment, no `state/`, no `log/` | | 14,136 |
| No `log/` while a replacement is due | | 9,218 |

## Simulation

A separate driver ran 22 random steps on three to six nodes, with demotion after 0.5 s and mostly with replacement after 1.5 to 6.5 s. One node lost data repeatedly, with a clock that
went back, while others were down, cut off, drained or replaced. Later versions added damaged segments, an old state store, chunked bodies, releases, sweeps, loaded nodes, and wipes after `check-stop`.
A replaced node that was down stayed down while every acknowledged request was read back.

About 2,600 runs, 750 of them on the last build, had 2.8 million acknowledged deliveries and 4,100 data losses during an exclusion. One failure was the defect above.
Three were the driver's: it took a temporary error for a loss, expected a node without slots to accept requests, and gave an isolated node a reference that only a query could have returned.
The driver found the planted `trust-witness-for-records` in 4 of 100 runs, and missed `end-exclusion-before-witness` in 50.

## Limits

- A history of a build with the planted `confirm-any-term` passed. These histories are therefore no evidence for the witness's term; only the simulation finds that bug.
- No replica diverged on real processes, so none was rebuilt there. No metric confirmed long rounds in the one saturated history with six nodes.
- No history had a split, a drain or a node id above 127.

## Changed tests

| Test | Judgment |
|---|---|
| `DivergentReplicaTest` | Weaker: it no longer read during the first divergence. Restored |
| `UndeclaredSettingTest`, `GraphFailureTest` | Expected failures of "replicas never differ" became tests that the majority's result prevails. That is a weaker promise, which KB12 states |
| `StageVersionTest`, `RaftFaultTest`, `RestartWithoutPartnerTest`, `FullDiskTest` | As strict or stricter. The order of epochs is no longer promised, and the test now requires every acknowledgment |
| `RaftLeadershipTest` | As strict: the same limits, and the added requests wait longest |
| `LoadedGroupTest` | Its count of copied entries follows the new design; the other cases are stricter |
| `InterruptedTakeoverTest`, `RoundTripCountTest`, `ConcurrentFolderChangeTest`, `FolderViewMemoryTest` | The same assertions on the new requests |
| `FailedCommandTest` | Most cases stay at stage version 3; `PartialMoveTest` has those of version 4. A reader may now see one later copy |
| `AcceptPauseTest`, `FollowerBudgetTest`, and the case of `isNeededForMajority` in `OverloadTest` | Deleted with their mechanisms. `cpuStarvedNodesGetOnlyRaftWorkUntilTheyRecover` and the starved cases of `RaftFaultTest` cover the replacement |
| The case of a late partition in `OverloadTest` | Replaced in `SlowCopysetTest`: every priority is refused after 2 s instead of 7 s, and a slow partition prefers by priority |

## Review of the checker's options

A second tester read 0cd50b9f. Without `--replay-time` and `--drained-nodes`, the checker is as strict as before: `permanent_refusal` only moved.

| Change | Judgment |
|---|---|
| `--replayed-mailboxes` | As strict. A listed mailbox must have the exact gap and any other must not, so a wrong list fails a history and cannot excuse one |
| A restore after `--replay-time` | As strict: one exact numbering, which the guarantees document, replaces another |
| A restore that the replay interrupts | Weaker, also without the new options, although the commit message denies that. Each folder may have either numbering as a whole. A client cannot tell which is due, as for imports (T9) |
| `--drained-nodes` | Weaker than necessary: it has no time, so a listed node may answer an import with "has no slots" even before its drain. No recorded history has used it |

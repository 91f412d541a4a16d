# Independent check of demotion, the apply backlog and credits

This check is independent of the work on [demotion](voter-demotion.md), the backlog of starved members and [credits](delivery-credits.md). It covers their code,
histories under faults that are aimed at them, and the tests that they changed.

## Defects

| Defect | How it was found | Fix |
|---|---|---|
| A released body returned (I5). b4d3e84c has the same code | Tracing one record through the seed that the demotion work had saved | During a move, a former holder keeps a batch while a member lacks one of its releases. `ReplacedTargetTest` |
| `check-stop` allowed the stop of a voter just after its demoted partner had resumed. The partitions then had no leader until that voter returned | By reading: each member reported on its own vote, and a paused one does not know of its demotion | Leaders report their demoted followers. `StopCheckTest` |

**The released body.** Slot S moved to T. T and the peer P confirmed a release, which S never gets. The slot then returned to S, and T dropped the batch 0.8 s later,
because S and P both listed it. The handover compared locations and bytes, but no releases. P was wiped and copied the batch from S.
The earlier guess, that a source left before a second repair pass, was wrong: P did ask both sources. With the fix, the saved seed passes too.
Sending the releases in the handover would also work, but repair already passes them on as long as the source keeps them.

**The stop check.** The test failed for each of the three members. On real processes, the one run without the fix did not hit the window in its two valid attempts.

## Histories

Three to six nodes and the clients shared 16 CPUs with other work, at a load average of 60 to 145. Data was on tmpfs, so no history has a power loss, and none says anything about speed.
A rollback restored a copy that was taken from the paused process. Most runs also deleted `origin`, so that the node could not notice it. A starved node had 2.5% of one CPU.
Faults during membership changes were triggered by the leader's log line. The last build is a66465ad. The recorder polled every 0.2 s with 12 mailboxes, and every 0.6 s with 40.

| Faults | Histories | Of those, on the last build | Accepted | Result |
|---|---|---|---|---|
| A node is down, and a partner restarts with a current, a rolled-back and an empty disk | 3 | 1 | 40,310 | Passed |
| Kills, pauses, rollbacks and wipes during a demotion, a marker or a promotion | 4 | 1 | 69,789 | Passed |
| A starved member is killed, is the only other voter, or is the only one with the last entries | 4 | 1 | 73,776 | Passed |
| Two starved members at 1,500 offered messages/s, a rollback of the third, and two pauses | 2 | 1 | 135,697 | Passed |
| A paused or isolated member returns after a voter has stopped, which is declared lost | 7 | 1 | 75,912 | **2 failed**, see below |
| A drain, with a kill, a rollback, starvation and a wipe | 2 | 1 | 23,690 | **1 failed**, see below |
| A demoted member is replaced automatically, a voter is rolled back meanwhile, and the member returns | 1 | 0 | 16,007 | Passed |
| One of three zones is down, and a survivor restarts with each disk; then a rolling restart | 2 | 1 | 38,876 | Passed |
| A voter is killed as soon as `check-stop` allows it after a demoted member's return | 1 | 0 | 15,054 | Passed |
| Rolling upgrade from b4d3e84c with two downgrades, one of a starved node; then a kill and a wipe | 3 | 1 | 64,374 | Passed |

The checker applies every rule of the [history check](../docs/guarantees.md#the-history-check) except the two limits of a failover. After each fault, the cluster returned to three voters without an operator.
No replica reported a state mismatch, and no UIDVALIDITY changed.

**The two failures after a loss.** A voter was declared lost after the other had restarted, so their three partitions replayed. The checker's model of a single writer knows only a replay of
all partitions or of none, and reported `missing_uid` and `wrong_state` for the documented gap of 1,048,576 UIDs. With the gap applied to exactly the mailboxes of those partitions, one difference
remained: an import under a new UIDVALIDITY does not keep its UIDs there. b4d3e84c does the same, since the lost operations may have included that import. The guarantees now say so,
and name this cause of a replay. With that rule too, every snapshot matched. `check.py` still fails such a history.

**The failure after a drain.** The recorder sent two imports to the drained node, which answered 400 and told it to use another. The checker counts that as `permanent_refusal`. No other rule failed.

**Mistakes of the check.** With 12 mailboxes, the three partitions of one copyset had no mail, which weakened the first runs on five nodes. The first two isolations leaked new connections.
Two runs are not counted, because the kernel sent SIGHUP to a paused node when its process group was orphaned.

## Simulation

| Test | Seeds that passed |
|---|---|
| Starved voters that demote the third, with rollbacks and wipes (new) | 150 |
| A running member that is declared lost during demotions (`LostVoterTest`, new) | 400 |
| Starved followers that lag, where only an injected bit flip may damage the backlog | 300 |
| The scenario with alternating outages, drains and joins | 200 |

All 400 seeds of `LostVoterTest` also pass without the check of `lost_voter_ids`, so that rule still has no test that needs it. The declaration reaches the demoted member before the probe does.

## The changed tests

| Test | Verdict |
|---|---|
| `RaftLogDamageTest` | Weaker: it turns demotion off, so no test covered its double losses with the default delay. `DemotedLogDamageTest` now does, and the loss is reported |
| `DemotionAvailabilityTest` | Weaker: after the net gain had failed, it required only that demotion *adds* time after an isolation. Each schedule may now lose 3 s after a crash or a power loss, and the second outage plus 3 s after an isolation |
| `RaftCluster` | Weaker: every test accepted a restart for a damaged backlog, which would hide a wrong log position. Only a node with a flipped bit may now |
| `SlowCopysetTest` | Weaker: KB30 passed because its members are now starved and apply later. With members that apply at once, the onset takes 36 s at 15 times their rate, and under 30 s at 10 times. KB30 is back, for that case |
| `AcceptBackoffTest` | Deleted with its class. It held the only expected failure of KB24, which has a new one since |
| `CleanRestartTest` | Replaced by tests that are as strict on safety. One behavior is gone, as documented: a clean restart in the first 10 s of a partner's silence now waits for it |
| `RollingUpgradeTest` | It starts from b4d3e84c. A rolling upgrade from 09183ccf is no longer tested; its data still is |
| `OverloadTest`, `RecoveryProbeTest`, `FollowerBudgetTest`, the IMAP and SMTP tests, the benchmark's verdicts | As strict or stricter, or deleted with their mechanism |

The progress condition of the guarantees is weaker than before and says so: after a demotion, the returning member cannot replace a voter that has stopped. I11 is as strict.

## Not tried

Power loss and full disks on real processes, a backlog that reaches its bound, and quotas.

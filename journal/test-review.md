# Review of the test changes since b4d3e84c

**Method.** Every hunk that removes a line from a test, a checker or a verdict of `bench` was read, as were insertions into existing tests. A cumulative diff hides a test that was added and
then relaxed, so each commit was also searched for removed assertions that neither b4d3e84c nor the present code has. Changes that the checks of [demotion](demotion-check.md#the-changed-tests),
[outages](outage-check.md#changed-tests), [mailboxes](mailbox-check.md#changed-tests) and [eviction](check-eviction.md) had judged are not repeated here.

## Weaker, and restored

| Test | What was lost | Result |
|---|---|---|
| `MailboxContinuityTest` | Renames on a joining node, and other forms of a domain | **Two cases failed**: mail went to an empty mailbox. [Fixed](account-ids.md#renames-that-a-node-has-not-seen) |
| `UserFileBacklogTest` | A rename and a new hash while the registry is unreachable | **Failed** (RN1, [fixed](account-ids.md#renames-that-a-node-has-not-seen)) |
| `UserFileRollbackTest`, `UserFileOrderTest`, `UserFileAccountsTest` | Rollbacks of a rename, a detach after a rename, and a user who is added during the upgrade | Pass, with the operator's decision where a line now waits |
| `UserFileModelTest` | Isolated nodes | 103 seeds pass, of which the build runs 23. The model still has no rename without an id, and no bound on waiting before a decision |
| `EvictionTest` | Three of six partitions in the replay | Pass |
| `RoundTripCountTest` | That a silent `STORE` gets no response at all | Passes |

The lesson: the tests of the user file were deleted with the inference of renames, although most of them stated a requirement that outlived it.

## As strict, or gone with their feature

| Test | Why |
|---|---|
| `CleanRestartTest` | A clean stop no longer changes Raft. `VoterDemotionTest` has its rollback, and `RaftFaultTest` its random schedule |
| `AcceptBackoffTest`, `AcceptPauseTest`, `FollowerBudgetTest` | The classes are gone. `StarvedNodeTest` and `StarvedFollowerTest` cover the replacement |
| `AbsentSourceUidsTest` | Version 4 of the stage does not scan these blocks for a file with an id |
| `StreamChangeTest`, `RequestKeyTest`, `IndexUpgradeTest`, `MovePlannerTest` | The removed cases needed a running node older than b4d3e84c, beside which a node [no longer starts](earlier-releases.md) |
| The simulation's rule for a deferred answer (I12) | It now accepts the fallback that the guarantees of b4d3e84c already allowed. That needs its own value, three starts that the simulation has counted, and the node's journal of attempts. A missing result still fails |
| `ChangedMaildirTest`, `ImapSourceTest` | They require a refusal first, and then the former result with the option |
| `ImapAcceptTest` | 48 connections instead of 80, with the same share of iterations |
| `LoadedGroupTest`, 60 ms more; `SummaryTest`, 70 s instead of 30 s | Each follows a deliberate delay, which has a cost: cycles, and summaries that wait in an overload's first minute |
| `IndexRecovery`, `PhaseReport`, `MailReaders` | Stricter: late readings, IMAP's p99 and failed sessions now count |
| `losses.py` | It skips only mailboxes whose deliveries are not recorded |

## The guarantees

| Change | Judgment |
|---|---|
| Progress needs both remaining voters after a demotion | **Narrower.** At b4d3e84c, a member that returned from a long pause or isolation could replace another. It is the price of restarts during an outage, and VD1 keeps it as an open bug with a test |
| An import into a partition that has replayed assigns higher UIDs | Written after a history had failed, but b4d3e84c has the same code, and its promise was too broad. It concerns only folders with a new UIDVALIDITY, whose UIDs no client has seen |
| The archive's store is durable | A new assumption for a new, optional feature. Without an archive, or with `archive.keep_copies`, nothing depends on it |
| `COPY`, `MOVE`, `RENAME`; accounts; I11 | Stronger, or the same condition in the terms of the new mechanism |

## Known issues without a test

KB12, UF1, CO5, AG1, SC2, FB1 and LS2 now have expected failures. Those of UF1 and FB1 wire the index stage as the node does, so a fix in that wiring must change them too.

Five reported defects had no entry. PC1, RP12 and RP17 now have one and a test: after a disk stall of 10 s, the compactor's pause delays a hidden copy by 39 s, and without the stall the test passes.
Two were fixed instead: a certificate file may hold keys (RP10), and an LDAP scan halves its page size until the server accepts it, or does without pages (RP16).

ZR1 did not occur in 13 schedules on three nodes, with the third node killed, isolated or cut from the repairing one, up to 10 s after the damaged node's start.
ZO1, LS1, HU1, IL1, HP1 and KB8 are figures of real processes that lack CPU. A model would need invented costs, and would then test those.

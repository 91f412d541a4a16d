# A restart while a partner is down makes mailboxes unavailable (KB19, fixed)

[Demotion](voter-demotion.md) has since replaced the final reports below, and covers crashes. [Exclusions](log-exclusions.md) have fixed the message log's part, and WH1.

**Found by** the fault check on real processes. Member A is down, B restarts and C keeps running. Their partitions waited for A.

**Cause.** B cannot tell whether its disk was rolled back, and only A may know what B has promised (I11).

## Fix, for a stop by SIGTERM

B's old process knows its promises too. It stops its replica, and leaves the synced term and last position in the memory of C (`FinalReports`).
B's next process omits A's report if its disk has exactly that state. The report is current because:

1. It has one holder per group. Every later process of B probes C before it takes part, since it needs this report or both members' answers.
2. C gives it only to the first process that probes, and deletes it when another does.
3. C registers the old process before that sends the report, so a delayed frame cannot revive it.
4. It is valid in one map epoch, so C has been a member all along.

It is sent only at format 2, and only while A is suspected, so other restarts are unchanged.

**Tests.** `MajorityAvailabilityTest.partitionsAnswerAfterCleanRestartsWhileAnotherMemberIsDown` and `CleanRestartTest`.

An independent tester found that `SELECT` still failed through B (WM1): commands need a stream id, and B opened no stream while its message log awaited A.
The test had run only queries, and failed once it also ran a command. B now takes an id for commands alone, as a node without slots does.
By reading, a second tester found the same failure on a node with a complete copyset but without a majority of its partners. It did not show in 17 real restarts, but did in
`restartedNodeRunsCommandsWithoutAMajorityOfItsPartners`. Any node with a silent partner and no stream now takes such an id. That node still accepts no mail (WH1):
only a majority of its partners can ensure that a new stream's epoch exceeds the earlier ones.

**Cost.** Two requests and one fsync during such a stop. Commands for those partitions fail from the signal on, instead of from the exit.

## Attempts that the simulation refuted

| Attempt | Result in `CleanRestartTest` |
|---|---|
| Trust any running member with a complete log, also after a crash | Acknowledged operations were lost in `diskOfAnEarlierCleanStopAwaitsBothMembers` and in 2 of 10 random seeds |
| Let every later process use the record of a clean stop, as a marker file would | Lost in the same directed test: a snapshot of a stopped node holds the marker too |

## What stays open

**A crash of B.** C last heard from B at time T, and from A before that.

1. After T, A and B reach each other but not C. They elect A and commit an entry. Both lose power, and B's disk returns to its state at T.
2. A was down all along, and B was idle until it lost power.

B's disk and everything that C has received are the same in both. The first has one lost disk, so the entry must survive, and only A has it.
B and C must therefore wait in both. A bound on the time between T and the crash would make safety depend on clocks. B could instead promise C, once A is
silent, to join no majority without C. That trades this outage for another: if a paused A resumes and C dies, two members that never restarted would have to wait.

**New bodies.** B's message log still awaits A, so three nodes accept no mail meanwhile, and B has no stream for IMAP changes. The same kind of proof would have to cover fences, the index and every unfinished record. It was not built.

**A partner that cannot write** sends heartbeats, so it is not suspected, and B waits for it as before.

## No new mail after the restart (WH1)

It is no regression. On real processes, 09183ccf and 617a72ce behaved alike after a SIGTERM and a start, in one run of each case:

| Nodes down | Result until one of them returned | Expected failure in `RestartWithoutPartnerTest` |
|---|---|---|
| One of three | Both running nodes answered 421 | `twoMembersStoreRequestsAfterACleanRestartWithoutTheThird` |
| Two of five, outside one copyset of the restarted node | That node answered 421, and another member accepted mail | `nodeWithACompleteCopysetAcceptsRequestsAfterARestartWithoutHalfOfItsPartners` |

Two attempts were undone. The tests that refuted them stay in that class.

| Attempt | Gain | Refutation |
|---|---|---|
| Open a stream with half of the partners | The second case passed | A wiped writer with an old clock used the other half, and acknowledged a request under a lower epoch (`wipedWriterWithAnOldClockOpensNoLowerEpochWithTheOtherHalfOfItsPartners`). No request was lost there, but stream floors assume that a writer knows all its earlier streams |
| Also catch up without one suspected member | Both passed | An acknowledged request was never applied, with one lost disk (`wipedWriterAndOneMemberDoNotCloseAStreamWithoutItsOnlyCopy`) |

Rejected on paper: accepting only the half that has the lowest node id. Once that node is declared lost, a majority of the rest need not intersect that half.
Untried: a final report of the message log, as for Raft. It is a new protocol, and would cover only clean stops.

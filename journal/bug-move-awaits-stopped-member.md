# A slot move waits for a member that stops (KB27, open)

**Found by** a developer, by reasoning. If member M stops as a move from source S to target T begins, the move waits for an operator.

**Cause.** T can copy bodies from S instead of M, but only after its first catch-up and its Raft probes, which both await M as after a restart.

## The fix that was undone

In 7514097c, a target that had run since before the move took fences and unfinished records from S, and did without M's report if S and the
third member X had complete logs. `MapChangeProgressTest.moveEndsIfAnotherMemberStopsAtItsStart` and 380 simulation seeds passed.

An independent tester then split a real cluster with one lost disk (WM2). The wait for M also ensures that M has stored the map of the move. Without it,
only X knew of the move. X lost its disk and took the old map from M, so both awaited S instead of T. Once S was declared lost, they elected a leader
from M's old log: six partitions diverged, and UIDs changed. A move therefore must not end before M has its map. The test is an expected failure again.

## After a restart

The move also waits if S or T has restarted (`SlotMoveTest.moveEndsAfterARestartOfTheSource`). Two histories:

1. M stored a message on itself and S, acknowledged it and stopped before its delivery. S restarted from a disk without that record.
2. M stopped before it got the message, and S restarted with its current disk.

S, T and the third member hold the same bytes in both. If the move ended, M could be replaced and its stream closed. The first history would then lose
an accepted message after one lost disk. The same holds with T in place of S, for a message that arrives during the move.

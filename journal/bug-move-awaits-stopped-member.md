# A slot move waits for a member that stops (KB27, partly fixed)

**Found by** a developer, by reasoning. If member M stopped as a move from source S to target T began, the move waited for an operator.

**Cause.** T could copy bodies from S instead of M, but only after its first catch-up and its Raft probes, which both awaited M as after a restart.

**Fix.** A target that has run since before the move has forgotten nothing, so the same conditions now cover both steps.

- The message log takes fences and unfinished records from S, if S left its slot complete and has not restarted. S confirms no append once it has the new map.
- The probe does without M if T is no voter yet, and S and the third member both report complete logs. Those two are a majority.

**Test.** `MapChangeProgressTest.moveEndsIfAnotherMemberStopsAtItsStart`. The first attempt still failed it, because the probe never asked S. **Cost.** None known.

## What stays open

The move still waits if S or T has restarted (`SlotMoveTest.moveEndsAfterARestartOfTheSource`). Two histories:

1. M stored a message on itself and S, acknowledged it and stopped before its delivery. S restarted from a disk without that record.
2. M stopped before it got the message, and S restarted with its current disk.

S, T and the third member hold the same bytes in both. If the move ended, M could be replaced and its stream closed. The first history would then lose
an accepted message after one lost disk. The same holds with T in place of S, for a message that arrives during the move.

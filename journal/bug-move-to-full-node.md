# A move to a full node never ended (ME2)

**Found by** an independent tester, membership.

**Symptom.** A joining node whose disk was too small kept its slot although it asked to be replaced. `node drain` did not return.

**Cause.** The copy waits for space, and `MovePlanner` replaced only a target that was lost or silent.

**Fix.** It also replaces a target that asks for that, or that is degraded and draining. As before, the old target becomes a source of the move.

**Test.** `MapChangeProgressTest.fullTargetOfAMoveGivesUpItsSlots`.

**Cost.** The new target repeats the copy.

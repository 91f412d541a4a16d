# A copy of a 0.1.0 data directory reused UIDs (TO11)

**Found by:** independent tester, operator's tools.

**Symptom.** Data directories were copied before the upgrade and restored after it. One UIDVALIDITY and UID then named two messages.

**Cause.** `RestoreDetector` compares the file `origin`, which release 0.1.0 does not write.

**Fix.** Before its identity is converted, such a directory is marked as a copy if its files are newer than their content:

| Copy | Evidence |
|---|---|
| With modification times (`cp -a`, `tar`) | `identity` was created after its last modification |
| Without (`cp -r`) | RocksDB's `IDENTITY` was created after the time in the newest stream's epoch |

**Rejected on paper.** Taking every 0.1.0 directory for a copy. The upgrade and the later restore would then skip the same UIDs, and collide again.

**Test.** `ReleaseUpgradeTest.skipsUidsOnCopiesFromBeforeTheUpgrade` has the second kind, and the tester's script the first.

The fix made every extracted fixture a copy, so no test covered the upgrade in place any more (found by an independent tester of this fix). Linux cannot
set a creation time, so `InPlaceUpgradeMain` gives the detector the recorded modification times instead. `keepsAllMailOfAReleaseThatWasKilledUnderLoad`
uses it, and requires that no UID is skipped.

**Cost.** A cluster whose 0.1.0 directories were moved just before the upgrade replays once and skips UIDs. A file system without creation times
reveals only the second kind.

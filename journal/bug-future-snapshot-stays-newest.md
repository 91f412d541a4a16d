# A snapshot from a clock that was ahead hid all later ones (TO9)

**Found by** an independent tester, operator's tools. `restore DIR` took a snapshot named 30 days ahead, and omitted the mail since.

**Cause.** The newest snapshot is the one with the greatest name, and a backup did not compare its own.

**Fix.** A backup takes the second after the greatest name if the clock is not beyond it, and warns. Refusing would have left the
cluster without backups until an operator acts.

**Test.** `RepeatedRestoreTest.snapshotSucceedsOneThatIsAheadOfTheClock`.

**Cost.** Such a name is not the time of the backup; `snapshot.json` has that.

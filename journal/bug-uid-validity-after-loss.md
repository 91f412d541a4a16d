# UIDVALIDITY after a loss repeated, or was a year ahead (TO2, KB42)

**Found by** an independent tester, operator's tools (TO2), and by review (KB42).

**Symptoms.** Two restores of one copy, each with `declare-restore`, gave the same UIDVALIDITY within one minute. Every confirmed loss put the values
347 days ahead of the clock, so those of a rebuilt cluster were lower.

**Cause.** The loss generation, the minutes since 1970, was added to values in seconds. The tester's unexplained difference of 1 fits the code: if
the replay of the detected copies ends before the declaration, the second replay's id is that minute plus 1.

**Fix.** A partition records the second of each confirmed loss, and numbers its losses. A folder's value becomes that of a folder created in that
second, plus any lead over the clock that it was assigned with. The number raises the value even if the clock is behind.

| Rejected on paper | Why |
|---|---|
| `declare-restore` waits for the next minute | The replay id can be a minute ahead, and values stay a year ahead |
| A generation in seconds | It has 30 bits, and the registry multiplies it |
| Each folder subtracts the minute of its creation | An INBOX that only has deliveries stores no state, so a slow clock could leave its value unchanged |

**Tests.** `UidsAfterLossTest`, `LossReportTest.twoDeclaredRestoresOfOneSnapshotHaveDifferentTimes`, `BackupTest.reusesNoUidAfterTheDataDirectoriesAreCopiedBack`.

**Cost.** Cluster format 2: two entries per partition, and two more point reads when a folder is opened.

**Limits.** Values that an earlier release has put ahead stay ahead, since they must not fall. A value that it imported from over an hour in
the future has no recorded lead, and still adds the generation. Restored copies know nothing of the lost state, so only the clock separates two restores.

## Regressions, found by an independent tester of this fix

**A recreated folder repeated a lost value.** Quick reuse of a name runs ahead of the clock, which the added year had hidden. After a loss, every name now
counts as retired an hour above the loss and its stored value (`newFolderExceedsTheLostValuesOfItsName`). A folder that is created or renamed soon after a
loss is therefore up to two hours ahead, and the first rename after a loss changes the UIDVALIDITY.

**Open, from reading.** A surviving folder gets the time of the loss, which a lost burst of deletions and creations of its name may have passed.

**A second loss lowered a value (WU2).** A clock over an hour behind made the first loss add the generation, which no read stores. Folders with a recorded
lead, even of 0, no longer do that (`lossAfterOneWithASlowClockRaisesAnUnwrittenFolder`). It remains for a value of an earlier release that is ahead of the
first loss's clock: without the generation, two restores of one copy would repeat it.

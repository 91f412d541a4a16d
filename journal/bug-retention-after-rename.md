# A rename between two retention rules expunged mail at once (CN11)

**Found by:** independent tester, connectors.

**Symptom.** With rules for Archive and Trash, `RENAME Archive Trash` expunged messages at the next sweep.

**Cause.** Arrival marks were matched by folder id and UIDVALIDITY, which a rename keeps, so the time in Archive counted for Trash.

**Fix.** A mark records its rule's folder name. A mark of an earlier release gets the name that its folder has at the next sweep. Discarding those marks would have restarted every period at the upgrade.

**Test.** `RetentionSweeperTest.renameToAnotherRuleStartsThePeriodAgain`, which failed before the fix.

**Cost.** One string per mark. A rename before a mailbox's first sweep by this release still keeps the time.

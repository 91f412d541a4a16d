# A rename after a restore reused a UIDVALIDITY (CN3)

**Found by:** independent tester, operator's tools.

**Symptom.** Two folders were created in one second, and one was deleted before the backup. After the restore, renaming the other to its name gave the same UIDVALIDITY and UID to another message.

**Cause.** A snapshot has no retired values.

**Fix.** A restored folder takes a new UIDVALIDITY at every rename. Only stage version 3 marks restored folders, so older operations are unchanged. Storing the retired values in the snapshot was rejected: it would miss folders that came and went after the backup, and all existing backups.

**Test.** `RepeatedTransferTest.renameOfARestoredFolderExceedsTheValuesOfTheFormerCluster`.

**Cost.** Clients download a restored folder again after its rename.

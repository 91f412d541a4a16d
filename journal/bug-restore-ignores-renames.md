# A restore emptied the mailboxes of renamed and returning users (CN4)

**Found by:** independent tester, operator's tools.

**Symptom.** A user who was renamed after the backup had an empty mailbox after the restore. So had one who was removed after the backup, and whose line returned after the restore.

**Cause.** The restore compared the backup's fingerprint only with the user at the same address, and ended other accounts without a credential.

**Fix.** An address without a user keeps the fingerprint as its credential, which a returning line matches. An address that is now an alias of one user with that fingerprint is a rename, unless the backup has an account at the new address or several addresses qualify. Renames are recorded after all registers, because their order is arbitrary. Existing backups suffice.

**Test.** `BackupTest.restoresAllMailAndAccountsIntoANewCluster`.

**Cost.** A restore with renames reads the registry file twice. A rename whose alias or hash has changed since still needs `directory attach`: nothing identifies the user.

# A backup during an import omitted reappeared UIDs (XT6)

**Found by:** independent tester, mailbox tools.

**Symptom.** A backup ran during the import of reappeared UIDs. After its restore, an import exited with 0 and left 39,395 of 40,000 messages.

**Cause.** A message imported after the folder's summary was neither listed nor absent any longer.

**Fix.** The listing counts the source UIDs of such messages as absent.

**Test.** `ChangedMaildirTest.backupListingKeepsAUidAbsentThatIsImportedAfterItsSummary`.

**Not changed.** A message that is imported and then flagged or moved by a client, both between the summary and the listing, has no source UID to count.

**Cost.** One more query for each changed imported folder, and one per batch of later messages.

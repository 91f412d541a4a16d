# A backup during an import made later imports omit messages (XT6)

**Found by** an independent tester of [the fix of OC1](bug-import-omits-reappeared-uid.md). A backup ran while 40,000 reappeared UIDs were imported.
After its restore, the import omitted 536 and 605 of them in two runs, and exited with 0.

**Cause.** The snapshot had the messages up to its summary's last UID, but read the absent source UIDs later. A message that was imported in between was in neither.

**Fix.** The source UIDs of the messages above that last UID count as absent.

**Test.** `ChangedMaildirTest.listingKeepsAUidAbsentThatWasImportedAfterItsSummary` failed before the fix.

**Cost.** One more read of the UIDs of each imported folder that a backup lists. A client's flag change between the summary and that read still hides the message's source UID.

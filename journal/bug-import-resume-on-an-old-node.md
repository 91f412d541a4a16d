# An old node could not resume an upgraded node's import of an export (VB7)

**Found by** an independent tester of the fix of CN5. During a rolling upgrade, the repeated import exited 1 with "imported from another
Maildir". Nothing was lost, but the advice in that message would have duplicated the mail.

**Cause.** The source id ended with the folder's GUID, and the previous release compares the whole id.

**Fix.** The id is that of the previous release again. The GUID has a field of its own, which every import at stage version 3 records.
Folders that the previous release imported thus gain a GUID too.

**Rejected on paper.** Extending the stored id after the upgrade. A replay lacks that command, and would take the later messages for another source's.

**Tests.** `RepeatedTransferTest.importDuringAnUpgradeStoresTheSourceIdOfThePreviousRelease` and `importAfterAnUpgradeRecordsTheGuid`.

**Cost.** Until one import has run at stage version 3, a renamed folder counts as a new one, as in the previous release. Version 2 has no field for the GUID.

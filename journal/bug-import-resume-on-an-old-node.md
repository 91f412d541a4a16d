# An old node cannot resume an upgraded node's import of an export (VB7, open)

Found by an independent tester of the fix of CN5. During a rolling upgrade, the repeated import exits 1 with "imported from another
Maildir". Nothing is lost, but the advice in that message would duplicate the mail.

**Cause.** The source id now ends with the folder's GUID, and the previous release compares the whole id.

**Not fixed.** Omitting the GUID at stage version 2 was rejected on paper. The id is stored once, so such an import would never
follow a renamed folder and would silently import it twice. A fix must also add the GUID after the upgrade; that was not tried.

**Test.** `RepeatedTransferTest.importDuringAnUpgradeStoresTheSourceIdOfThePreviousRelease` is an expected failure.

# The restore of a user file's backup left the LDAP scan incomplete

**Found by** reading the code, and confirmed against OpenLDAP.

**Cause.** The restore marks the scan as incomplete, but each node had cached its completion until its next restart. Meanwhile no rename
was recorded, and an entry that got the address of unowned mail could take that mail.

**Fix.** Each node reads the mark every 5 s. That alone would complete the scan before the mail is restored, so a restore renews
the scan's lease with its registers and batches (`LdapScanLease`). The scan starts a minute after the last of them.

**Test.** `LdapUserStoreTest.scansAgainAfterTheBackupOfAUserFileIsRestored` failed before the fix.

**Cost.** One read of the registry per node every 5 s. A restore writes the registry's root once a second, and needs its partition.
If it is interrupted for over a minute, an entry that is modified before its mail is restored needs `directory attach`; the restore says so.

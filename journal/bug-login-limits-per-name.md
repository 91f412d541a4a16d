# The login limits counted each name of an account separately (CN6)

Found by an independent tester, connectors. For an LDAP entry with five addresses, one client had 50 passwords checked instead of 10.

**Cause.** The limits were keyed by the login name.

**Fix.** `LoginCommand` first reads the entry's id, and the limits use that.

**Test.** `AccountLockoutTest.countsTheFailuresOfAllLoginNamesOfAnAccount` failed before the fix.

**Cost.** One more LDAP search per attempt, also for one that the limits then refuse. During a rolling upgrade, old and new nodes count an LDAP account's failures separately.

# One refused address blocked all LDAP logins of a node (VB2)

Found by an independent tester of the fix of CN6. While 900 connections of one address sent `LOGIN` for a group of 900 members,
another user's login got no reply.

**Cause.** That fix looked up the account's id before any limit. The lookup read every group member, on the pool of all logins.

**Fix.** The lookup holds one of the client's eight permits, and a lookup of a login name expands no group.

**Tests.** `AccountLockoutTest.limitsTheConcurrentLookupsOfAClient` and `LdapUserStoreTest.readsNoGroupMemberForALogin` failed before the fix.

**Cost.** Users behind one address share those permits for lookups too. Not measured.

# With LDAP, `mailbox delete` erased an earlier user's mail (CN7)

Found by an independent tester, connectors. An entry was renamed to a deleted user's address, got mail there, and was deleted too.
`mailbox delete` of that address erased the earlier user's mail.

**Cause.** An address's history got an entry only when its mailbox was first assigned, so it lacked renames.

**Fix.** The first lookup of an entry under a new first address adds it to that address's history. The cache includes the address.

**Test.** `LdapUserStoreTest.recordsARenamedEntryAsTheLastUserOfItsNewAddress` failed before the fix.

**Cost.** A cache miss of a renamed entry reads one more register, and fails temporarily while that is unavailable.

The history still lacks an entry that was never looked up after its rename, an entry's further addresses, and a return to an address that it had before.

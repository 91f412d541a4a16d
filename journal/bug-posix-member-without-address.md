# A `posixGroup` with a member that has no address got 451

**Found by** reading the fix of [CN10](bug-ldap-referred-servers.md), and confirmed against OpenLDAP.

**Cause.** While the server referred to an unconfigured one, each `memberUid` that the filter did not match counted as a member on that server.
That included local entries without an address, and disabled ones.

**Fix.** Such a member is searched again by its `uid` alone, and skipped if it exists.

**Test.** `LdapUserStoreTest.skipsALocalPosixMemberWithoutAnAddressDespiteAnUnconfiguredServer` failed before the fix.

**Cost.** One more search per such member, only while a reference is not followed.

A `memberUid` without any entry still gives 451 until the server is configured or the value is removed. A deleted user and a user on the
other server give the same search results, and 250 would drop the second one's mail.

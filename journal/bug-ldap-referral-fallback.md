# Mail for a user behind an LDAP referral went to the catch-all (CO6)

Found by an independent tester, connectors. With a reference to a server that was not in `referral_urls`, RCPT for a user on that
server got 250, and the catch-all's user got the mail.

`LdapLookup.findUsers` checked for unfollowed references only after all fallbacks. It now checks before each fallback: the address
without its plus tag, the catch-all and the postmaster. The other form of the domain is the same address, and no fallback.

Test: `LdapUserStoreTest.usesNoFallbackForAnAddressThatAnUnconfiguredServerMayHave`. `followsReferencesToConfiguredServersOnly`
expected the fallback for a plus tag, and now expects 451. Both failed before the fix.

Cost: until the server is configured, tagged addresses get 451 too.

## A group member with an identifier

The same tester suspected that a `uniqueMember` with a suffix such as `#'0101'B` is used as a DN. It was, and the member silently
got no mail. The suffix is now removed (`expandsAGroupWithAnIdentifierAfterAMemberName`).

A member that matches the filter but has no login name makes its group get 451. That stays: the attribute may only be unreadable,
and skipping the member would drop its mail.

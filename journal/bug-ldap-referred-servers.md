# Referred LDAP servers omitted group members and did not fail over (CN1, CN2, CN10)

Found by an independent tester, connectors, with real nodes and OpenLDAP.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| CN1 | Mail for a group on a referred server got 250, and never reached its members on the main server | Members were read from the group's server, whose `noSuchObject` counted as a deleted member | A member that the group's server lacks is read from the main server, which may refer further |
| CN2 | While the first of two replicas in a reference was down, every recipient got 451 | The first failure ended the lookup | The configured servers of a reference are tried in turn, the one that failed longest ago first |
| CN10 | A `posixGroup` got 250 although a member was on a server that is not configured | Only a search by DN failed at such a reference | A `memberUid` that is not found fails the lookup too |

Only the request itself fails over. Repeating the rest of the lookup on the second replica was rejected on paper: it would skip a group that the failed attempt had marked as visited.

By reading, a reference whose URL has no DN was also followed for only the first member of a group. The key of a visited reference now
includes the request's DN. No test covers that, because OpenLDAP adds the DN.

**Tests.** `LdapUserStoreTest.expandsAReferredGroupWithAMemberOnTheMainServer`, `failsOverBetweenTheUrlsOfAReference` and
`refusesAPosixGroupWithAMemberThatAnUnconfiguredServerMayHave` failed before the fixes.

**Cost.** One more search for each such member.

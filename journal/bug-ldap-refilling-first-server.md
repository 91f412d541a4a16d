# A refilling first LDAP server caused 550 for existing users (CG5)

**Found by** an independent tester, clients and connectors. While the first of two slapd servers refilled an empty database, a node answered 550
if it had made no lookup during the outage, or had restarted since.

**Cause.** The [comparison of `contextCSN`](bug-ldap-replica-stays-preferred.md) ran only before a return to an earlier server.
A node starts with the first server, and its pool reconnects without a failover.

**Fix.** With several `urls`, each new pooled connection reads `contextCSN`. If there is none, the connection is rejected when another server has one.
It is also rejected when another server does not answer, and an earlier check of this server saw one on either.
Rejected on paper: a check in the periodic probe, which leaves 5 s of 550.

**Tests.** `LdapFailbackTest.skipsARefillingFirstServerAfterAStart` and `skipsAServerThatWasRebuiltBetweenTwoLookups` failed before the fix.
In the tester's case with real slapd, all three nodes now answer 250 throughout.

**Cost.** A new connection makes one read per level of `base_dn` at most. In a directory without `contextCSN` it also connects to the other servers,
and waits for the timeout of each that hangs. If only some servers show `contextCSN` to `bind_dn`, their outage can cause 451 although the others run.

**What remains (CM6).** A node trusts a refilling server if it is the only one of `urls`, or if the node starts while all others are down.

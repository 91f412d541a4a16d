# A refilling first LDAP server caused 550 for existing users (CG5)

**Found by** an independent tester, clients and connectors. While the first of two slapd servers refilled an empty database, a node answered 550
if it had made no lookup during the outage, or had restarted since.

**Cause.** The [comparison of `contextCSN`](bug-ldap-replica-stays-preferred.md) ran only before a return to an earlier server.
A node starts with the first server, and its pool reconnects without a failover.

**Fix.** With several `urls`, each new pooled connection reads `contextCSN`. If the server has shown one before and has none now, the connection is rejected
while another server has one or does not answer. Rejected on paper: a check in the periodic probe, which leaves 5 s of 550.

**Failed attempt (XS1).** The first version rejected every server without `contextCSN` if another had one, and passed the whole original script. A second tester
hid the attribute on the provider alone. All nodes then used the lagging consumer, answered 550 for new users, and 451 once it stopped.

**Tests.** `LdapFailbackTest.skipsAServerThatWasRebuiltBetweenTwoLookups` failed before the fix. `usesAFirstServerThatHidesItsChangeNumber` has the case of XS1.

**Cost.** A new connection makes one read per level of `base_dn` at most.

**Still open.** A node that starts during the refill trusts the server: `skipsARefillingFirstServerAfterAStart` is an expected failure. It sees the same answers as in XS1,
so only a new setting could satisfy both tests. A refill ends, while XS1 lasts and breaks a setup that worked.
A node also trusts a refilling server if it is the only one of `urls` (CM6).

# A node stayed on an outdated LDAP replica (CM6)

**Found by** an independent tester, clients. 30 s after a restart of the primary, one node still used a replica whose replication had stalled.
It answered 550 for a new user, and delivered a reassigned address's mail to the former entry.

**Cause.** A node kept a server until that failed.

**Fix.** Every 5 s, a background thread probes the servers before the current one, and returns to the first that answers.

**Test.** `LdapUserStoreTest.returnsFromAnOutdatedReplicaToTheFirstServer` failed before the fix.

**Cost.** One thread. A server that answers probes, but hangs in searches, delays some lookups after each probe.

**What remains.** While the primary is down, a node believes the replica. Its answer for a new user is the same as for an unknown one,
and a return to a former address is valid too. Only refusing all mail during a failover would avoid that.

**A regression (WI2)**, found by an independent tester of this fix. The probe read only the root DSE, so a node returned to a rebuilt primary that was
still refilling, or to one whose searches hung. It now runs the configured search, and requires a `contextCSN` that is at least the current
server's (`LdapFailbackTest`, which fails without that comparison). A server that shows none counts as current if the other shows none either.

# A removed host keeps the admin token (KB10, partly fixed)

**Found by** a developer, by reading. All hosts and the operator share `admin.token`, which authorized the admin API and a join from anywhere.

**Fix.** From format 2 on, `node remove` records its time and a digest of the token in the map. While that token is in use and the host has no other node:

- The admin API refuses the host's address, on open connections too.
- A join for that host needs a certificate of the cluster's authority that names the host and was issued after the removal. The host lacks
  `ca.key`, so only the operator can supply one, which is the first documented step of adding a node. Peers verify host names, so the old
  certificate is of no use at another address.

The digest keeps the refusal from lasting for ever: an address that passes to an operator or a monitoring system works again with a new token.
A node that is only declared lost is not refused, because the operator may be working on its host.

**Tests.** `RemovedHostCheckTest`. On real processes with TLS, the removed host got 403, its join exited with the reason, and it joined after `stageflow certificates`.

**Cost.** About 20 bytes of the map per removed node. A join that reuses the old credentials fails. The comparison of times trusts the clock of the machine that
issues certificates, and a certificate of another tool counts as one day newer than its start. Host names are resolved once a minute, which can delay a request by a second or two.

**Open.** The host can send the token from another address. That request equals the operator's byte for byte, so no check can refuse only one of them.
`HostTokenTest` shows the shared token as an expected failure. Nodes that were removed before format 2 have no record.

| Option, on paper | Why not |
|---|---|
| Replace the token at each removal | Monitoring and the operator's copies stop working without notice, and a node that is down keeps the old one |
| Require a client certificate | Every documented use of the API sends only the token, and the removed host can do the same while those work |
| A token per host, signed by the authority | This would work for new clusters. The hosts of a running one have already seen the operator's token |

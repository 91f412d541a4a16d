# A removed host keeps the admin token (KB10)

Found by reading. Open; no fix was built. All hosts and the operator share `admin.token`, which authorizes the admin API and a join.
`HostTokenTest` shows that cause as an expected failure; it removes no node.

| Option, on paper | Why not |
|---|---|
| Refuse requests and joins from a removed node's address | The host can use another address. It also blocks a new node on a repaired host, which sends the same token from the same address |
| Replace the token at each removal | Monitoring and the operator's copies stop working without notice, and a node that is down keeps the old one |
| Require a client certificate | Every documented use of the API sends only the token, and the removed host can do the same while those work |
| A token per host, signed by the authority | This would work. It needs new credentials on every host, so it fixes no running cluster by itself, and a record in the map of which token a removed node had |

With the credentials that clusters have now, a removed host's request can equal the operator's, so only replacing the token excludes it.

# Concurrent queries with large results timed out (GF2)

A lead of an independent tester, graph runtime. On three healthy processes with heaps of 384 MiB, 2 of 20 concurrent queries with results
of 1 MB got 503 "No leader" after 10 s, as did 11 of 100.

**Cause.** The leader confirms queries together, so their results reach the transport at once. It drops the frames beyond a connection's
backlog, here 2.4 MiB, and `Rpc` ignored that. The caller repeated the queries after 5 s, again together.

**Fix.** For `raft.query`, reads of the message log and queries of deferred stores, `Rpc` reports a dropped response to the caller
(`rpc.reportDroppedResponse`). The caller repeats those requests one at a time per peer, within the original timeout. Its user sees no
failure, so it suspects no peer. The report is one-way, and is sent from cluster format 2 on.
An error response was rejected as a fix: `ReplicaSelector` would count it against the peer, and fail a read after two of them.

**Failed attempt.** Without a pause between repetitions, 76 of 120 queries were answered in time when small frames shared the backlog.
The probable cause is that the repetitions refilled it, so that the leader's query checks were dropped. The pause is 5 ms.

**Test.** `DroppedResponseTest`, whose two cases fail without the fix.

**Mail** uses the same methods, but did not show the bug. Sixty concurrent IMAP sessions fetched one message of 2.7 MB, or twenty of 240 kB,
through each node of the unfixed build. The count of dropped frames stayed constant, and the slowest FETCH took 2.7 s.

**Cost.** A dropped response is computed again, as before. A caller repeats at most 200 requests per second and peer.

**Not changed.** The dropped response of a command is still recovered by the timeout of its attempt, after 5 s.

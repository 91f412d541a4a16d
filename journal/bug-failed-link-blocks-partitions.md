# One failed link made partitions unavailable through both of its nodes (HI3)

**Found by** an independent tester, histories. With all packets between two of three nodes dropped, EXAMINE failed for a third of the
mailboxes through each of them, and `/ready` stayed 200.

**Cause.** `RequestRouter` sent only to the leader. The reachable follower answered with a hint to that same leader.

**Fix.** The router probes the receiver of a late or failed request (`NodeReachability`). While a leader fails its probes, requests go to
another member with a relay timeout, and that member passes them on once. Watches go to that member too. This covers every user of
`RaftGroups`, including the cluster map, takeovers and splits. A relayed command keeps its deadline.

**Options that lost.** Heartbeat suspicion covers only partners, and misses a link that fails in the sending direction. Moving the leadership
to the third member does not help a node outside the copyset, and two failed links would make it oscillate. Relaying every late request
would double the load of a busy leader.

**Tests.** `MajorityAvailabilityTest.partitionsAnswerThroughEveryNodeWhileOneLinkIsDown`, `FailedLinkTest`.

**Cost.** At most one probe per second to each late node. The first requests after the fault wait about 2.5 s. A watch that began before it
reports a change up to 22 s late. A member of 0.1.0 ignores the field and does not relay.

**Not covered.** `cluster list-lost` asks each leader directly, so it needs a node that reaches them all.

The first version failed `CongestionTest`. With two members down, the third refused each relayed request at once, so the router repeated it every
100 ms. A request whose group has no reachable majority and names no leader now waits 700 ms, as after a timeout.

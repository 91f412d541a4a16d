# Demoting an absent voter

**Problem.** Member A is down, and B crashes and restarts. B cannot tell whether its disk was rolled back, so it waited for A, and the
copyset's mailboxes waited with it until an operator declared A lost. On 12 real nodes that lasted for all of the observed 120 s and 360 s.
With one of three zones down, every crash does it, and 66% of the mail was accepted. [No rule at the restart](bug-restart-awaits-silent-member.md) can avoid it.

**Decision.** Act between the two faults. B and C commit a membership entry with two voters, so every later promise is on both.
[Partitions](../docs/partitions.md#demotion) has the rule. It replaces the final reports of a clean stop (133 lines and one RPC), which covered no crash.

| Rejected | Reason |
|---|---|
| Asynchronous witnesses | B can commit with A, crash before it reports, and be rolled back to the reported state |
| Synchronous witnesses | A round trip on every commit, and no help for an empty disk |
| A temporary third member | It copies the partition, and three zones leave no target |
| No marker before the promotion | B and A commit the promotion without C; B is rolled back and asks only C. Planted as `promote-without-marker`: 20 of 30 seeds fail |
| Trusting an unapplied demotion | A deposed leader's entry misleads a rolled-back member. Planted as `trust-unapplied-demotion`: 9 of 30 seeds fail |

The marker is no new kind of entry. A demotion has the flag `is_demotion`, and the marker is the same members without it. The flag is part of the applied
members, so state copies and reports carry it without further code.

## What the bounded model had not shown

| Finding | How | Rule |
|---|---|---|
| A receives its own demotion, which never commits. It has the best log, so nobody may vote for another, but it cannot campaign. The group has no leader for ever | 13 of 40 seeds, through a mistake in the new fault: ending one isolation also opened the link to the other isolated node. The fault now does that on purpose | A probe ignores the log of a member that its own log demotes. For that to be safe, a leader demotes only while it and its partner have synced every committed entry |
| A promotion takes effect when it is appended, so the leader and A can commit an *earlier* entry while A is still a learner in its own log. If the leader loses its disk, only a learner has that entry | By reasoning about the first finding. No seed has shown it | A promotion from two voters directly follows a committed entry. The leader refuses operations for that round trip |
| A voter that left the copyset and returned has deleted its replica, marker included, without any loss | By reasoning | If a voter is a move's target or outside the copyset, one of the two must have kept running |
| Declaring C lost leaves one of two voters, which counted as a lost majority and changed UIDVALIDITY | Known trap | With one lost member, the better log of A and B is committed without that mark, and both vote. A answers only once it ignores C, which may still run and promote it |
| Across one failed link, the leader would demote a member that could still replace it together with the third | By reasoning | Heartbeats carry the sender's suspicions, and the partner must agree |
| A restart that omits A at once ignores the only evidence of two rolled-back voters | By reasoning | A is omitted only if it is suspected or a request to it has failed |

`RaftLogDamageTest` failed at first, in three cases that expect a reported loss. Its third member is isolated for 11 s, so it was demoted. That flushes the
store, and lets the other two resume alone, so the damaged log held no only copy. The test now postpones the demotion.

## The delay

STUDY

## Real processes

Quarter-core nodes with data on tmpfs, 10 messages/s per node and 15 IMAP probe sessions/s through a load balancer; one run each. The first nodes were
killed, a partner was killed and started 15 s later, and 60 s later again with an empty data directory. Every read-back passed.

| Down | Partner | Its replicas served after | Last failed probe | From 30 to 60 s: accepted; IMAP probes |
|---|---|---|---|---|
| One of 12 nodes | Crash | 4.8 s | 4.6 s | 100%; 100% |
| | Empty disk | 4.6 s | Until the return | 100%; 99.1% |
| One of three zones, 9 nodes | Crash | 8.9 s | 13.5 s | 100%; 100% |
| | Empty disk | 5.1 s | Until the return | 100%; 86% |

The probes that failed after the empty disk were `FETCH` commands. That fits bodies with one copy on the absent node and the other on the wiped disk.
In the second run, the nodes were cold and the hypervisor took 14% of the CPU time; 65% was accepted from 3 to 15 s after the zone stopped, before the crash.
That was not compared with the build without demotion.

## What remains

B's message log still awaits A (WH1). With a zone down, B accepts no mail, and a cluster of three accepts none at all. The copyset repairs nothing, and A is not replaced there.

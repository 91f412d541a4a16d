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

Demotion gains when the second outage is a restart that ends before the first outage. It loses when the first member returns without a restart while
the second is still out: those two would have been a majority. A member whose process has ended needs both others at its start anyway, so its demotion
costs nothing, and takes 0.6 s. A power loss costs nothing either, but from outside it looks like an isolation. The delay decides between those two.

`DemotionAvailabilityTest` runs the Raft code on three simulated nodes, with two outages of different nodes. The second is a crash, a power loss, a pause
or an isolation of up to 300 s, log-uniform. An *independent* one begins at any time of a first outage of up to 300 s, and a *correlated* one in its first 30 s.
Cells are the mean seconds without a leader while two members are up, over the same 200 schedules. Parentheses count the schedules that became better and worse by over 3 s.

| Second outage | First outage | No demotion | 1 s | **10 s** | 30 s |
|---|---|---|---|---|---|
| Independent | Crash | 46.4 | 32.6 | 32.6 (43; 0) | 32.6 |
| | Power loss | 48.8 | 34.3 | 35.3 (45; 1) | 37.4 |
| | Isolation | 14.5 | 32.4 | 30.6 (40; 62) | 28.0 |
| Correlated | Crash | 30.6 | 19.8 | 19.8 (24; 0) | 19.8 |
| | Power loss | 52.8 | 29.3 | 33.5 (41; 0) | 52.2 |
| | Isolation | 10.2 | 19.9 | 13.9 (19; 32) | 10.1 |

- With as many isolations as power losses, correlated faults cost 31.5 s without demotion, and 24.6, 23.7 and 31.1 s with the three delays. Hence 10 s, although 1 s is within the noise.
- Independent faults hardly depend on the delay. At these durations, demotion after a delay pays only if over 54% of the silent outages end in a restart.
- The gain grows with the first outage, while the loss is bounded by the second. With a first outage of up to an hour (100 independent schedules), 10 s
  lowered the mean from 369 s to 13.5 s after a power loss, and from 359 s to 13.8 s after an isolation. That decides for demotion after a delay.
- What remains in the column for 10 s includes every restart that waits for a voter which is really out.

Two wrong guesses. The first comparison mixed all kinds of first outage and asserted a net gain; 500 independent schedules gave 35.0 s without demotion
and 35.8 s with it, so the test now states the result per kind. Those runs also showed losses after a crash, which came from the harness: the return of one node
opened its link to the other, isolated one.

Each return of a member that was demoted after the delay doubles its delay for 10 minutes, up to 80 s. Such a member has shown that it returns without a restart.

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

On three nodes, the worse order ran as documented: a paused node was demoted after 10.1 s, a voter was killed, and the partitions waited although the first
resumed. They served 2.2 s after `declare-lost`, and 24 mailboxes had the same UIDVALIDITY, UIDNEXT and message count.

## What remains

B's message log still awaited A, until it got [exclusions](log-exclusions.md).

One seed of an earlier form of the fault violated I5. Both holders had confirmed a release; after a wipe, a rollback and three replaced targets of one slot move,
the record was live again. The [independent check](demotion-check.md) found the cause, which is older than demotion.

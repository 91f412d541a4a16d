# A search did not ask a slow member when another became silent (HL2)

**Found by:** an independent tester, histories, as a lead: two searches on healthy nodes got `NO [UNAVAILABLE]` after 10 s while one node was paused.

**How it showed:** with one member of a partition slow and another paused, a search of a mailbox with unindexed mail took 10 s.
It then failed if its node did not suspect the paused one. A node suspects only its partners.

**Cause:** `MemberQuery` chose its members once, without the slow one, and then awaited two answers.

**Fix:** a query that is still open after 500 ms also asks the members that it skipped, unless they are suspected. It never waits for those calls.

**Test:** the two `asksSlowMember` tests of `MemberQueryTest` fail without the fix.

On real processes, one node was stopped for 120 of every 150 ms, and another was paused twice for 13 s. Each row is one run on a shared machine.

| Nodes | Build | Searches | Began at a pause and took over 9 s | Refused |
|---|---|---|---|---|
| 3 | Before | 1,133 | 6 | 0 |
| 3 | After | 1,939 | 0 | 0 |
| 7 | Before | 9,211 | 7 | 2 |
| 7 | After | 3,478 | 0 | 0 |

In the first and last runs, the machine's load average was 28 and 46 on 8 cores. There, another 5 and 12 searches took 9 to 13 s and succeeded.
All were on the slow node itself, and began as it turned slow. Their cause was not examined.

**Cost:** a slow member gets the queries that the others do not finish in 500 ms.

**Elsewhere:** `ReplicaSelector` already hedges. It asks each copy once, so a read fails temporarily if the connections to both are reset.

# A takeover after an interrupted one is slow (KB29, open)

**Found by** the history check: 179 records took 50 s.

**Cause.** A record may have killed the first takeover. The next one therefore registers each record on the other holders before it runs it,
which costs a round trip per record.

**Options, none built.**

| Option | Why not |
|---|---|
| Register groups, then the single records of the group that died | A fatal message kills five processes instead of four (KB28) |
| Register groups in the first takeover too | Every ordinary failover pays a round trip per group, and the group that died still runs singly |
| Send the registration without waiting for the answer | A process that dies at once may not have sent it, so the number of deaths has no bound |

The delay loses nothing and ends by itself.

**Test.** `InterruptedTakeoverTest.takeoverAfterAnInterruptedOneEndsInTime`, an expected failure.

## Only the stages run one record at a time

The cause above was incomplete. Each record also waited for its read, and for its copy to a live pair with two syncs. Neither runs application code, so they now overlap,
64 at a time. 100 records with a round trip of 40 ms took 11.1 s before, and now take 3.9 s.
`InterruptedTakeoverTest.takeoverAfterAnInterruptedOneAwaitsOnlyTheRegistrations` failed first. The registrations alone still exceed 3 s.

# APPEND's reservations expired too early or too late (VU2)

**Found by** an independent tester, upgrades: after a crash, a reservation [refused the retry](bug-reservation-gives-overquota.md) for 60 s.
Reading the code gave the reverse: a node whose clock differed by over 60 s ignored reservations, so a mailbox exceeded its quota.

**Cause.** No timeout can tell whether a message is still on its way. A shorter one helps the first case and worsens the second.

**Fix.** There are no reservations. The stage checks the quota and the keyword limit when the message arrives (`ConditionalAppends`).
[That had been rejected](bug-concurrent-copy-exceeds-quota.md) for three reasons:

| Objection | Answer |
|---|---|
| The message is already accepted | Only by the message log. The client gets its reply after the mailbox has applied it |
| The session gets no result | The folder keeps its last 32 refusals and their count. A session that does not find its message reads them, and closes the connection if they may be incomplete |
| A replay could decide differently | A replayed message is never refused |

The first design recognized a replay by the message's replay count alone. A partition that has lost its state counts from 0 again and can reach the
same value, which would refuse confirmed mail. The command that precedes the upload therefore stores the count in the folder. A replay
increases the count first and applies no commands, so the two never match during one.

**Tests.** `ConcurrentQuotaTest` and `ConcurrentKeywordTest`. `acceptsTheRetryOfAnInterruptedAppend` and
`refusesAnAppendWhoseQuotaIsUsedBeforeItArrives` failed before the fix.

**Cost.** A message that loses a race for the quota is written to the log before it is refused, and the replay after a double loss can store it.
A folder keeps up to 450 bytes of refusals. An APPEND whose message is expunged at once makes one more query. All of it is in stage version 3.

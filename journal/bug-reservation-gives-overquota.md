# An interrupted APPEND made an empty mailbox answer OVERQUOTA (VU2)

**Found by** an independent tester, upgrades, who killed a node during APPEND. For 60 s, retries through another node got `NO [OVERQUOTA]` at a usage of 0.

**Cause.** `MailboxUsage.checkQuota` counted reservations as used space.

**Fix.** A command that exceeds the quota only together with reservations gets `NO [UNAVAILABLE]`, which is temporary.

**Options that lost.** The reservation cannot be dropped, because a takeover may still deliver its message, and the mailbox cannot refuse that.
Waiting for its expiry would hold the upload's memory for a minute.

**Test.** `ConcurrentQuotaTest.countsAnAppendThatIsOnItsWayToTheMailbox`.

**Cost.** One more status in stage version 3. The nearly full mailbox still refuses the retry for up to 60 s.

[A check on arrival](bug-reservations-depend-on-time.md) has since replaced the reservations.

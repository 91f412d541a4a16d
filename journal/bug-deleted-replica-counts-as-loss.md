# A deleted replica counted as a second loss

**Found by** a developer, in 1 of 160 simulation seeds with disk faults, joins and drains.

**Symptom.** One node lost its state shortly after a slot move and a power loss. The loss generation rose, which changes UIDVALIDITY.

**Cause.** The move's source had deleted its replica. The survivors had its removal in their logs, but had lost the unflushed state that applied it.
The probe counted the voters of both the log and the state, and so found two empty ones.

**Fix.** Only the voters of the best log's last membership entry are evidence of two losses. The other case still causes a replay.

**Test.** `RemovedVoterTest`. The seed passes too.

**Cost.** None.

# Concurrent APPEND commands lost their keywords (CL5)

**Found by:** independent tester, clients.

**Symptom.** With 63 keywords in use, three concurrent commands with a new keyword each got OK, and two messages had none.

**Cause.** APPEND defines its keywords before the message reaches the mailbox. Until then no message had the bit, so another command reassigned it.

**Fix.** APPEND's quota reservation also holds its keyword bits, from stage version 3. The other command gets `NO [LIMIT]`.

**Test.** `ConcurrentKeywordTest`, which failed before the fix.

**Cost.** An APPEND with keywords writes and deletes one more entry. A failed one blocks its bits until the reservation expires. A message that arrives after the expiry, in a folder whose 64 keywords are then in use, is still stored without the keyword.

[A check on arrival](bug-reservations-depend-on-time.md) has since replaced the reservations.

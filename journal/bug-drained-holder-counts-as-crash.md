# A takeover on a drained node counted as a crash (HC2)

**Found by** an independent tester, histories.

**Symptom.** Two drains during an outage of the scanner sent a clean message to Junk, although no process had stopped.

**Cause.** A takeover asks the stream's current holders, and takes each attempt whose process does not answer for dead. A drained node continues its pass, but is not asked.

**Fix.** The attempts of former holders do not count. Asking them too was rejected: a silent one would add a timeout to each record, and a removed one would still count.

**Test.** `TakeoverAttemptTest.drainedHolderIsNotTakenForDead`, which fails without the fix.

**Cost.** If a message has killed a node that then loses its slots, it can kill one more process.

# Concurrent COPY commands starved the readers of their target (VC3)

**Found by** an independent tester, commands, in [the fix of CL1](bug-failed-copy-removes-seen-copies.md).

**How it showed.** While 16 sessions repeated `COPY 1:500`, a STATUS of the target got no reply until the load ended, after 7.2 s.

**Cause.** `MailboxClient.runQuery` repeated its query until a reply had no `PendingCopy`, and new COPY commands kept creating them.

**Fix.** The reader makes the copies of its first reply permanent, and may then return that reply. An absent record does not tell whether its copies
stayed, so the folder counts removals in `copy_removal_count`. The reader starts again only if a second query shows another count.

**Option that lost.** One command that deletes all records shortens the race, but does not end it.

**Tests.** `FailedCommandTest.readerDoesNotWaitForCopiesThatStartAfterItsQuery` and `readerOmitsCopiesThatWereRemovedAfterItsQuery`. On real
processes, the slowest STATUS took 0.7 s with 16 sessions.

**Cost.** One more field in stage version 3. COPY commands that fail continuously after their first batch can still delay a reader.

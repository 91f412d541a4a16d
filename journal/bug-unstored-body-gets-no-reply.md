# A body that was on no disk got no reply (KB9)

**Found by** the history check, rule `missing_reply`.

**Symptom.** During an outage of two members, a healthy node closed transactions after the body, although it had stored nothing.

**Cause.** After a change of stream, a session waits 5 s for its earlier request, because a record cannot name a predecessor in
another stream. The commit then failed with the same exception as one that may be on a disk, which must not be refused (I3).

**Fix.** `RequestNotStoredException` reports a record that was never appended, or was sent to no pair before its stream was fenced.
SMTP answers 451 and HTTP 429. Both then close the connection, since the session may not pass the refused request.
A pipelined successor does not inherit that exception, because it may be on a disk. A predecessor that a takeover has finished
no longer makes a session wait.

**Not changed.** A record that was sent to a pair before a fence still gets no reply: the sealing node may deliver it. IMAP's
APPEND still ends its connection after any failed commit.

**Tests.** `StreamChangeTest` (three cases fail without the fix, and one checks that no stored request is refused),
`SmtpSessionTest.refusesABodyThatReachedNoDisk`, `RequestIdentityTest.requestThatReachedNoDiskIsRefused`.

**Cost.** None.

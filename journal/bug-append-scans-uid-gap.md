# The first APPEND after a replay took seconds (TH7)

**Found by** an independent tester, histories: 2 to 22 s instead of 0.05 s.

**Cause.** APPEND looked for its message from the folder's previous last UID on, 256 UIDs per query. A replay skips 1,048,576 UIDs.

**Fix.** If the first query misses, APPEND reads which UIDs exist, and then only those messages.

**Test.** `AppendAfterReplayTest`.

**Cost.** One more query if another session has already expunged the message.

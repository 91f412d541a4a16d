# EXPUNGE kept a deleted message that was new to the session (CL3)

**Found by:** independent tester, mail clients.

**Symptom.** `EXPUNGE` and `CLOSE` answered OK and kept a message that another session had marked `\Deleted` before this one learned of it.

**Cause.** Both intersected the flagged UIDs with the session's view.

**Fix.** They pass all UIDs.

**Test.** `ExpungeTest`.

**Cost.** None.

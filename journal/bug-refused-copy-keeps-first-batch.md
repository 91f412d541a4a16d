# A COPY got NO and kept its first batch (VC1)

**Found by** an independent tester, commands, in [the fix of CL1](bug-failed-copy-removes-seen-copies.md).

**How it showed.** The reply to the first batch was lost, a reader made its copies permanent, and the second batch was refused. The COPY got
`NO [EXPUNGEISSUED]` and left 256 copies.

**Cause.** `CopyCommand.recoverBatch` took "no new UIDs are known" for "nothing was copied".

**Fix.** It also checks `hasUnknownUids`. Such a COPY now closes its connection, like any that cannot remove its copies. There is no other cost.

**Test.** `FailedCommandTest.copyGetsNoRefusalAfterAPermanentFirstBatchWhoseReplyWasLost`.

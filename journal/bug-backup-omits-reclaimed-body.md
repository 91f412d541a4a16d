# A backup silently omitted a listed message whose body was reclaimed

**Found by:** a lead from reading the code. It was shown only with an injected read failure.

**Symptom.** The backup reported no error, but lacked a message that the mailbox still listed.

**Cause.** It took every reclaimed body for that of a message expunged since the listing.

**Fix.** It lists the mailbox again, and reports each such message that remains as lost.

**Test.** `SnapshotRestoreTest.reportsAListedMessageWhoseBodyIsReclaimed`, which failed before the fix.

**Cost.** One more listing of the changed folders, only for a mailbox with a reclaimed body.

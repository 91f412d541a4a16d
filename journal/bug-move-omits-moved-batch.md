# A refused MOVE did not report all messages that it had moved

**Found by** reading the code. The reply to one batch was lost, and then the target was renamed. The MOVE got NO, with a `COPYUID`
for 256 of the 512 moved messages, or with none.

**Cause.** A batch counted as unknown only after its repetition had succeeded, and a refusal ignored unknown batches.
The first guess, that a successful MOVE gives a partial `COPYUID`, was wrong: it gives none.

**Fix.** Such a refusal closes the connection without a tagged reply.

**Test.** `FailedCommandTest.moveGetsNoRefusalThatOmitsMovedMessages` failed before the fix.

**Cost.** The client reconnects.

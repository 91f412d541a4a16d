# A command held 28 bytes per message outside the memory budget (ML3)

**Found by** reading the code, while fixing KB55. On a real node, ten FETCH commands for 65,536 messages held 654,088 `Long` objects.

**Cause.** `MailboxClient.splitBatches` used `flatMap`, and a stream's iterator buffers all the output of one source element, here a range of UIDs.
So the first batch of a million consecutive UIDs allocated 28 MB. STORE, COPY, MOVE and export used the same iterator.

**Fix.** The stream creates one batch at a time.

**Test.** `FolderViewMemoryTest.allocatesOneBatchOfALongUidRangeAtATime` failed before the fix. `batchesOfSequenceNumbersAgreeWithTheResolvedSet`
compares the batches with those of the former code.

**Cost.** None is known.

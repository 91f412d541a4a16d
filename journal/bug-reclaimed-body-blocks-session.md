# A reclaimed body blocked all later requests of its session (HI1)

**Found by** an independent tester, histories under faults.

**Symptom.** A node accepted a message of 45 MB and was paused before it had scored it. A partner delivered the message, and
the recipient expunged it. After the node resumed, later messages on the same connection got 250 and were never delivered.

**Cause.** `StageBatch` reported every `UnavailableException` as temporary, also `BodyReclaimedException` and
`RecordLostException`. `DistributedQueue` repeats such an item without limit, and the `Resequencer` holds the rest of the
session behind it. A takeover pass that met the same error never ended. Nothing told the queue that the request was finished.

**Fix.**

- A permanent error is a failure of the item, so the second one selects the fallback. A body is reclaimed only after all
  its keys have applied it, so that fallback is a duplicate. For a lost chunk it is what a takeover already delivered.
- The writer and takeovers give the queue a test for "finished". Such an item gets no further attempt, whatever the error.
- The opposite mistake was there too: a temporary error inside a `CompletionException`, as `body.readRange(...).join()`
  throws it, counted against the item and selected the fallback. It is now temporary.

**Rejected.** Dropping a finished request without a delivery needs a second way to release its watermarks and its
successors. Delivering no items would lose the message if the partition did not have it after all. The duplicate with the
fallback uses the existing path, and is not counted in `stage_fallback_items`.

**Test.** `UnreadableBodyTest`: 6 of its 7 cases fail without the fix.

**Cost.** One checkpoint lookup per dispatched item. No change of format.

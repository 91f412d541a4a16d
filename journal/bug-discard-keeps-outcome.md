# A discarded request cannot be sent again (GR6)

A lead of an independent tester, application graphs; reproduced on 09183ccf in 1 of 1 runs. A request with an idempotency key became a failed item.
After `failed discard` and an upgrade that repaired the stage, its repetition got 202 and was not applied: the partition still had the first request's outcome.

An item's lineage now names that outcome while the item is all that its request has become and no keyed stage has applied it. Discarding such an item deletes the outcome.
If the item has a computed key, the deletion travels through the outbox as a result does.

Deleting the outcome at every discard was rejected: the repetition would apply the request's other items twice. Such a request keeps its
outcome, even if all of its items are discarded. So does one that failed before format version 2, from which the field is written.

Test: `RequestOutcomeTest.appliesARepetitionOnlyIfTheWholeRequestWasDiscarded`; its two cases of a whole request failed before the fix.

# `failed retry` reported success for an item that failed again (CG4)

**Found by** an independent tester, clients and graph runtime. For an item whose edge function threw again, the command printed "0 failed again" and exited with 0.

**Cause.** The replicated operation only moves such an item to the outbox, since replicas must not run edges. The command counted that operation's failures.

**Fix.** From format 2 on, the client queries the partition until the items have left the outbox, and returns those that are failed items again. They keep their ids.
After 60 s it reports the partition as not counted, and the command exits with 1. Rejected: printing "queued", since the exit code would still mislead a script.

**Regression (XM1).** The first version waited after each page. A second tester's retry of 18,000 items then took 187 s instead of 16 s, timed out, and printed
the count of its repetition. With 64 pages per wait, the same script takes 16 s. No unit test covers that time.

**A lost response (XQ1).** A third tester killed the serving node. The command repeated its request on another, which found no items while they were in the outbox,
and exited with 0. It now fails with "the outcome is unknown" (`AdminServerTest.repeatsNoRetryOfFailedItemsAfterALostResponse`).

**Test.** `GraphFailureTest.retryReturnsTheItemsThatFailAgainInAnEdge` failed before the fix.

**Cost.** One more query for each page of 32 items, which scans the outbox. Every 64 pages wait for the outbox's next progress report.

# Restarts during a service outage gave an emitted item its fallback (TG6)

Found by an independent tester, graph runtime. An emitted payout waited for an approval service that was down. After three orderly restarts of all nodes it
was "rejected", the stage's fallback, although the stage had only thrown `UnavailableException`.

`AttemptJournal` counted every end of the process during an attempt, and an outbox's attempt included its wait for an available stage.
`OutageDetector` now checks every 250 ms whether all outstanding calls of an attempt are to stages that are unavailable on this node. While they are, the journal's file omits the attempt.

Two simpler designs were rejected. Ending the attempt at an outage would reset the count of outages that the item may have caused. Suspending all attempts while any
stage is unavailable would remove the bound for an item that kills its process in another stage.

Tests in `GraphFailureTest`: `takesNoFallbackAfterRestartsDuringAServiceOutage`, which failed without the fix, and
`takesTheFallbackForAnItemThatKillsProcessesDuringAnOutageOfAnotherStage` for the bound.

Cost: two more writes of the file for each attempt and outage. A process that an item kills within 250 ms after an outage has one uncounted exit.

Not covered, from reading: a restart is still counted if the stage throws `UnavailableException` but does not override `isAvailable`, or if a deferred stage blocks on a hung service
(`RangeProcessor.Job.start`). Three such restarts lead to the fallback. Clearing the file at SIGTERM would cover the orderly ones.

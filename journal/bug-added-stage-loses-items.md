# A rolling restart that adds a keyed stage loses its items (TG1, open)

Found by an independent tester, graph runtime, on 09183ccf, in 2 of 2 runs.

## Steps

Three nodes run a jar. A new jar adds the keyed stage `refunds`, on a branch of the existing source, and `points`, behind a new source.
Restart node 0 with it, send it ten requests for each stage, wait 15 s, and upgrade the other two nodes. All requests get 202.
`refunds` applies none, with no failed item and no warning. Those of `points` become failed items with `NoSuchElementException`.
The same requests after the last restart are all applied.

## Cause

From reading; it matches the log. Partitions reject a batch for a stage that a replica lacks (`ItemApplier.canApply`), as designed. After 2.5 s
the writer reports them as stalled (`DeliveryRouter.listStalledPartitions`). `TakeoverCoordinator.probePartition` succeeds, because its
operation is empty, so a holder with the old jar takes over the stream. `OutputRouter.routeStoredRecord` runs the records through the old graph,
which yields no item for the new stage. The partition marks the sequence as applied, and the writer's correct delivery is then a duplicate.

## Other places, not run

Every path that routes a stored record on a node with the old jar: a takeover after the upgraded writer is paused, killed or restarted,
`PartitionReplay.processRecord`, and `failed retry` of a source's output on an old leader. Suppressing the stall report is therefore not enough.

## Proposed fix

Store the names of the writer's vertices, or an id of that set, with each stream or `StoredRequest`. A node that lacks one of them must not route
the record: it leaves the takeover, replay or retry to an upgraded node. A removed stage needs a rule of its own, or its records would wait for ever.
This is a format change, and released nodes would ignore the field, so it needs a gate. No fix was attempted.

Test: `GraphFailureTest.holdsItemsForANewStageDuringASlowRollingRestart`, an expected failure. The older test in `GraphExecutionTest`
finishes its restarts before the takeover starts.

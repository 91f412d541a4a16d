# A rolling restart that adds a keyed stage loses its items (TG1)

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

## Other places

Every path that routes a stored record on a node with the old jar: a takeover after the upgraded writer is paused, killed or restarted,
`PartitionReplay.processRecord`, and `failed retry` of a source's output on an old leader. Suppressing the stall report is therefore not enough.

Reading for the fix gave one more, which a simulation confirmed: if the new stage follows an existing keyed stage, a leader with the old jar routes
the emitted item through the old edges.

## Fix

`StageRequirements` computes the keyed stages that follow each vertex.

- A stored request names those of its source. A node that lacks one of them, or the source, does not route the record in a takeover or a replay.
- Routed items name the keyed stages after their own vertex, and a partition rejects them until those are in effect. Every leader of a partition that
  has applied an item, or keeps it as a failed item, therefore has the later stages.
- The old jar may return until a partition has switched, and the record would then wait for ever. So the node asks the record's writer for its vertices.
  If the writer lacks one too, or is lost, the request becomes a failed item. Routing it through the old graph instead would be the same silent loss.

## Cost

- During such an upgrade, an upgraded node's items for earlier keyed stages wait too, and it soon refuses requests for their partitions.
  If it dies, all undelivered requests of the affected sources wait for a holder with the new jar.
- Two new fields and the method `list-vertices`. A graph with one keyed stage, such as mail, writes the same bytes as before.
- The rejection and the method need format version 2. A node of 09183ccf still loses the items, so upgrade Stageflow before adding a stage.
- Commands were covered later: see bug-added-stage-loses-command-items.md.

## Tests

`GraphFailureTest.holdsItemsForANewStageDuringASlowRollingRestart` and the three cases of `AddedStageTest`; all failed before the fix.
The older test in `GraphExecutionTest` finishes its restarts before the takeover starts.

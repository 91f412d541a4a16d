# Fan-out after a keyed stage exhausts the heap (TG2)

Found by an independent tester, graph runtime, on 09183ccf, in 2 of 2 runs.

## Steps

Three nodes with a heap of 384 MiB get 16 small requests. A keyed stage emits 250 small items for each, and a `flatMap` turns each of those into
100 items of 4 kB, which is within the documented limits. All nodes end with `OutOfMemoryError`, and again after each restart: 4 and 6 exits in 45 s.
With items of 4 bytes no node exits.

## Cause

From reading. `ChannelSender.loadItems` routes up to 256 items at once, and bounds only their stored size, to 32 KiB. `OutputRouter.routeItems` expands all of
them, to at most 256 x 448 KiB = 112 MiB, before `MAX_LOADED_BYTES_PER_QUEUE` sees the result. That limit is per queue and led partition, and outside the
memory budget. The outbox is replicated, so the next leader loads the same items. `AttemptJournal` is used only if a stateless stage follows, so nothing ends the loop.

## Other places

With a stateless stage on the edge, routing is asynchronous, so all channels of a queue would load at once (not run). `RequestWriter.markProcessed` stops counting a
request's bytes once it is routed, and `PartitionQueue` is bounded only by count; one run of that case passed, because admission refused 1,327 of 1,500 requests.

## Fix

`ChannelLoad` counts each result, and each input of a stateless stage, as it is produced. It keeps the shortest prefix of its items that reaches 256 KiB,
starts no later item, and drops those that have started. If the queue's other channels hold 4 MiB, it drops all of them; those channels then make progress.
The next load is sized by the average of the retained items, so that few stage calls are repeated.

`RequestWriter` now counts the routed items of a request toward the memory at which admission stops.

A smaller fixed load was rejected, because it limits a channel's throughput behind a slow stage. So was one budget per node: a full queue
could hold the memory that the queue after it needs to drain.

## Cost

The input of each stateless call for an emitted item is encoded once more. Dropped items are routed again. The bound is about 5 MiB per queue
and led partition, and still outside `memory_budget_mib`.

Tests: `GraphFailureTest.boundsTheMemoryOfEmittedItemsThatAnEdgeExpands` and `countsTheExpandedItemsOfARequestUntilTheyAreApplied`, which fail without the fix, and `ChannelLoadTest`, written with it.

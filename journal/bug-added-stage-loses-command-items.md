# A rolling restart that adds a keyed stage loses the items that commands emit (VG4)

Found by an independent tester of the graph fixes. Only node 0 had the jar that adds `refunds` after `orders`. Ten commands through it got 200,
and each emitted a refund. After the upgrade, `refunds` had two of them, and there was no failed item.

Cause: the fix in bug-added-stage-loses-items.md made items wait for the later keyed stages, but not commands. A leader with the old jar routed
the emitted item through the old edges, which yield nothing for the new stage.

Fix: a command names the keyed stages that follow its own in the caller's graph. If it emits while one of them is not in effect, the partition
discards its changes and refuses it, as for a full outbox. The refusal is stored, so a duplicate gets it too.

Cost: during such an upgrade, an upgraded node's emitting commands for earlier stages fail with `UnavailableException`. Other commands are unaffected.
One new field, which counts from format version 2, and is empty for a graph with one keyed stage.

Test: `AddedStageTest.appliesTheItemsOfExactlyTheConfirmedCommands`. Before the fix, 5 items of 12 confirmed commands arrived.
The tester's script requires 200 during the upgrade, so it now stops at the 503. A variant that repeats refused commands after the upgrade counted 10 of 10.

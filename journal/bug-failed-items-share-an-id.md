# Discarding one failed item deletes others (GR4)

A lead of an independent tester, application graphs; reproduced on 09183ccf in 1 of 1 runs. Six commands for six keys each emitted an item
on which an edge threw. `failed list` showed one id six times, and `failed discard` of it answered "6 items discarded".

The listed id was that of the item's request. All items of a request share it, and so do the items of all commands through one process, whose sequence is 0.

The id is now `REQUEST.PARTITION.NUMBER`. After a split it selects nothing instead of another item, because both halves continue the counter. A request's id
still selects all items of that request, but one with sequence 0 is refused. In the JSON listing, the former value of `id` is now `request_id`.

Test: `FailedItemSelectorTest`, written with the fix. The failure before it was seen only on real processes.

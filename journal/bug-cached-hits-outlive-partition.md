# A repeated search returned hits from before a loss

**Found by** reading the code, and confirmed with a test of `IndexStore`. It was not run on real processes.

**How it showed.** After a partition's results were removed and one message was indexed again, a repeated query returned all 1,024 former sequences.
After a loss, those can belong to other messages.

**Cause.** `SegmentAnswerCache` identifies a segment without its deletions. That is safe for expunged messages, whose sequences are never reused.
A segment outlives a partition's removal if other partitions share it.

**Fix.** The key includes the store's number of partition removals. Clearing the cache instead would race with a query that still holds the old reader.

**Test.** `IndexStoreTest.returnsNoCachedHitsOfARemovedPartition`.

**Cost.** Each removal makes the node's cache cold.

# After a split, an unavailable partition delays the outbox items of its relatives (KB56)

Known from reading, and shown in simulation. An outbox has one channel per original partition, and a channel repeats its first batch until every part of it is applied.

A channel per current partition would need new sequences at each split, which is a format change. Each target already has its own cursor, though, and accepts gaps.
After two failed batches, `ChannelSender` therefore starts a second sender that skips the keys of the failing partitions. It starts at the first pending item and
never changes the keys that it skips, so no cursor passes an item that was not applied. It records no progress.

Cost: no format change. Delivered items stay in the outbox until the partition returns, and count toward the limit of 65,536. They then pass their edges
and stateless stages again, and the targets ignore them.

Test: `SplitOutboxTest.unavailablePartitionDelaysNoItemOfItsChild`, which failed before the fix. It now also checks the counts after the partition returns.

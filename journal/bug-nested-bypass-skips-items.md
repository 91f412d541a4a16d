# A nested bypass of an outbox channel can lose items after a split

A lead from reading the fix in bug-split-channel-blocks-siblings.md. It was not reproduced on processes or in a simulated cluster.

A bypass skips partition P, and advances past P's pending items. P splits while the channel's sender still gets no answer from it. Then another partition fails,
and the bypass starts a nested one at its own sequence. The nested bypass inherited P's id, but resolved keys with the current partitioning, so it no longer skipped
the keys of P's new child. A later item would move the child's cursor past the skipped ones, which the child would then ignore as duplicates.

Fix: `SkippedKeys` keeps each set of ids with its own partitioning, so a nested bypass skips every key that its enclosing one skips. No format change or other cost.

Test: `SkippedKeysTest`. It failed with the former rule moved into that class. It covers the selection of keys, not the delivery.

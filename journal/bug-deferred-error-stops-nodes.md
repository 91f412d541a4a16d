# An Error in a deferred stage stopped all nodes, without a bound (TG4)

Found by an independent tester, graph runtime. `processOutput` threw `AssertionError` for one of ten outputs. Nodes exited 24 times in 75 s, and no output was processed.

There were two causes. `RangeProcessor` did not catch `AssertionError` and `LinkageError`, as stateless stages do; it now takes the fallback for them.
And `AttemptJournal` removed an attempt from its file when the attempt failed, in a race with the halt that followed, so the exit was not counted.
An attempt that fails with an `Error` now stays in the file, and the third one leads to the fallback.

Counting every failure that halts the node was rejected. A `flushOutputs` that throws a `RuntimeException` while its database is down would then make
healthy outputs fatal, and they would never be exported.

Tests in `GraphFailureTest`, which failed without the fix: `takesTheFallbackForADeferredOutputThatThrowsAnError` and `countsAnAttemptThatFailsWithAnError`.

Cost: outputs for which a class is missing take the fallback, and are not processed again after the jar is repaired.

Not changed: a `RuntimeException` from `flushOutputs` or `createFallback` stops the node each time. An `UncheckedIOException` is retried like an `IOException`, since
it can be a temporary failure of a disk; a permanent one blocks the later outputs of its range.

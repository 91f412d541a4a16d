# Unchecked exceptions of a deferred stage block its outputs or stop the node (the rest of TG4)

Found by an independent tester, graph runtime, on 09183ccf: after an `UncheckedIOException` for one output, 0 of 10 outputs were processed in 75 s, and nothing was logged.
`RangeProcessor` classified the stage's exceptions with `Futures.isOperatingError`, which is meant for the node's own, and had no catch around the fallback or the flush.

| Exception | Before | Now |
|---|---|---|
| `UncheckedIOException` from `processOutput` | Retried for ever | The fallback, as documented |
| `IOException` or `UnavailableException` in a `CompletionException`, as from a failed read of a body (from reading) | The fallback | Retried |
| Any from `flushOutputs` | The node stopped | The batch is retried, because its effects may not be durable |
| Any from `createFallback` | The node stopped | Logged; the output has no result. An `UnavailableException` is still retried |

Retries are now logged. An output that keeps throwing `IOException` is still retried for ever, as documented, and delays the rest of its range.

Test: `GraphFailureTest.processesLaterOutputsAfterAnUncheckedExceptionOfADeferredStage`; its three cases failed before the fix. No cost.

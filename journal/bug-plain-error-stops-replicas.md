# A plain Error in a keyed stage stops the partition's replicas (GR8)

A lead of an independent tester, application graphs; reproduced on 09183ccf in 1 of 1 runs. One item for which the stage threw `new Error(...)`
ended two of three nodes with code 70.

Each place that calls application code listed the errors that it catches, and any other one counted as a defect of the node. They now catch
everything, and `ApplicationFailures` rethrows only a `VirtualMachineError` other than a stack overflow. A keyed stage also rethrows `LinkageError`, as documented.
The places are keyed, stateless and deferred stages, edges, and codecs. An exception from a stateless stage's `createFallback` stopped the node too,
and now makes a failed item.

The change has no gate: an earlier build stops at such an entry instead of giving another result. The simulation's `ProcessTerminatedError` became a
`VirtualMachineError`, so that it still unwinds the whole task.

Tests: `GraphFailureTest.keepsTheItemsForWhichApplicationCodeThrowsAPlainError` and a third case of `takesTheFallbackForADeferredOutputThatThrowsAnError`.
Both failed before the fix.

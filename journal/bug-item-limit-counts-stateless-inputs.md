# The item limit counted an item at each stage (GF3)

A lead of an independent tester, graph runtime. The manual lets a request become 4,096 items. On three processes, a request that passed a
stateless stage and then became 4,096 items got 202, and none was applied.

**Cause.** `GraphTraversal` had one counter for the inputs of all stages, and an excess makes the request a failed item. With a stateless stage after the `flatMap`, the limit was 2,048.

**Fix.** The keyed stages share one counter, and each stateless stage has its own.

**Test.** `ItemLimitTest`. Its two cases at the limit fail without the fix; three more check that an excess is still refused.

**Cost.** One request can cause 4,096 calls of each stateless stage, instead of 4,096 in all.

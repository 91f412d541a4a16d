# Fallbacks after a split (GF1)

A lead of an independent tester, graph runtime: during a split with kills and pauses, a deferred stage took fallbacks for reclaimed bodies.
The suspicion was that a release had overtaken its output.

No such case was found. The handover moves the waiting releases to the child, where they wait for the child's deferred stages. The child starts
without progress, so it also repeats the outputs that the parent has processed. Those whose body has been reclaimed since take the fallback, even without a fault.

`SplitReleaseTest` splits with reclaimed bodies, releases that wait for a failing export, concurrent requests and six faults. Fallbacks occur, but each follows
a `processOutput` of the same output with its body. A run without faults had the same result. The tester's own run was not examined.

The code is unchanged. [Growth](../docs/growth.md) and [the manual](../docs/writing-a-graph.md) now mention these fallbacks, which `deferred_failed_items` counts.

# A stack overflow on one replica makes the replicas differ (GR7)

A lead of an independent tester, application graphs; reproduced on 09183ccf with three processes in 1 of 1 runs.

A keyed stage recursed to a depth of 15,500, which nodes with compiled code reach. A node that had just restarted ran it with the
larger frames of the interpreter. `raft_state_mismatches` then rose. `StageInvoker` took a `StackOverflowError` for an exception that occurs
on every replica, so one replica kept a failed item that the others applied.

## Options

| Option | Outcome |
|---|---|
| Stop the node, as for `OutOfMemoryError` | An endless recursion, the usual cause, would stop all three replicas at every start |
| Agree on the outcome through the log | Exact, but entries are executed after their commit, so every call would need a second round, or the leader would have to replicate writes. Not attempted |
| Repeat the call on a stack of 64 MiB | Chosen |

The call's buffered changes are discarded first. An error that a codec has wrapped counts too.

## Limits and cost

The outcome still depends on the JVM for a finite recursion that needs about 64 MiB, which is several hundred thousand frames and far beyond
the 1 ms that a call may take. The state checksums report that case. An endless recursion now touches 64 MiB outside the heap before it fails.
Items and commands are repeated only from format version 2, so older entries keep their results.

Test: `GraphFailureTest.appliesAnItemWhoseCallOverflowsTheStackOfOneReplica`, which failed before the fix.

# A stack overflow on one replica makes the replicas differ (GR7, open; VG1)

A lead of an independent tester, application graphs; reproduced on 09183ccf with three processes in 1 of 1 runs.

A keyed stage recursed to a depth of 15,500, which nodes with compiled code reach. A node that had just restarted ran it with the
larger frames of the interpreter. `raft_state_mismatches` then rose. `StageInvoker` took a `StackOverflowError` for an exception that occurs
on every replica, so one replica kept a failed item that the others applied.

## Options

| Option | Outcome |
|---|---|
| Stop the node, as for `OutOfMemoryError` | An endless recursion, the usual cause, would stop all three replicas at every start |
| Agree on the outcome through the log | Exact, but entries are executed after their commit, so every call would need a second round, or the leader would have to replicate writes. Not attempted |
| Repeat the call on a stack of 64 MiB | Built in 750f27e2, and removed: see below |

## The failed attempt (VG1)

An independent tester of that change sent one request to a stage that follows parent links recursively, with a value of 8 kB that was its own parent.
Each frame retains a decoded value, so the larger stack retained that many times more heap. With `-Xmx512m`, all three replicas ended with
`OutOfMemoryError`, and again after each restart. On 09183ccf the same request is one failed item. The wrong guess was that an endless recursion costs only its stack.

Two repairs were considered and not built:

- A smaller second stack still multiplies the retained heap, so some programs that work on 09183ccf would still stop the cluster.
- Catching the repetition's `OutOfMemoryError` is impossible, because nodes run with `-XX:+ExitOnOutOfMemoryError`, and unsafe, because any thread can get it.

An endless recursion is more common than a finite one near the limit, and the repetition only moved that limit, so it was removed.
A finite recursion that needs about the whole stack can again fail on some replicas only. The state checksums report that.

## Tests

`GraphFailureTest.runsAnEndlessRecursionOncePerReplica` failed with the repetition.
`GraphFailureTest.appliesAnItemWhoseCallOverflowsTheStackOfOneReplica` is the expected failure that shows the open bug.

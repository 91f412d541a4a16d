# Import and restore through a drained node never ended (OB1)

**Found by:** independent tester, operator's tools.

**Symptom.** Both printed zero progress without a cause. `node remove` through the removed node exits with 1 although it succeeds.

**Cause.** A node without slots refuses every upload, and the commands repeat refusals. The removed node stops before its reply.

**Fix.** Both routes fail at once, and name the remedy. A node also refuses to remove itself, so the exit code matches the outcome,
and `--dir` selects another node. Rejected on paper: delaying the stop until the reply is sent, which keeps an excluded node running.

**Test.** `OperatorCommandsTest.joinsDrainsAndRemovesANode`, on real processes. Each of its three new assertions failed without its check.
The tester's script expects success through the drained node, so it still reports the refusals.

**Cost.** The three commands need another node.

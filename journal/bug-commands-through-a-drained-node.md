# Import and restore through a drained node never ended (OB1)

**Found by:** independent tester, operator's tools.

**Symptom.** Both printed zero progress without a cause. `node remove` through the removed node exits with 1 although it succeeds.

**Cause.** A node without slots refuses every upload, and the commands repeat refusals. The removed node probably stops before its reply.

**Fix.** Both routes fail at once, and name the remedy. The reply of `node remove` is still open; no fix was tried.

**Test.** None in the repository; the tester's script shows the error.

**Cost.** None.

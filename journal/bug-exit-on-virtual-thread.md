# System.exit on a virtual thread counts as SIGTERM (VG3)

Found by an independent tester of the graph fixes; a regression of 35af437d. A deferred stage called `System.exit` on a virtual thread for one output,
which ended nodes 14 times and took no fallback.

Cause: the shutdown hook assumed a signal if no stack had a call of `Runtime.exit`, and then withdrew the running attempts. `Thread.getAllStackTraces` omits virtual threads.

Fix: `ShutdownCause` looks for the signal instead: the JVM's handler must be the thread that runs the hooks.

Cost: it depends on the names of two internal classes of the JDK. If they change, the test fails, and SIGTERM counts against the running item, as on 09183ccf.

Test: `ShutdownCauseTest` ends a JVM in each of the three ways. The virtual thread's case failed before the fix.

# Occasional slow scans reduce the concurrency to 1 (XS4)

**Found by** an independent tester of [the fix of CG2](bug-concurrency-collapses-on-slow-service.md). Scans took 0.1 s, and every eleventh failed after 2 s.
Other mail waited up to 58 s, and 69 s before that fix. If the slow scans succeed, the p99 is 6.6 s instead of 1.2 s.

**Cause.** `ConcurrencyController` takes the lowest mean of eight calls as the unloaded service time, so each round with one slow call halves the limit.
Why failures add so much more was not traced.

**Failed attempt.** With the median of a round, the test below passes, but the smallest scanner of `saturatesScannerWithoutLongQueue` has a mean latency of 466 ms,
against a limit of 400 ms. Rejected on paper: a minimum limit of 8, which would overload a scanner with one thread.

**Test.** `VariableServiceTimeTest.keepsConcurrencyIfEveryEleventhCallIsSlow` is an expected failure. Its control has constant times with the same mean.

**Fixed later**: see [the load on a real scanner](scanner-load.md). The test is no longer an expected failure.

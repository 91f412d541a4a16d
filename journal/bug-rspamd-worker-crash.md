# A message that crashed Rspamd's worker sent other mail to Junk (CG6)

**Found by** an independent tester, clients and connectors. Two such messages among 600 put two ordinary ones in Junk, unscanned.

**Cause.** A [crash](bug-scanner-crash-loop.md) was recognized by a failed ping. Rspamd's main process keeps the socket and restarts the worker,
so the ping succeeded. The concurrent scans counted as failed, were repeated together with their cause, and failed again.

**Fix.** A connection that ends after the request without a byte of a response throws `ServiceCrashException`, even if the ping succeeds.
After three such crashes without a completed scan, they are failures again. Otherwise a daemon that crashes on every message
would have all its mail repeated one message at a time.

**Test.** `ExternalScanStageTest.reportsAWorkerCrashUnlessEveryScanCrashes` failed before the fix.
The tester's case with real Rspamd now puts no ordinary message in Junk.

**Cost.** Messages that a worker's crash interrupts wait 2 to 4 s, and for each other (WI6). The cause gets three counted attempts instead of two:
the two messages crashed workers ten times in one run.

**What remains.** A reset while the request is being written is still a failure, because clamd refuses an oversized message that way.

# With a slow clamd, a new cluster refused half of its mail (WI7)

**Found by** an independent tester, scanners. With scans of 2 s and 35 messages/s, over half got 421. The previous release refused none.

**Cause.** A scan also runs the probes of clamd's options when they are due. Their number had grown from one to three, in sequence, so the first scans took 8 s.
`StageRunner` isolates a blocking item after 5 s and does not measure it, so the concurrency stayed at 8.

**Wrong guess.** The [limit on bursts](bug-tiny-node-burst.md) seemed to be the cause, since the build before it refused nothing. That build had the same stall, and queued 115 s of work.

**Fix.** The probes run concurrently.

**Test.** `ExternalScanStageTest.sendsAllProbesBeforeTheFirstAnswer` failed before the fix.

**Cost.** A scan that probes has three connections to clamd at once.

## The fix was incomplete (CG7)

**Found by** an independent tester, clients and connectors. With scans of 3 s, a new cluster refused 348 of 900 messages.

**Cause.** The probes started after the message's scan, so the first items took 6 s, and were not measured either.

**Fix.** The probes start once the scan has connected, and concurrent scans share them. Failed probes are not cached.

**Test.** `ExternalScanStageTest.sharesProbesThatRunDuringTheFirstScans` failed before the fix. The tester's case now accepts all 900, with a p99 of 16.7 s.

**Cost.** A scan that probes has four connections at once. A probe that hangs delays every scan until its timeout: the p99 was 12 s instead of 1 s.

**Regression (XS3).** A second tester failed two probes per node. The failure counted against each waiting message, and 7 or 8 of 400 clean ones went to Junk.
A scan whose shared probes fail now runs its own (`repeatsSharedProbesThatFailed`).

**What remains.** By the code, a scan that itself takes over 5 s is still not measured, so such scans do not raise the concurrency.

# A message that crashed clamd was retried without limit (CM1)

**Found by** an independent tester, clients. One message ended three daemons 93 times in 92 s, and 827 of 929 other messages got 451.

**Cause.** [Interruptions](bug-scanner-pause-sends-mail-to-junk.md) were found by a check twice a second, among the running items.
A crash ends its items at once, so they counted as unavailable, which has no limit.

**Fix.** A scan whose accepted connection ends early, after which a daemon is down, throws `ServiceCrashException`. That counts as an
interruption. A crash interrupts all concurrent scans, so each node repeats such items one at a time, after a random delay of 2 to 4 s.

Rejected on paper: checking the availability whenever a batch ends. It also blames an item whose connection was refused, so one restart
of all daemons could interrupt a message on three nodes within a second, and send it to Junk.

**Tests.** `ServiceOutageTest.onlyRequestThatCrashesTheServiceTakesFallback` and `ExternalScanStageTest.reportsADaemonThatStopsDuringTheScan`
failed before the fix. The first one at first had restarts of 20 s, three of which cannot fit in its fixture's minute.

**Cost.** Such a message still ends a daemon three times. Messages that a crash interrupts wait 2 to 4 s, and for each other.
The API has one more exception class.

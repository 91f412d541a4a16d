# A pause of the scanners sent legitimate mail to Junk (CO10)

**Found by** an independent tester, connectors.

**Symptom.** All clamd daemons were paused for 11.5 s. Between 7 and 13 of 15 messages arrived in Junk as `Unknown`.

**Cause.** The stage asked whether the daemon was down only after a scan had timed out, when it had returned. The runtime's own
timeout never asked. Hedging put several attempts of each message into the same pause, which made the two failures that select the fallback.

**Fix**, in the runtime and so for every stage with a service:

- `StageRunner` samples `isAvailable` twice a second. An attempt that overlaps an outage is repeated, and is no failure.
- Overlapping attempts of a blocking stage count as one failure. That covers a restart too short for a ping to notice.
- A message that blocks the daemon also causes an outage, and the first rule alone would retry it, and stop all scanning, for ever.
  The oldest running item at the start of an outage is therefore reported as interrupted, and takes the fallback at its third interruption.

**Limits.** The runtime cannot tell a blocking message from one that meets three outages in a row without a completed scan between
them. That costs one message per node. A message that crashes the daemon at once is still repeated without limit, as before.

**Wrong guess.** The simulator cannot show the runtime's timeout, because its tasks run atomically. That case is a unit test.

**Tests.** `ServiceOutageTest`, `StageRunnerTest.timeoutAfterOutageOfServiceIsNoFailure`.

**Cost.** A message that hangs a running daemon reaches Junk after two timeouts in sequence, and one that blocks it after three outages.
`ItemResult` has a new field, which the previous release reads as "unavailable".

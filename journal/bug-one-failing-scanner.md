# One failing clamd sent legitimate mail to Junk (CM5)

**Found by** an independent tester, clients. One of three daemons answered pings but failed its scans, and one message of 2,300 took the fallback.

**Cause.** After the first failure, the attempt on a healthy node was late. Its hedge returned to the failing node, and made the second failure.

**Fix.** If all failures of a blocking stage's item were on one node, the item gets no new attempt, but its running ones decide.
Not counting the second failure was rejected on paper: the failing node would repeat the item for as long as the other attempt runs.

**Test.** `ServiceOutageTest.oneFailingServiceCausesNoFallbackWhileOthersAreSlow` failed before the fix, for all five items of the failing node.

**Cost.** Such a fallback waits for the running attempts: up to 60 s if their node is silent. An item still takes the fallback if no healthy node has room for it.

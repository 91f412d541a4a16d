# Indexing resumes after 15 minutes of overload (KB8, open)

Found by the developers. `DeferralController` defers nothing once the backlog has reached its cap, which the pace times for minute 15.
Earlier builds [fell to 63-76% of peak](deferral-pace.md) at the cap. The promise of 80% has no time limit.

## The fix that was undone

Commit c7888e57 deferred one more cap in each further 15 minutes, and changed three tests that bounded the backlog. Two hours of overload then left
about eight caps, or up to 40 minutes of drain. That broke another promise without a time limit: indexing "completes within minutes once load falls".
The unindexed outputs, and the mail that a search scans, grew without a bound. The gain in goodput was never measured.

The controller and the three tests are again as they were before that commit. The two tests of the unbounded pace are deleted.

No deferral can keep both promises. A backlog that drains in a fixed time is bounded, so the deferred share of a long overload tends to 0.
The only fix is a goodput of 80% while all mail is indexed, which depends on the CPU cost of indexing and refusing.

| Rejected on paper | Reason |
|---|---|
| Deferring everything | A 10-minute overload would leave about three caps, and 10 minutes or more to drain |
| A larger cap | It only moves the step |

## Test

`ClosedLoopTest.holdsGoodputInASurgeWithoutDeferral` was meant as the expected failure, but passes: after 5 s of a surge without deferral, four periods
of 5 s had 84-93% of peak with a level backlog. Its model has no readers and no JIT compiler. So no test shows this bug.
No real cluster has run an overload for more than 15 minutes.

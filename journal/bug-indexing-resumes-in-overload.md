# Indexing resumed after 15 minutes of overload

Found by the developers (KB8). `DeferralController` deferred nothing once the backlog had reached its cap, which the pace timed for minute 15.
Earlier builds [fell to 63-76% of peak](deferral-pace.md) at the cap. The promise of 80% has no time limit.

An overload now defers one more cap in each further 15 minutes. That is slightly more than in minutes 1 to 15, where ten-minute runs kept 84% of peak or more.
The steps grow with the backlog, so the gaps in the coverage grow with its logarithm. The first 15 minutes have the same pace as before.

`DeferralControllerTest.keepsDeferringForAsLongAsTheOverloadLasts` failed before the fix: nothing was deferred from minute 15 to 30. Three tests
asserted the fixed cap, and now assert the pace. **No real cluster ran for more than 15 minutes**: the benchmark machine ends a run before that.

| Rejected on paper | Reason |
|---|---|
| Deferring everything | A 10-minute overload would leave about three caps, and 10 minutes or more to drain |
| A larger cap | It only moves the step |

Cost: the drain is no longer bounded. By extrapolation from 105-185 s after 10 minutes, an overload of an hour leaves about 15 minutes, during which
searches scan more mail. Both limits cannot hold for an unlimited time while indexing everything leaves less than 80% of peak.

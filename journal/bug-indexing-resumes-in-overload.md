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

`ClosedLoopTest.holdsGoodputInASurgeWhileTheWorkersIndexAllMail` is the expected failure: a surge without deferral has 66% of peak.
`holdsGoodputInASurgeWithTheIndexOnTheWorkers` is its control, with 90% while everything is deferred.

`holdsGoodputInASurgeWithoutDeferral` passes because its index stage is blocking. The simulation gives such a stage threads that take no CPU time from
other work, so that cluster sustained 114-117% of its computed peak. Production's stage runs on the shared workers. With that, the model delivers 93-97% of the
computed peak when offered all of it. The missing readers and JIT compiler were a wrong guess. The older cases of `ClosedLoopTest` still use the blocking stage.

One simulated surge of 18 minutes, with deferral and the index on the workers:

| Minutes | 1 | 2-5 | 6-15 | 16-18 |
|---|---|---|---|---|
| Share of peak | 89% | 73-74% | 60-69% | 69-71% |

**The model is below 80% from the second minute**, when the pace begins. Real surges of 10 minutes [kept 80%](release-measurements.md#overload). The model's index
has 30% of a message's cost, and its batches do not become cheaper under load. No real cluster has run an overload for more than 15 minutes.

## Why admission cannot fix it

A surge admits almost only legitimate mail, which costs the model 775 µs against 598 for the mix that defines the peak. That bounds goodput at 77% even
if refusals were free. A latency target of 650 ms for good senders gave 64%. What remains is to admit spam instead of good mail, or to make messages cheaper.

## On real processes

`bench surge --nodes 5 --pin --cgroup DIR --node-cores 0.5 --heap-mib 1024 --check-one-in 997 --warm-up 60s --duration 60s --set disabled_mechanisms=deferral`
indexes all mail from the start, as a long overload does. The two commits ran alternately on one 32-core machine.

| Commit | Goodput / peak, messages/s | Share | Verdict |
|---|---|---|---|
| 09183ccf | 1,547 / 1,792; 2,173 / 2,228; 1,692 / 2,409 | 86%, 98%, 70% | Invalid, passed, **failed** |
| 617a72ce | 1,805 / 2,123; 2,086 / 2,352; 1,424 / 1,703 | 85%, 89%, 84% | All invalid |

In the invalid runs, the peaks before and after the surge differed by more than 10%. Against the higher one, 617a72ce had 79%, 81% and 70%.
So these runs neither confirm nor refute the bug.

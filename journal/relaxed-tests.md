# Tests that were relaxed in earlier rounds

These verdicts are from reading only, at 6f6d8893. No test was run, and none of the proposed changes was made as part of this review.
A dagger (†) marks a verdict that rests on the list of changes and the reviews in [fault-check.md](fault-check.md), without a reading of the test's code.

**Applied since:** T1 (with the fix of KB25), T2 (a disk is replaced after latent damage if the full `check-stop` allows it), T18 (a sweep
must reclaim the bodies that were exempt), T6, T10, T14, T27, T28, T30 (without the PROXY protocol), T31 and T32. `ClosedLoopTest` already had the bounds of T26.
T27's flood fails with its original mix, because 9% of the ordinary mail is refused, nearly all of it spam. That case is an expected failure; [four attempts at a fix](bug-flood-refuses-other-mail.md) failed.
T8 and T12 were recorded again, with about 1,500 messages each on an overloaded host. They violated only `slow_delivery`, with p99 84 s and 46 s, which
includes 67 s and twice 35 s without service. T11 was not run.

**Restore**: the old check was right. **Replace**: a check is missing, but the old one no longer fits. **Old was wrong**: it required
something that is not promised. **Keep**: the new check is as strict, or follows a change of design.

| Id | Test and change | Verdict | Why, and what to do |
|---|---|---|---|
| T1 | Simulation: the operator repeats a confirmed `declare-lost` | Restore | The old test found a real defect (KB25), and a documented limit is no fix. `repeatUnknownDeclarations` hides it. Until it is fixed, add a directed case without the repetition as an expected failure |
| T2 | Simulation: a state store from another disk prevents any later loss | Restore | Three seeds found KB4. `check-stop` now reads the partners' copies, but no random scenario relies on that. After latent damage, let `DataLossGuard` replace a disk once `checkStop` allows it |
| T3 | Simulation: no disk replacement beside a retired partner | Old was wrong † | That is two losses in one copyset, which the guarantees exclude |
| T4 | Simulation: a slowdown ends within a task | Old was wrong † | The fault outlasted its scheduled end, so liveness was checked during a fault |
| T5 | Simulation: a clone keeps its address until the original has joined; faults start after creation | Keep † | Before the join, no map says which address is the node's. `IdentityTest` cuts power during creation |
| T6 | A halt after a store error passes | Old was wrong; narrow the new one | That restart is documented. But `RaftCluster` accepts it on any machine, and scenarios at any time after a disk fault. Accept it only where an injected error occurred since the process started |
| T7 | I7 and I9 skip a predecessor that threw | Old was wrong | Later items are documented to overtake a failed one. The exemption is per key and failed item, and I10 still requires the retry |
| T8 | History with two lost nodes: the fault interval was moved by 10 ms | Replace | The eight transactions were on the killed nodes, so a clock offset is likely, but the interval was changed after the failure. Record again, with the start read from the recorder's clock before the kill |
| T9 | History model: a UID gap of 0 or 1,048,576 | Old was wrong | The gap is documented, and a client cannot tell whether an interrupted import filled a folder before the replay. Only these two values pass, and only for such an import |
| T10 | History recorder: copies only unflagged messages | Replace | The checker was wrong to expect a copy without flags, but the workload was narrowed instead. Copy flagged messages again, and require a flag state that the source could have had during the COPY |
| T11 | Fault check: a fifth of the offered rate; no disk replacement under the time limits; no power loss of all in the overload | Restore | The failures were real (KB16, KB34), and the limits are promised up to 80% of peak. Measure the peak, run these faults at 80% and at ten times that peak, and report failures as such |
| T12 | Single-writer history without kills of all nodes | Restore | Removing the fault also removed its safety checks. The 57 s included outages of over 30 s, so apply `slow_delivery` only to time with a majority. The slow second takeover (KB29) needs its own expected failure |
| T13 | `RelayTest`: rounds of 128 ms; 2-3 s with the default round | Keep | The old limits remain for short rounds, and the default round is held to the promised 3 s or less. The cost, 1.1-1.9 s instead of under 1 s, is real |
| T14 | `OverloadTest`, blocking stage: 500 ms only with short rounds | Replace † | The limit is restored, but not for the shipped setting. Add a case with the default round, whose limit adds only the rounds' delay |
| T15 | `OverloadTest`, surge: short rounds | Keep † | The settling time is restored, and a case with the default round exists. Its 2 s is well within the promised 30 s |
| T16 | `ReplayTest`: accepts a relayed delivery whose body is lost | Old was wrong | After two losses, a relay may deliver such a request. Both timings run; the extra delivery must fail with `RecordLostException`, and the survivors and gaps must match exactly |
| T17 | `LivenessTest`: awaits each delivery | Keep | The test needs a long Raft log, and rounds would merge requests that are 50 ms apart. The assertions are unchanged |
| T18 | `RandomGraphTest`: bodies of requests with two keys need not be reclaimed | Restore | 11 of 500 seeds showed a real leak, which the copy sweep should now end. Remove the exemption, set an erasure period of 30 s (with the default of 30 days, sweeps are 60 hours apart), and run 500 seeds |
| T19 | `RandomGraphTest`: order per path | Old was wrong | Order is promised on each path, not between paths that end in one key |
| T20 | `DeferredRunnerTest`: 75 s for the drain | Keep † | The backlog cap grew, and the limit follows from it. The promise is "within minutes" |
| T21 | `DeferredRunnerTest`: outputs in an overload | Keep † | Already restored |
| T22 | `DeferredRunnerTest`: 4 s for two copies | Keep | The same commit made a short range wait 2-3 s on purpose. Search results do not depend on index progress |
| T23 | `DeferredRunnerTest`: pressure of 0.95-1.05 | Keep | A new target with a range of the same width |
| T24 | `DeferralControllerTest`: running total within 1,500 | Keep | Due times became random. One minute may deviate more, but the error can no longer accumulate, and the cap is unchanged |
| T25 | `PeerHealthTest`: busy after 16 ticks | Keep † | The signal became utilization. The hold times are still exact |
| T26 | `OverloadModelTest`: no bound on each second of a square wave | Replace † | Nothing else is known to catch oscillating goodput (KB52). Add the per-second bound to `ClosedLoopTest`, as an expected failure if it fails |
| T27 | `OverloadModelTest` deleted | Replace † | `ClosedLoopTest` runs real code, but is shorter and lighter, and omits a storm that was an open problem. Add the 100 s, the full ordinary load and the varying CPU speed |
| T28 | Admission tests: no bounds on throughput and latency after steps | Replace † | Window sizes belong to the old design, but over 95% of capacity after a step does not. Assert it, and the latency, for the new controller |
| T29 | `ClassSharesTest`, `ConnectionShedderTest` deleted | Keep † | The rules that they tested no longer exist |
| T30 | `RefusalBudgetTest` deleted | Replace † | The class is gone, but refusals can still take the time of accepted mail. Bound their share of the event loop in a connection flood |
| T31 | `SenderRegistryTest`: under 100,000 histories | Replace | It still shows a bound with 400,000 verdicts, but the number is arbitrary. Assert the sum of the configured capacities |
| T32 | `AdmissionControllerTest`: 400 ticks on a starved node | Replace | The limit was doubled twice along with the controller, so it no longer limits the reaction time. State that time as a requirement, and derive the ticks from it |
| T33 | `MovePlannerTest`: no lower bound on moves; one case for 3 nodes instead of 51 | Old bound was wrong † | Fewer moves are no defect while the resulting placement is checked. Add a case for 51 nodes again if no other plans for that size |
| T34 | `BackupTest`: the same UIDVALIDITY after a restore | Keep † | The promise is that no UID is reused, and the test requires a greater UIDNEXT |
| T35 | `bench`: lower charge for the backlog, no added readers, compilers exempt in the warm-up | Keep, with a caveat † | It is a measurement, not a correctness test. Each change followed a poor or invalid run, so figures from before and after are not comparable |

# The index backlog shrank while mail was refused

Found by the developers in [`stragglers`](three-hundred-machines.md#rows-that-still-fail-on-five-nodes) (KB7), which failed with 75% of peak.

A node that is slightly overloaded stops refusing soon after it defers its index. At the next tick, `RangeScheduler` assigned the backlog to every
credit, until the refusals returned. An overload now outlasts its refusals by a tenth of the backlog's age, up to 3 s.
`DeferredRunnerTest.keepsTheBacklogWhileRefusalsRecur` refuses in every other second. Before the change, its backlog fell from 34,896 to 563.

**The bug stays open.** A recent backlog still drains between refusals (`keepsARecentBacklogWhileRefusalsRecur`, an expected failure).

**A fixed hold of 3 s passes that test, but gains no goodput.** Five nodes of `ClosedLoopTest`'s model, one at 10% speed, got 1.2 times peak for 180 s. Periods of 20 s had
92-94% of peak with the present hold, and 90-95% with the fixed one; own share is 82%. Without a slow node, 0.95 times peak gave 94.7% and 94.2%. The fixed hold was not kept,
because each short refusal could leave the CPU idle for 3 s. The model does not reproduce the 75%, so the draining may not be its cause.

`bench stragglers --nodes 5 --pin --cgroup DIR --node-cores 0.5 --heap-mib 1024 --check-one-in 97 --warm-up 50s --duration 30s` ran alternately on one 32-core
machine. The default warm-up and phases did not fit its time limit. The new build had this change and that for [slow partitions](bug-slow-copyset-starves-mail.md).

| Build | Peaks, per second | Slow CPU | Short pauses | Long pause | Verdict |
|---|---|---|---|---|---|
| 09183ccf | 2,001; 2,462 | 1,560 | 1,514 | 1,594 | Invalid |
| New | 2,409; 2,381 | 2,086 (87%) | 2,202 (92%) | 2,314 (97%) | Passed |
| 09183ccf | 2,475; 2,456 | 2,091 (85%) | 2,037 (83%) | 2,032 (82%) | Passed |
| New | 2,209; 2,736 | 1,875 | 2,030 | 2,156 | Invalid |
| 09183ccf | 2,362; 2,368 | 2,168 (92%) | 2,073 (88%) | 2,154 (91%) | Passed |
| New | 2,490; 2,433 | 2,161 (88%) | 2,230 (91%) | 2,243 (91%) | Passed |

The old build did not fail a valid run either, so these runs show no fix. The peak did not fall. In five of the new build's six phases with pauses, the
reported backlog still shrank. In the run that failed, the slow CPU came in the third minute, when the pace defers little; here it came first.

# GraphExecutionTest failed once (FL1, open)

**Found by:** a developer, who kept no output.

**Wrong guess.** The test has a fixed seed, so nondeterminism was suspected. All eight cases have the same trace hash in three JVMs with
different identity hash codes (`-XX:hashCode=0`, `3` and `5`), on a loaded machine. Sixteen scenario seeds do in two such JVMs.

**Likely cause.** `admitsOnlyWhatAStageAfterTwoKeyedStagesCanProcess` allows a backlog of 30 s, or 4,500 items, and the system is close to that.
Any change of timing gives it another trace. One commit had 4,661 in every run. After the fix of KB2, seeds 1 and 2 had 3,956 and 4,320.

Writers admit about 3,800 requests in the first 5 s, before a partition counts as late. The outboxes then hold about 2,700: each of the
12 partitions may hold 128 items per queue however slowly they leave, and a batch is accepted whole while its queue is not full.

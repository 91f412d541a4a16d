# An import of many folders could repeat without progress

**Found by:** independent tester, operator's tools, from reading.

**Symptom.** Once the finished folders took a whole call of 45 s, no call imported another message, and the command never ended.

**Cause.** Each call began at the first folder, with one replicated command for each. The last call also copied the changes of all folders without a deadline.

**Fix.** The command sends a `run_id`, under which the node keeps an `ImportRun` for two minutes. A call skips what that run has finished, and stops between folders.
A restarted node, or a command of an earlier release, begins at the first folder as before.

**Rejected on paper.** Omitting the command for an unchanged folder only moves the limit. A key without `run_id` would make a new import skip the folders of an interrupted one.

**Test.** `RepeatedTransferTest.importEndsAlthoughNoCallHasTimeForAllFolders`.

**Cost.** The names of the finished folders stay in memory. Each call still reads the progress of all folders once.
On three real nodes of a busy machine, 3,901 folders of one message took 130 s; the first two calls imported 1,311 and 1,531 of them (one run).

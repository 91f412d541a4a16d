# Each call of an export began at the first folder (ML2)

**Found by** reading the code. On three real nodes of a busy machine, checking 3,901 exported folders took 34 s, and a call lasts 45 s.

**Cause.** Calls shared no state. Once the finished folders took a whole call, each call added one batch. A call that had written no file
ignored its deadline, so it could exceed the command's timeout of two minutes.

**Fix.** As for an import, the node keeps an `ExportRun` under the command's `run_id`. A call skips the folders whose state is the same as before their
export in that run, which passes already did, and stops between folders. Changed folders come last. A restarted node begins at the first folder.

**Test.** `RepeatedTransferTest.exportCallsRepeatOnlyChangedFolders` failed without the shared run.

**Cost.** The states of the finished folders stay in memory between calls. A message that was unreadable in one call is reported at the end, and no later call retries it unless its folder changes.

**Limits.** Each call still reads the state of every folder, and checks the existing files of the one folder that was interrupted.

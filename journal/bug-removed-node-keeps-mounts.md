# A removed node kept its data if `log/` was a mount point (ME4)

**Found by** an independent tester, membership. Subjects stayed in `raft/` and `state/`.

**Cause.** `DataEraser` renames a directory before it deletes it, so that no background thread adds a file. A mount point cannot be renamed, and the exception skipped the other directories.

**Fix.** Each directory is handled by itself. One that cannot be renamed is emptied in place until a listing finds nothing.

**Test.** `DataEraserTest`, which blocks the rename with an existing target, because a mount needs root.

**Cost.** None.

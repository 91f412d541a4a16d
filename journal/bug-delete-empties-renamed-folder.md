# A refused DELETE emptied a renamed folder (IM1)

**Found by** an independent tester, IMAP. One session sent `DELETE Old` for 16,384 messages, and another renamed the folder to
`Kept` 20 ms later. RENAME got OK, DELETE got `NO [NONEXISTENT]`, and `Kept` was empty.

**Cause.** The client resolved the name once, expunged by folder id in batches, and then deleted by name. No batch checked the
name. The last step could also delete a new folder of that name, or fail with `[INUSE]` after it had expunged everything older.
Retention had the same mistake: it resolved a rule's name once and expunged by id.

**Fix**, in version 3 of the stage.

- Each batch is a `delete_folder` command with the name, the id and the UIDs. It is rejected unless the name has that id. The
  batch that empties the folder deletes it, so a folder of up to 256 messages goes in one operation.
- The client repeats until the folder is gone, so messages that arrive meanwhile cause no `[INUSE]`.
- A batch records its time in the folder. RENAME of that folder or of an ancestor waits while this time is within 15 s of its own.
- Retention states the rule's name in each request (`required_name`).

**Options that lost.** The check of the name alone passes the original script, but the DELETE still answers NO after it has
expunged a part of a folder that lives on. A mark without a lease blocks RENAME for ever when the deleting node dies. Removing the
name first and the messages later is atomic, but nothing would finish the work after a crash, and the mail would stay on disk.

**Tests.** `ConcurrentFolderChangeTest` (`delete*`, `renameWaits*`, `interruptedDelete*`) and `RetentionSweeperTest`. The original script
requires an OK for the RENAME, which now gets `NO [NONEXISTENT]` after the DELETE's OK. The finding allows that result.

**Cost.** RENAME waits up to 15 s after an interrupted DELETE. With clocks that differ by more than that, only the check of the name
applies. Until a partition runs version 3, DELETE works as before.

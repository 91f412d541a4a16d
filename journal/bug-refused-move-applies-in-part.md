# A MOVE or RENAME of INBOX got NO after moving some messages (KB46)

**Found by** reading the code. `PartialMoveTest` showed it with one unavailable batch.

**Cause.** Both commands send batches of 256 messages, and gave up at the first failure.

**Fix.** A batch names its source UIDs, so repeating it moves nothing twice. Both commands repeat a failed batch for 30 s, and then close the connection
without a tagged reply. A MOVE omits `COPYUID` if a lost reply may have had some of its UIDs. RENAME also closes the connection if its new folder is
renamed or deleted meanwhile, or if its creation has an unknown outcome.

**What cannot be undone.** Other sessions see each batch, and an expunged UID never returns, so moving messages back would not restore the folder.
One operation for all messages would be unbounded. A MOVE that is refused midway for good therefore still gets NO, with a `COPYUID` for the moved messages.

**Tests.** `PartialMoveTest`; `FailedCommandTest` (`move*`, `rename*`).

**Cost.** One more query per RENAME of INBOX. In an outage these commands end up to 40 s later.

**Open.** `PartialMoveTest.transfersAllMessagesOrNoneToARenamedTarget` shows the remainder for all three commands, as an expected failure.
Once the first batch has been seen and the target is gone, the command can neither finish nor undo it. RFC 6851 3.3 allows that for MOVE.

**Later.** [Recorded transfers](recorded-transfers.md) closed the remainder.

# A long read error counted as a loss

**Found by** independent testers, storage (VS1 and VD1). It was a side effect of [another fix](bug-bad-sector-blocks-rebuild.md).

**Symptom.** After 10 s of read errors in the only copy, FETCH said "permanently lost", and later returned the message. A check of the other readers found worse:

| Reader | Effect |
|---|---|
| Takeover | Dropped an accepted message for good (in simulation) |
| Deferred stage; stateless stage, for a chunk | Took the fallback (from reading) |
| Search | Scanned the message as empty (from reading) |
| Export, backup | Reported a loss, but tried again in the next run (from reading) |
| Index | None: the message stays a candidate of every search (from reading) |

**Cause.** To let repair continue, a replica answered for such a record as for a corrupt one.

**Fix.** It has an answer of its own, which becomes a `BodyUnreadableException`. That is temporary, so a reader waits unless it can skip the record and return later.

**Not changed.** A replay continues without the record and lists its id, since waiting would keep a whole partition unavailable. A node that has left a pair still drops a batch
that it cannot read. A reader of 09183ccf takes the new answer for a missing record.

**Tests.** `TakeoverReadErrorTest.takeoverWaitsForAnUnreadableRecord` and `ReadErrorTest.badSectorInTheOnlyCopyCostsOnlyItsRecord` failed first. The latter had asserted the wrong
answer. `UnreadableMessageTest`, `DeferredReadErrorTest` and `SnapshotRestoreTest.reportsNoLossForAnUnreadableMessage` inject the new exception, so they never ran on the old code.

**Cost.** If the error never ends, the takeover, the session's later requests and a deferred stage that needs the body wait until the disk is replaced. A search that must scan the message fails.

# A failed COPY kept its copies (IM2, KB46)

**Found by** an independent tester, IMAP. Two nodes were paused for 25 s during a COPY of 16,384 messages. It got NO, and 1,280 copies
stayed. KB46 had listed a partly applied COPY from reading the code.

**Cause.** Only the session knew the copies. It tried to remove them once, while the partition was still unavailable. It never learned
the UIDs of a batch without a reply, and a killed node removed nothing.

**Fix**, in version 3 of the stage.

- Each batch but the last adds its UIDs to a `PendingCopy` in the target folder. The last batch removes that record, and so commits the COPY.
- `abort_copy` expunges the record's UIDs, and later batches of that COPY are rejected.
- The session retries the abort for 30 s, and answers NO only after it. If it cannot, or if the last batch has an unknown outcome, it closes
  the connection instead.
- Whoever reads a folder drops the records that have had no batch for 30 s. The copies stay, and the session, if it lives, closes its connection.
  At first they were expunged, except for a message's last copy. An independent tester showed by reading that this loses mail (VU1): a client sees
  the copies, moves the originals to Trash, and later empties it.
- A failed MOVE reports `COPYUID` for its confirmed batches.

**Options that lost.** A retry in the background lets the client repeat the COPY while the old copies are there, and dies with its node.
Hiding the copies until the commit would need a visibility rule in every query, and UIDs that appear out of order.

**Tests.** `FailedCommandTest` (`copy*`, `reader*`, `move*`).

**Cost.** One more query per COPY. A failed COPY answers up to 40 s later, or not at all. A node whose clock is over 30 s ahead aborts other
nodes' running COPY commands of several batches when it reads their target; their connections close.

**Later.** [Readers make the copies permanent](bug-failed-copy-removes-seen-copies.md), which replaced the lease. MOVE and RENAME of INBOX
[repeat their batches](bug-refused-move-applies-in-part.md).

# A failed COPY removed copies that clients had seen, or kept some after its NO (CL1, CL2, HB2, HB3)

**Found by** two independent testers, clients and histories, in the [first fix](bug-failed-copy-keeps-copies.md).

| Id | How it showed | Cause |
|---|---|---|
| CL1 | A client fetched 20 copies and expunged their originals. The COPY then failed, and the 20 messages were in no folder | Batches are visible at once, and the session removed them without a condition |
| CL2, HB2 | After an outage of 33 s, a COPY got NO and left up to 2,048 copies | A reader that kept the copies and the session that removed them took alternate batches of one record |
| HB3 | With a reader's clock 40 s ahead, no COPY of several batches could finish | The lease of the record compared two wall clocks |

**Fix.** A `PendingCopy` now means "no client has seen these copies". `MailboxClient.runQuery` returns no reply that has one. It first sends a
command that deletes the record, and the partition's log decides the race:

- If the reader is first, the copies are permanent. The COPY continues without a record, and closes its connection if it cannot finish.
- If the session's abort is first, the reader completes the removal and sees none of the copies. The COPY gets NO.

At first such a COPY ended at any timeout. The script of IM2, whose observer reads the target, then left a partial COPY again. The target now stores the id
of its latest batch, from which the session learns whether a batch without a reply was applied, and continues. This relies on
[command deadlines](bug-command-applies-after-failure.md). An abort clears the id; otherwise a lost reply to it would let the COPY finish without its first copies.

The lease is gone. Stage version 2 has no records, so during a rolling upgrade a failed COPY removes nothing and closes its connection. A COPY
looks for expunged messages before its first batch, so that this ordinary failure stays a NO.

**Options that lost.** Never removing copies is simpler, but then every interrupted COPY leaves duplicates for its retry. Removing a copy only while its
original exists still loses mail, since the client can expunge the original afterwards.

**Tests.** `FailedCommandTest`: `copy*` and `reader*`.

**Cost.** One command and one more query for the first reader of a running COPY's target. A COPY whose target was read keeps its copies and has no tagged reply
if it is refused midway, if an outage exceeds 40 s, or if another large COPY has overwritten the batch id. A retry then duplicates them. An unknown outcome of the
first or last batch can also close the connection.

# The change feed

## Problem

Push notifications and a spam learner need to know what changes in all mailboxes. IMAP needs a connection per folder. The outputs of the mailbox stage cover only
additions and final expunges, and a deferred stage gets them unordered and repeats half of them after a split.

## Where changes live

The alternatives were rejected by argument; none was built.

| Option | Verdict |
|---|---|
| More outputs, published by a deferred stage | An output belongs to a key until the stage deletes it, so expiry needs a command per key. The index would have to skip them, and a split copies them |
| A log in each mailbox, and a mark | Splits and erasure come free, but a cursor needs a position per mailbox |
| Emitted items for a few feed keys | A small cursor, but a second Raft operation per delivery, and a full outbox holds back mail |
| **A numbered table in each partition, written with the operation** | Chosen: `KeyedState.recordChange`, `ChangeTable` |

A change commits with the writes that it describes, so no failure separates them. It costs one entry, and a write of the partition's counter. Nothing waits for a consumer, and
the cluster stores nothing about one. The cost of a started feed under load is not measured.

**The switch** is a replicated operation, not a setting: with a setting, replicas would differ during a rolling restart, or the feed would follow whichever node leads.
It is a field of the partition's `GraphVersion`, which every operation decodes anyway. A stopped feed therefore adds no read, write or allocation to a delivery.
A start is refused while a partition has an older stage version, which would record nothing, and if the sender's map lacks a child of the partition.

**A delivery has no UID.** It reads nothing, and gets its UID when a reader counts it. Counting for the feed would make each delivery read a cold mailbox.
A consumer fetches the UIDs above the last one that it knows. A command records one change for its batch of up to 256 messages.

## Cursors

A cursor has a position per partition: the random id of the start, the output generation and a sequence. Gzip removes the repeated ids and adds a checksum, so a
truncated cursor is an error instead of a shorter one. 1,200 random sequences between 100 and 200 million take 7,432 characters.

| Event | Rule |
|---|---|
| Leader change, restart | Nothing: reads are linearizable queries |
| Split | No change moves. The child continues the sequences from the handover, and a cursor enters it only when the parent is read up to there. That keeps each key's order through any number of splits |
| Replay | The output generation differs. The sequence alone would not do, because new changes take the numbers of lost ones. Reading resumes at the start of the replay, or at the cursor if that is earlier |
| Stop and start, or another cluster | The start id differs |
| Expiry | The sequence is below the partition's expired one |

A page with a gap also has changes. If it only repaired the cursor, a partition at its limit would expire that cursor again before the next request.
A gap in one partition costs no change of another. A loss that the partition cannot notice is not noticed by the feed either.

Changes have no time. The leader stores a checkpoint of sequence and time once per retention period, and expires what precedes the previous checkpoint. An idle partition needs no operation.
A clock that is far ahead expires changes early, which consumers are told. The check shares the timer of `VersionActivator`.

A waiting read polls all partitions every 200 ms, or every millisecond per partition if that is longer. Watches would be faster on large idle clusters, but are per key.
A busy cluster has changes at each poll anyway.

## The learner

One node follows the feed, with its cursor and a lease in a registry note. A learner per partition leader would spread the reads, but needs a handover of cursors at splits.
The one node receives every change of the cluster, and learns one message at a time; its limit is not measured.

Scoring, scripts and rescans record deliveries, and an import flags its moves, so only users' moves and copies teach. The learner reads the message under its new UID,
instead of taking a body reference from the change. A repeated change then cannot undo a later move, and an expunged message is never sent. The price is that
a message that leaves Junk within about two seconds is not learned. Rspamd 3.4 declines a message that it knows, and unlearns one that it gets for the other class.

An unreachable Rspamd or a wrong password stops the learner at its cursor. Other errors get four attempts per message, so that one message cannot stop it;
`rspamd_learner_messages{result="failed"}` counts those. With Rspamd stopped before a move and all three nodes killed after it, the move was learned after the restart.

## Checks

`ChangeFeedFaultTest` rebuilds the UIDs of INBOX and Junk from the feed alone, under faults and a split, for an active consumer and one that starts at the end.
`ChangeFeedTest` has a backlog across two splits, expiry, and a loss of changes that were already read.
The first passed 12 seeds. The second fails if a cursor enters a child early, and if it ignores the generation.

# Replay after a partition has lost two members

## Problem

A partition commits on two of three members. When those two are lost, the survivor lacks deliveries that writers have
already marked finished, so no takeover repeats them. Most of their bodies are on other pairs. `ReplayTest` builds this
case: the survivor misses 100 of 150 deliveries.

## Options

The alternatives were rejected by counterexample, not by measurement.

- **Replay while the partition serves.** A writer's next batch raises its watermark over the missing sequences, which
  then look applied. So a replicated marker rejects everything but replay batches. The marker has an id, so that a
  delayed end of an earlier replay cannot clear it.
- **Read every stored record.** The survivor's applied ranges are exact, so only sequences outside them are listed, in
  windows of 4,096 per stream. Memory does not depend on the size of the log.
- **List once, after a delay.** A listing is no snapshot: sequence 6 can be on disk while 5 is still being retried, and
  would be delivered first. Each live writer therefore names a sequence up to which all its appends have ended, and the
  replay stops there. The delay of 2 s remains for the last packets of dead writers.
- **Stop at a missing predecessor, as a takeover does.** With two nodes lost, the predecessor may have been acknowledged
  and lost, and stopping would drop accepted mail. The first version therefore always delivered past a gap, and the
  fault simulation reported I9 violations (seeds 222, 648 and 3996): one lost node can also start a replay. A gap is now
  passed only for finished records, for a stream with a lost pair, or when the live writer says that all was durable.
  Sealing does the same for a lost writer's stream with a lost pair.
- **Treat a copied record as deliverable.** A record can be copied while its unacknowledged predecessor is still
  stored, and that one can vanish later (seed 3996). Copies now name their predecessor.
- **Fix the holders at the start.** A slot move during the replay shifted records to a node that was not asked, and the
  fault simulation found acknowledged mail out of order (seeds 1554 and 5749). A replay now also asks move sources, and
  starts again when the map changes.
- **Copy only records with one copy left.** The copy that the replay finds may be a hedge loser whose discard is under
  way. Copies are never discarded, so every replayed record is copied. The originals leak.
- **A counter as the loss generation.** The counter is part of the state that can be lost, so a value could be used
  twice. The end of a replay raises it to the leader's clock in minutes.

## Cost

One point read per Raft operation and per query, for the marker. The replay rate has not been measured.

## A wrong guess in the test

The first test of sealing past a lost record opened a session per request. No record had a predecessor, so all arrived,
in an arbitrary order, and the order assertion failed. It now uses one session.

## Replays of minutes on real machines

On five machines with 1.1 million messages in the log, replays took 14 to 133 s per partition to recover 229 records in
all, and one had not ended after 156 s. From the code: a blocked partition's watermarks stand still while writers accept
mail for others, the leader fetched each of those bodies only to read its keys, and a change of leader or map discarded
that work. Holders now read the keys locally, and the partition stores the sequences that do not concern it after each
window. That run has not been repeated yet.

## Keeping UIDVALIDITY when nothing was lost

A power loss of all five nodes, with one that never returned, changed UIDVALIDITY in 22 of 40 mailboxes, although no
survivor had lost anything. Every replay raised the loss generation, and the survivors cannot tell this case from one in
which a survivor's disk was also rolled back.

- **Change it only if the replay delivers something.** It always does under load: the deliveries in flight.
- **Change it only on proof.** A record that a checkpoint calls finished, and that the partition has not applied, is proof.
  But checkpoints lag by up to 2 s on disk, and APPEND and COPY are not in the log, so a small rollback would reuse UIDs.
- **Only skip UIDs.** No UID is reused, but after a large loss expunged messages return under old UIDs, which IMAP forbids.
- **Both**, chosen: proof or a lost majority changes UIDVALIDITY, and every replay makes each folder skip 2^20 UIDs at its
  next message. The gap is applied lazily from a counter, so a replay touches no idle mailbox. It costs one point read per
  Raft operation. A gap derived from the clock, like the loss generation, does not fit in 32 bits.

The search index is keyed by output sequences, which an unnoticed loss can reassign, so it keeps a generation that every
replay raises.

## Silent nodes

A replay first needed every node, and in a cluster of 300 some node is usually silent. An acknowledged record is on two
members of a copyset, so two repaired members list them all. A silent writer cannot name its settled sequence, but the
replay needs that only to pass gaps: without it, it stops at a missing predecessor, as a takeover does. A silent node is
still awaited if it shares a copyset with a lost or restarting node, or if its own stream has lost a pair.

## Restarts by slot moves

Declaring a node lost also moves its slots, and each change of the map restarts a replay. On seven loaded one-core machines
the replays ended 13 to 19 s after the last move. A restart now skips the 2 s delay, holders skip the records that the
partition has covered, and four writers' streams run at once. That run has not been repeated.

## Losses that no record names

After two of seven nodes were lost, seven accepted messages were neither delivered nor listed, and the list looked
complete. The first guess was that they were their streams' last records, of which no survivor can know. The recorded
history shows otherwise: they are sequences 3681 to 3684 of a stream that continued to 3691, and 2775, 2776 and 2778 of one
that continued to 2849. Each group was acknowledged at one instant, as one batch. Sequence 2777 and another recipient of 2776
were listed, which proves that the second batch was on the lost pair. For the first there is no such proof, since the disks
are gone. So survivors can see most such losses as holes in a checkpoint, and a listed message can have unlisted recipients.

`list-lost` now prints the holes and the open end of each closed stream with a lost pair, and the sequences that a replay
could not find. The replay must store those, because the next watermark covers them. Reporting every sequence without a
copy would need no new state, but would have named more than a thousand fully listed messages.

The other findings of that run came from the checker. Each of three appended messages is in its folder at the UID of its
reply, and the list has an entry without an SMTP transaction for that mailbox, with a sequence from the time of the APPEND.
Each of two mailboxes has one more unreadable UID than entries, and a COPY of a listed message.

Reading the code found a real loss. Sealing passed a gap only if the writer was lost too. A writer that had used a pair of two
partners and then restarted had the successors of the lost record discarded, although they had copies. Sealing now passes
gaps in every stream with a lost pair.

## A seeded test of two losses

The fault simulation stays within the safety conditions, so nothing had tested two losses at random. `DoubleLossTest` does,
under load, with an isolated survivor, a slow disk and restarts. Of its first 100 seeds, 28 failed.

- 27 stopped at a message that was listed as lost although another pair had a copy, live or discarded: a hedge loser or
  the original of a takeover. A read of a lost record now asks every node for such a copy, and a stream with a lost pair
  discards nothing more. Reading discarded copies too was rejected: compaction would later remove a message that the list
  had not named.
- One listed during a slot move and got a temporary error. The listing now retries each page.
- After that, 3 of 150 seeds had a message that was neither delivered nor reported. The replay had found only a discarded
  copy, and took that for an expunge.
- Then 4 of 1,000 seeds had an unreadable message that was not listed, because it referred to a discarded copy. Reads now
  tell a discarded record from a released one. That broke seed 101746 of the fault simulation: repair had stored a record
  as discarded if it was released during the copy. It now stores what the source says.
- Seed 13 got a temporary read error for a message that another pair held. The search for other copies ran only once the
  pair's absence was final. It now runs whenever both members answer without the record. All 1,000 seeds then passed, and
  so did 2,000 new seeds of the fault simulation.

## Resuming after a change of the map

Only the holders of a stream depend on the map. The list of streams, their settled sequences and the cursors do not, since
whatever is appended later is delivered by its writer. The leader now keeps them, and after a failure only locates the
remaining streams: two rounds of requests instead of four, and no window twice. A further declared loss or another leader
starts again from the partition's applied sequences.

## Discarded copies

In a run on seven machines, 21 deliveries were listed as lost although a survivor's segments held their bytes.
`DoubleLossTest` had asked the log for copies, so it shared the log's blind spot. It now searches the segment files, and 10
of 45 runs failed: the loser of a hedged append had been discarded, and the winner's pair was lost afterwards.

| Option | Verdict |
|---|---|
| Read discarded copies | Rejected before: compaction would later remove a message that the list had not named |
| Stop compaction for streams with a lost pair | A stream that closed before the loss never gets that mark, and its space would never return |
| Restore on demand | Chosen. A node that is asked for other copies rewrites a discarded one as a copy, which nothing discards. `list-lost` reads every body, so whatever it does not name is safe |

The chunks of a released record were marked as discarded, so a late reader would have restored them. They are now marked as
released. The replay and ordinary reads now share one search, `CopyFinder`. All of 250 seeds then passed.

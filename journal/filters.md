# Sieve filters and outbound mail

## Problem

A script is mailbox state, and it needs the body. Stateless stages see bodies but no keys, and the mailbox stage sees keys but
must not read a body or run user code (I14). A user without a script may pay 1% at most, and an outage must not skip a script.

## Who finds out that a recipient has a script

Only the last design was built. The others failed on paper.

| Design | Why not |
|---|---|
| Read the script at RCPT | A read per recipient cost 3% to 10% when quotas did it |
| Gossip a set of the mailboxes with scripts | A node that has not heard of a script skips it silently. Closing that gap needs leases on 1,000 nodes, and then the registry's partition can stop all mail |
| Load the script in a stateless stage before the mailbox | A replay runs those stages while their partition answers no query, so it would never end. One unavailable partition would also hold the connection's mail for all others |
| A second keyed stage after the filter | A request then stores the names of its stages, and in a rolling upgrade the mail of new nodes waits until all replicas have that stage. The index follows the outputs of only one stage |
| **The mailbox diverts its own deliveries** | Chosen |

The mailbox emits the delivery into its partition's outbox, and a `FeedbackStage` returns it. The outbox already gives exactly-once
order across elections and splits, and backpressure. The choice is linearizable with SETACTIVE. Three things were missing:

- **A free test.** A delivery reads nothing, and a RocksDB miss on three replicas was estimated at 1% to 3% of a message. Marks have a 32 KiB bitmap per partition in front of their entries.
- **The script.** Stored in the item, it would multiply a mail bomb by up to 128 KiB in one Raft operation. The leader instead queries it once per key and load.
  It reads the envelope from the log record, so ordinary deliveries carry no new field.
- **No deadlock.** A partition rejects items for a stage whose output queue is full, which includes the results that would drain it. Feedback skips that check.

The index's output is emitted before the filter, so summaries still match it, and `list-lost` names a body that is lost meanwhile.
A fallback verdict is the exception: its output starts a rescan, which would not find the message in Junk yet.

## Cost

Three nodes with one CPU each, 900 messages/s to 8,000 mailboxes, data on tmpfs, one 30 s profile each (async-profiler, 2 ms).
The JIT compiler still had 33% and 19% of the samples, so the shares of a warm node are up to half higher.

| Share of CPU samples | 8,000 other mailboxes have scripts | Every recipient has 12 rules |
|---|---|---|
| The test of the mark | 0.15% (13 of 8,947) | 0.7% |
| Storing results: a cold folder is opened on three replicas | | 7.0% |
| Compiling, mostly without a cache hit | | 3.8% |
| Running the script | | 3.5% |
| Reading and decompressing bodies | 1.6% | 4.9% |
| All samples | 8,947 | 10,886 |
| Delivery p50, with polling | 0.25 s | 0.86 s |

A plain `keep` could be a blind write again. Its sequence must then exceed the folder's checkpoint, which a fallback verdict or a retried
item would break, and the message would be invisible. That risk was not worth 7%.

### Saturation

Five nodes of 0.3 cores on a shared host, 2,000 messages/s offered to 4,000 mailboxes. Each row is one cluster, and each phase lasts 30 to 50 s.
The JIT compiler still had 22% of the CPU, and every overloaded phase fails the benchmark's IMAP limit, also without scripts.

| Feedback channel | Goodput with a script in every mailbox | Without scripts | Oldest undelivered message, with scripts |
|---|---|---|---|
| Loads of 32 KiB, queue of 128 | 544/s, falling from 1,000 to 300 | 1,117/s | 7.0 s |
| Loads of 192 KiB, queue of 1,024; host overloaded by other work | 431/s | 374/s | 2.9 s |
| The same; scripts on, off and on | 687/s and 881/s | 1,508/s | 2.0 s and 3.1 s |

A channel runs one load at a time, and a load waits for remote reads. In the first row, 45 items per load appear to have limited each partition;
its full queue then rejects deliveries, and the writers lower their credits. Larger loads and a larger queue, which were changed together, ended those stalls.
They did not clearly raise the goodput: the nodes use all their CPU, and a filtered message costs about twice as much as another.
The profile names only 20% for the filter's own code and reads. The rest, presumably the second Raft operation, the query and the compiler, is not explained.

## The interpreter

jSieve lacks `variables`, `imap4flags`, `copy` and `mailbox`, and its release has no limit on work. The grammar is under 200 lines, so only regular
expressions (RE2/J), the SMTP client and header encoding (Angus Mail) come from libraries. A test compares 66 conditions with Dovecot's `sieve-test`.

The limit counts steps, because a starved node would otherwise turn a rule into `keep`. Fifteen scripts that were written to be slow gave these thread CPU times:

| Script | First version | Now |
|---|---|---|
| `:regex` with U+1C80, or a range that has it | **Never ends**: RE2/J 1.8 cycles while it folds the case | 18 ms; the comparator folds |
| A regular expression with 200 groups | 1,890 ms | Over the limit at once |
| 60,000 asterisks against 9,000 fields | 1,282 ms | 57 ms |
| The slowest other one | 510 ms | 215 ms |

## Outbound mail

| Queue | Verdict |
|---|---|
| The outbox | Bounded, so a smarthost that is down would stop deliveries |
| A deferred stage | It would read every output of every user, and repeat all old ones when it is added |
| **Entries in the mailbox, listed by a mark** | Chosen. They commit with the delivery, count as a copy of the message, and move in a split |

A claim postpones its messages, so it is the lease, the retry schedule and the protection against a message that kills the sender.

## Surprises

- Debian's Roundcube writes folder names in modified UTF-7, although its sample configuration says UTF-8. The first real filter went to INBOX. Both forms now find an existing folder.
- The account registry took a mailbox without messages for unused. One that only forwards has none, so a new user of the address could have inherited the redirect.
- The first double-loss test expected every message to be filtered. Those whose bodies were lost between the two steps are kept instead, which is right.

## Checks

`FilterFaultTest` passed 30 seeds with faults and splits. One recorded history with `--scripts` passed: three nodes, 10,510 accepted messages,
two kills, a pause of 8 s and a kill of all nodes. Time to mailbox p99 was 1.6 s.

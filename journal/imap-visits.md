# Fewer visits per IMAP command

## Problem

On [1,000 quarter-core nodes](where-the-time-goes.md#1000-nodes-after-the-relays-fix), a command took 138 ms at the median and 938 ms at p99 already at the peak, against a limit of 500. On 300 half-core nodes the overload had 420 ms.
`bench` reports no latency by command, so the causes come from the nodes' counters, from the code, and from small local clusters.

A quarter-core node runs for 5 ms in each period of 20. Its loop ran for 13% of the time and was runnable for another 65%. So each **visit** to a loop costs about one period, and each hand-off to another thread risks one more.

| Command | Sequential steps before | Now |
|---|---|---|
| `LOGIN`, with the greeting and TLS | Four exchanges with the client | The same |
| `SELECT` with new mail | A refused command in four of five cases, a timer, then a commit | A commit |
| `FETCH` of envelopes | A query | The same |
| `FETCH` of a body | A query, a body read | The same |
| The same if mail has arrived meanwhile | Also a commit for `\Recent` | The commit overlaps with the body read |
| The same if another session has also changed flags | Query, body, changes, flags, commit | Query, body or changes, flags or commit |
| `STORE` if mail has arrived meanwhile | Two commits | One |
| `SEARCH` by text | One to seven requests | One to six |

The rows with new mail matter because readers follow deliveries. By the Zipf distribution, a tenth of the sessions at that peak open a mailbox that gets over two messages a second.
A small cluster has no such mailbox unless the generator has few, so local runs had never shown them.

## A refusal that only a large cluster has

Every one of the sampled nodes repeated 5.6-8.8 requests a second, with 4.3 sessions a second. Faults would not affect all nodes alike. A command needs a [sample of its leader's clock](bug-command-applies-after-failure.md),
which is useless after 90 s. A session sends commands to two partitions: its mailbox's, and that of the account's known clients.

| At the peak | A node returns to a partition every | Expected refusals per second | Measured repetitions |
|---|---|---|---|
| 300 nodes, 1,200 partitions | 43 s | 12% of 28: 3.4 | 2.5 |
| 1,000 nodes, 4,000 partitions | 465 s | 82% of 8.6: 7.1 | 6.7 |

| Option | Verdict |
|---|---|
| **Read the clock at the login** | Chosen. The lookup replaces the refused command, and overlaps with the client's next exchange. It also finds a leader that has moved |
| One sample per node instead of per partition | Four times as many samples, so 46% would still be too old. The clock's id includes the term, which the sender does not know |
| A smaller allowance for drift than 10% | chrony may slew the monotonic clock by 8% |
| No deadline for the claim of `\Recent` | A failed command could then take effect later, which `KeyedClient` promises not to happen |

A command waits for a running lookup, for at most 150 ms. A client on the same host sends `SELECT` before the answer arrives, so it saves about two visits of three. `WitnessQueryTest` counts the round trips.
**No local cluster is large enough to time this change.** The write of a known client is still refused once, but nobody waits for it.

## Hand-offs

Five nodes, two to a CPU, with a quota per 20 ms, at 800 messages/s for 20,000 mailboxes, with data on tmpfs. A temporary build switched the variant every 3-4 s on all nodes at once.
The nodes warmed up without a quota. At 0.17-0.18 cores they refuse up to a third of the mail, and have the median of the 1,000 nodes. Cells have the median, p90 and p99 of all commands in ms, of 3,000-6,000 each.

| First run, in a fixed rotation | 0.25 cores | 0.18 cores |
|---|---|---|
| Before | 36; 151; 259 | 158; 344; 600 |
| **Passes** between cycles for the tasks of sessions | 32; 123; 239 | 120; 338; 661 |
| Also for body reads and index queries | 38; 105; 179 | 138; 319; 559 |
| Also for syncs of the Raft log | 37; 118; 199 | 143; 324; 581 |
| Also the overlapping claim | 37; 120; 222 | 133; 296; 500 |

| Second run, in a changing order | 0.25 cores, not saturated | 0.17 cores |
|---|---|---|
| Before | 7; 40; 88 | 140; 341; 659 |
| All passes and the overlapping claim | 4; 34; 70 | 116; 307; 586 |
| **Those, and slices of 0.1 ms for the threads that the loop wakes: chosen** | 4; 29; 61 | **101; 254; 457** |
| The same, and 0.5 ms for the loop | 12; 41; 103 | 103; 279; 636 |
| Short slices and the claim, without passes | 8; 43; 106 | 120; 309; 593 |
| Passes and the claim, and a sleep of at least 0.4 ms per cycle | 16; 57; 108 | 111; 299; 673 |
| Passes and the claim, and no linger of the Raft log | 8; 42; 102 | 109; 279; 554 |

**The windows scatter.** In the unsaturated column the last row does what the second does, and they differ by a third at p99. So trust the medians and p90 of the saturated columns: passes and the claim save 10-17%,
short slices 9-14% without passes and with the claim, and all together 26-28%. The variants share their queues, so these runs cannot give a variant's goodput or CPU.
The claim within `STORE` came after them, and only `RoundTripCountTest` shows its effect.

- A pass runs the queued tasks and writes their frames, but polls no socket. Four per cycle bound its wake-ups. In a large cluster frames hardly share writes, so it loses no batching there.
- **The wrong guess** was that passes alone would turn five visits into three. A woken session does not preempt the loop, which keeps the CPU for its slice of 2.8 ms. By then the quota is used up.
  A shorter slice lets the session run at once, and unlike a lower nice value it gives a flood of sessions no larger share. It needs Linux 6.12.
- The [linger of the Raft log](follower-batching.md) stays. Without it, `SELECT` and `STORE` gained 4-8% at the median and 10-18% at p90, and an overloaded node would sync more often.
- One run in between is void: the host took up to 74% of the CPUs' time, and the cluster accepted almost nothing.

## What stands in the way

| Command at 0.17 cores | Before: median; p99, ms | Chosen | The limit: a period of 20 ms per network hop, and half of one for the first read |
|---|---|---|---|
| `LOGOUT` | 24; 144 | 20; 91 | 10 |
| `LOGIN` | 142; 423 | 100; 304 | 70 |
| Envelopes | 111; 517 | 81; 336 | 50 |
| A body | 173; 677 | 119; 421 | 90 |
| `SELECT` | 195; 557 | 156; 398 | 90, and a sync |
| `STORE` | 221; 878 | 175; 561 | 90, and a sync |
| `SEARCH`, of 95 samples | 245; 1,058 | 199; 1,121 | 50-250 |

The medians are within twice that limit. A command without any peer has a p99 of four to five periods, so the tail belongs to the throttled node: an iteration that outlasts its quota, or a collection.
Among 1,000 nodes, the busiest partition alone also gets 0.6% of the sessions, which is more than half of what a p99 may spare.

| Not built | Expected gain |
|---|---|
| Starting a body's read with its query, from the reference that the envelope's query returned | A third of that command, which is not the slowest. Sessions would have to keep references |
| Changed flags and the claim in the reply to a query for changes | One step of three in the busiest mailboxes |
| Less CPU for readers | Their profile is flat: at that peak, sessions take 7% of a node: `FETCH` 1.5 points, parking 1.0, logins 0.5 |

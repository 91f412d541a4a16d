# 300 machines

[The manual](../docs/performance.md) has the figures and the method for 451cf3b. This file has the comparisons, and what the runs showed.

## Rehearsal

Forty half-core nodes of 9091e3e passed `carabao-day` and `bad-day`: 482 legitimate messages/s per core, a worst minute of 100%, and a drain of
165 s. The oldest undelivered message reached 117 s. That was blamed on the accept thread, which 1a1a0a6 then slowed. The large run shows
that this was at most a part of the cause.

## Peak by size

Means of both peaks, per core. Each cluster had other machines.

| Half-core nodes | 5 (`surge`, three runs) | 16 (three runs) | 40 (rehearsal) | 300 |
|---|---|---|---|---|
| Messages/s per core | 637 | 574 | 533 | 453 |

The 300 nodes used 97% of their quotas, so idle CPU no longer explains the loss: a message costs more. [By calculation](load-balancing.md), about ten
points are deduplication, remote reads and relays. That cluster was not profiled, and its warm-up was shorter.

## Mail that waited for the whole fault

The benchmark puts two slow nodes in one copyset. Chance put two more in another, whose partitions probably held two of the hundred busiest
mailboxes. After 200 s, the oldest requests waited for that copyset, and nine writers in ten had a request older than 100 s. The cluster then had
80,000 undelivered requests in all, about one second of its mail. The oldest reached 600 s, and all were delivered after the fault.

- The healthy member was applying entries, and saw only 20 duplicates a second.
- A slow member's event loop got 1.9% of a core, and the threads of its IMAP sessions 1.4%. Reads thus compete with commits, which should come first.
- On one writer, the oldest age grew by a second per second for minutes, fell to 2 s, and grew again. That is starvation, not a slow queue.

The cause is not established. One candidate is that `HopChannel` fails a batch at once when its partition's share of memory is full, so a writer
that has failed often, and backs off, competes with newer batches. Late partitions also still accept good senders. Untried: serving the oldest batch
first, closing a partition that is 10 s late to all senders, and refusing IMAP logins on a starved node.

## Rows that still fail on five nodes

| Row | Observation | Likely cause |
|---|---|---|
| `stragglers`, slow CPU | 75% of peak in the valid run; 7209145 had 89-92% on one-core nodes | Only spam is refused, so messages are 26% larger. In the third minute of the overload, [the pace](deferral-pace.md) defers little. In the next two phases the backlog even shrank, from 118,000 to 72,000, while nodes refused mail |
| `storm`, good senders | 95.2% in one run | One machine accepted about 200 messages/s and another 800. Half of the cluster's peak is nearly all of the slow one's, and SMTP and compression do not move |

Five of twelve five-node runs were invalid, and none of the seven larger ones. Use 16 nodes or more where a verdict matters.

## Against earlier builds

0.1.0 ran `bad-day` on the same 300 machines afterwards, but its result was lost with them. Only its first peak is known: 57,711 messages/s with 11% of
the CPU in the JIT compiler, against 65,218 with 7%. **There is no bad-day ratio at that size.** On 16 nodes, 462-501 legitimate messages/s per core are
1.9 times its [earlier runs](control-layer-runs.md). Those had other machines, other search words and a higher charge for the backlog, so the ratio is probably too high.

The peak ran alternately on one 32-core machine, under the generator of 451cf3b:

| | 0.1.0 | 451cf3b | Baseline (9699d49) | 451cf3b beside it |
|---|---|---|---|---|
| Warm-up, s | 90 | 90 | 40 | 40 |
| Messages/s per core | Timed out; 1,072; 1,075 | 1,114; 1,052; 1,173 | 436; 477; 436 | 1,159; 828; 1,123 |
| CPU per message, µs | 970; 961 | 891; 943; 876 | 2,301; 2,053; 2,251 | 856; 1,188; 889 |
| Bytes written to disk per message byte | 1.3 | 3.4 | 3.0 | 3.6 |

The peak is no higher than that of 0.1.0, within the noise. **The bytes written to disk rose 2.6 times**, from 1.3 in 7209145 too. The cause was not
isolated; the padded Raft log segments and the envelope fields in the mailbox record are the candidates.

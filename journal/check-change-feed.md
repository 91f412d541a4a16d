# Independent check of the change feed

The [change feed](change-feed.md) had not run under load or with faults during a split, and no rolling upgrade had run since format 18.
This check, by a model that wrote none of that code, ran each case once on real processes. It found no violation and changed no code.

## Method

The nodes shared 8 CPUs and kept their data on tmpfs, so no fsync or power loss was tested. `tools/history-check` ran at a rate of 20-60.
Three more SMTP clients recorded queue ids. Six IMAP clients, one per mailbox, recorded each APPEND, COPY, MOVE and EXPUNGE with its UIDs.

One consumer asked a random node for each page. A second one discarded 30% of its cursors. A third read from the first cursor after the load.
Each had to have every acknowledged delivery under one id, and the acknowledged IMAP commands in their order. Replaying its changes had to give the final folders
of the six mailboxes. All three had to have the same sequence in every mailbox. A delivery has no UID, so its order relative to IMAP commands was compared only between consumers.

## Promises and results

| Promise | Run | Result |
|---|---|---|
| At least once, in order per mailbox, from any node | 3 nodes: SIGKILL, a pause of 7 s, an empty disk, a rolled-back disk, two nodes paused, all killed | Held for 16,771 changes; no 410 |
| The same during a split | 3 to 7 nodes and 12 to 24 partitions. A node was killed 1 s before the first handover | Held for 15,430 changes; no 410 |
| The same after an upgrade | From b4d3e84c, then an empty disk. The two following consumers stopped at the wipe, through a bug in the test, and resumed after the load | Held for 5,264 changes. Start gives 503 while an old node runs |
| 410 `expired` | `erasure_period=60s`, one SIGKILL | The first cursor gave 410, and the next one 200. Two following consumers got all 9,205 changes. The third did not run |
| 410 `invalidated` after a loss | 6 nodes. One member of a copyset was down for 7 s, then the other two were declared lost | All three consumers got 410, and continued |
| 409 while stopped, 410 after a restart | Stop, read, start, read | Held |
| The token is required | No token and a wrong one, on the three routes | 401 |
| Bad input | Empty, truncated and malformed cursors; `wait` missing, -1, 121 or `x` | 400. `wait=12` returned after 12.0 s |
| Kinds and folder names | Modified UTF-7, a MOVE of 2,048 messages, CLOSE, DELETE, RENAME | Up to 256 UIDs per change. DELETE gives expunges, and RENAME of INBOX a move |

The history check passed in the first, second and fourth of these runs. A separate rolling upgrade from b4d3e84c, with a rollback of one node, three SIGKILLs and an empty disk,
reached format 18 and passed it with 14,872 accepted transactions.

## Left open

- An `id` contains the partition's output generation. After `invalidated`, a change that is read again therefore has a new id.
- Not tested: the Rspamd learner, start and stop during a split, a replay during a split, the limit of a million changes, and the cost at peak load or with 1,200 partitions.

## The double loss again

In the first run, acknowledged deliveries never reached the consumers, and the recorder did not end. The recorder lacked `--skip-unreadable`, so it repeated each read of a lost body until its timeout.

Later runs compared each missing delivery with `cluster list-lost`, with the mailbox, and with the messages that clients had tried to expunge. The late consumer reads only what the replay has left.

| Run | Acknowledged | Missing for the following consumers | Missing for the late consumer |
|---|---|---|---|
| 1 | 2,762 | 0 | 1 in a listed range |
| 2 | 2,478 | 0 | 6 in a listed range, 12 expunged |
| 3 | 2,570 | 8 in a listed range | 12 in a listed range |

None of them was in its mailbox, and every consumer had got 410. A replay does not deliver a message again to a mailbox that has released it, so the feed has neither that delivery nor its expunge.
The feed itself omitted nothing. Three earlier runs lacked the record of expunges; all their deliveries outside the ranges were to the mailboxes with expunging clients.

The history check of run 1 found another omission. Two messages whose expunge was lost had reappeared without a body, and `list-lost` did not name them. It took every reclaimed body for an expunge, which was also the cause of AR3.
A partition cannot tell the two apart, because a stage need not delete its outputs. After a replay, or with an archive, it therefore reports the outputs with reclaimed bodies separately, and the application says which of them it still refers to.
The mail service reads that mailbox's records, which also excludes an expunge during the command. The random reads behind `StageflowDataLost` still ignore such bodies.

Four runs with that fix had no such omission, and no unexplained delivery. One of them failed `wrong_flag`: a copy had kept its flag through the replay, but its body was lost.
The checker then cannot identify it under the new UIDVALIDITY, and passes on only the flags that a STORE has set. That false alarm is open.
One of the earlier runs failed `slow_delivery` with 39.6 s, which includes the time before the losses were declared.

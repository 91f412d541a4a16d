# Check of the archive, filters, feed, imports and MX deployments

The checker, a model, wrote none of this code except the fix under [Violations](#violations). Unless noted, each history ran once on **70801f2e**, with three nodes on shared CPUs and data on tmpfs.
They therefore say nothing about power loss or speed. MinIO, Dovecot, Postfix and the scanning Rspamd were real; Rspamd's controller and the DNS resolver were mocks.
*Standard faults* are a kill, a pause, a wiped disk and a rolled-back disk, one after another, under load.

## Promises and histories

| Promise | History | Result |
|---|---|---|
| [Archive](../docs/archive.md): eviction loses nothing | `tools/history-check` with scripts, imports and exports; standard faults, a network partition, a paused and a killed store, a kill of all nodes | Passed: 7,191 messages, 44,770 evicted records |
| The same after two lost members | Five nodes | Passed: 6,150 messages; `list-lost` accounted for each loss |
| A store that is down gives temporary errors, and new mail works | Killed, paused or with other credentials; 14 kinds of FETCH, SEARCH, SORT and THREAD; 24 readers of a paused store | No wrong answer. A new message took at most 1.8 s to read |
| Damaged objects are unreadable, not lost | Every pack deleted or damaged, then restored | All 68 messages intact |
| A clone does not change the store (`WritePermit`) | Volume and file copies that expunge everything; a rolling restart; a restore | The store was unchanged, and the original had all mail. A SELECT within a second of `declare-restore` was refused; the later read was complete |
| `list-lost` names mail that a restore cannot bring back | Expunges, COPY, MOVE and `mailbox delete`, erasure, a rollback of all disks; again after a wipe | Exactly the 188 unreadable messages |
| [Erasure](../docs/erasure.md) within its period | 1,477 messages, a kill, a period of 120 s; a search of every file of the nodes | None found; all 2,423 others were |
| A [backup](../docs/backup.md) has each message once | Backups during moves, standard faults and a paused store; two restores, each with a kill | 2,027 and 3,897 messages, none missing or repeated |
| Repair discards no acknowledged mail that has an intact copy | A paused scanner, a killed writer, and a flipped bit in the partner's or the writer's copy of 92 undelivered messages | All delivered |
| `list-lost` names those without one | Both copies damaged; one damaged and one wiped | **Failed** on 70acb23d; passed after the fix |
| [Forwarding](../docs/filters.md) is at least once, and vacation replies are sent once | Postfix; four nodes; kills, a pause, an outage of the smarthost, 1,449 script edits | 6,467 messages, none lost, truncated or out of order; 62 replies, none repeated |
| An expensive script or a flood delays nobody else (`StepBudgets`, `FeedbackBacklog`) | Both at once; a kill, a pause, a wipe, a kill of all nodes | 22,529 messages, each once. The oldest waited 5.1 s by the metric. The expensive script took `keep` for 2,781 of 2,820; no other was skipped |
| The [feed](../docs/change-feed.md) has each change, in order | A following, a crashing and a late consumer; standard faults, two paused nodes, a kill of all; growth to seven nodes | 15,477 and 13,373 changes, equal for all three |
| A gap gets 410 | Two lost members of six nodes | All got 410. The late consumer lacked 8 deliveries, all in ranges of `list-lost` |
| Rspamd learns each last move, and nothing else | The learner killed, paused for 42 s and wiped; the controller down; a kill of all | 5,360 moves; all 1,850 required labels, and no unjustified one |
| An [import](../docs/mailbox-tools.md) resumes, and omits, repeats and expunges nothing | Two IMAP and two Maildir sources, 17,400 messages, and 6,447 inbound ones. The importing node was killed twice, wiped and paused | 16 comparisons of folders, flags and content were equal. No UID was reused |
| It refuses a missing or virtual folder | Five refusals, then `--missing-folders expunge` and `keep`, `--virtual-folders skip` and `copy` | A refusal changed nothing. `expunge` kept a client's message, and later runs needed no option |
| A renamed user without an id never gets an empty mailbox (`UnseenRenames`) | A wiped, a restarted, a rolled-back and a joining node each had the rename first | 10,095 messages and 369 logins, all in the right mailbox; 451 until `attach` |
| The same if the hash then changes while the registry is unreachable | Two nodes paused or killed; a restart between the versions | 5,472 messages, the same |
| [Behind an MX](../docs/behind-an-mx.md): no bounce or loss, and the relay's verdict counts | Postfix with LMTP; standard faults, a kill of all | 1,810 messages to 3,597 recipients, each once. Unknown users were refused at Postfix's RCPT |
| [On the MX](../docs/on-the-mx.md): rejected mail is never stored, and an outage gives no 5xx | Standard faults; Rspamd paused and killed; a silent resolver | 1,778 accepted messages, each once; 991 got 550, and 329 got 451. Listed clients got 554 unless the resolver was silent |

## Violations

`list-lost` omitted accepted, undelivered messages that had no intact copy: for a minute with two damaged copies, and for good with a damaged and a wiped one.
Both need two faults, and are older than repair's [discarding](bug-corrupt-single-copy.md) of such records. [Fixed](bug-damaged-record-loses-successors.md#a-record-without-a-successor) in 96751145.

### A silent node after check-stop

**FS1, fixed.** On cece7314, the setup of ST4 found `check-stop` refusing all three nodes of a new cluster for 150 s, without a fault. Two of 202 further starts, five at a time on shared CPUs, did the same.
There, node 1 stopped answering its peers within 5 s of its start, and got no answers from them. Its admin API and timers still ran, and it logged no error. The others demoted it.
No mail was sent.

The first guess was the new handshake. But that node's `transport_flushes` was frozen while its backlog grew, which is possible only if a frame is queued off the event loop: the flush task then runs before the connection is listed, and none follows.
A build that logged such calls named `check-stop`. If its first future was already complete, `thenCompose` ran the second step on the admin API's thread. b4d3e84c has the same code. That step now always runs on the loop.
The simulation has one thread and cannot show this, so it has no test.

### A rename with a new hash

By reading, one case of RN1 [remains](account-ids.md): a node that gets the rename and the new hash in one version sees a successor.

## Scripts

These are the testers' reproducers, 57 mail cases, the README's commands, and the scripts of later reports, on a fresh clone.
Their adaptations send the admin token, and pass the confirmations and options that the changelog's upgrade steps name.

| Script | Result on 70801f2e |
|---|---|
| 73 untimed scripts | 72 passed. KB46's missed its precondition, and its replacement passed. On cece7314, which only changes admission, 72 passed, and ST4's setup met [FS1](#a-silent-node-after-check-stop) |
| `traffic recipients_1000` | Passed: all ordinary mail was accepted |
| `zone_replacement` | Passed: nothing was copied |
| `crash_while_node_is_down`, also during a replacement | Both passed, but refused 11% and 14% of the probes' mail while the hypervisor took 18% and 19% of the CPU. A repetition of the first refused 0.4%, at 16%; the cause is not established |
| `rolling_restart` | **Failed** its limit of an hour for 300 nodes, one at a time. See below |
| `zone_outage`, `slow_pair` | Not run: they need quiet CPUs for longer, or more of them, than were available |

### Rolling restart

Six half-core nodes on four CPUs restart at half of their measured peak. That peak varied widely, for an unknown reason, so the rows do not compare builds. Each is one run.

| Build | Peak | Accepted (99% required) | Per node | For 300 nodes |
|---|---|---|---|---|
| b4d3e84c | 339/s | 93% | 10 s | 0.8 h |
| 2d5f7d1f | 157/s | 100% | 16 s | 1.3 h |
| 70acb23d | 2,949/s | **78%** | 42 s | 3.5 h |
| 70801f2e | 1,907/s | 99.5% | 29 s | 2.4 h |

In the third run, a restarted node took about 80 s to accept its share, so three were cold at once. The script does not wait for that; `cluster restart` does, and takes a zone per step. This is known issue RR1.

### Replaced and adapted scripts

| Script | Change | Evidence that it is as strict |
|---|---|---|
| IM1 | Seven delays instead of one, since RENAME now waits for DELETE | It also requires the full count. It fails on 09183ccf, with an empty renamed folder |
| RP7 | Both LDAP providers start from one database | The verdict is unchanged. It fails on b4d3e84c with 550 |
| ST1 | The setup repeats a transaction that got a 4xx | It fails on 09183ccf with a median of 20 s. It passed three of three times, with at most 25 ms |
| KB46 | Kills at 20%, 50% and 80% of a measured duration. It had killed once STATUS showed progress, but STATUS now waits for the whole command | It fails on b4d3e84c with 16,384 of 65,536 copies |

**ST1's intermittent 421 is no regression.** Its setup opens 600 transactions in under a second. Each holds the admission window for up to 500 ms, and a trusted relay may exceed the initial window of 128 about threefold.
On four quiet CPUs, the setup failed in 3 of 5 starts of b4d3e84c, 2 of 4 of 2d5f7d1f and 5 of 8 of 70acb23d. Where the index was recorded, the first refusal came at transaction 426 to 591.

The checker corrected its own histories after three failures:

- It had missed that a large message's end can be on another pair than its start.
- It had read the intact successors of a damaged record before the takeover's minute had passed. It still reads `list-lost` that early.
- It had read a clone during its replay, which gives `NO [UNAVAILABLE]`, for 1.7 s in the repeated run.

Another model that had written none of them found these three and the replacements of ST1 and KB46, as strict.
The checker had also misread the columns of `list-lost`, and once changed a seed, with which a random body was scored as spam.

## Not checked

- Power loss, a full disk, and any of these features in a saturated cluster or during an upgrade.
- Amazon's S3, TLS to the store, and erasure of keys inside the objects beyond the counts of `archive verify`.
- Retention, sharded backups, `restore --mailbox`, the feed's expiry, `--drop-invalid-flags` and `XCLIENT` under faults.
- A kill within the expunges of `--missing-folders expunge`: the kills came while messages were being copied.
- Learning by a real Rspamd.

# Independent fault check

The simulation and the benchmark share assumptions with the code that they test, and SIGKILL does not test fsync.
`tools/history-check` records what SMTP and IMAP clients see on separate machines and checks it against
`docs/guarantees.md`. Its self-test changes one thing at a time in a correct history and expects the matching rule.

## Method

Five virtual machines with 2 cores and 8 GiB ran one node each, with mutual TLS and default settings. A sixth, with 6
cores, ran `record.py --rate 2000 --processes 5`. The network was tunnelled and used about 15% of each machine's CPU;
processor speed differed between machines. A power loss kills the process and drops its unsynced writes.

Without faults the cluster accepted 1,400 to 1,500 messages/s beside about 450 IMAP list commands/s, at 70% to 98% CPU.
The senders wait for replies, so this is high load, not overload. In the 20 s before a run's first fault,
acknowledgment p99.9 was 151 to 181 ms and p99 time to mailbox 0.6 to 0.9 s, polling included. Each row is one run of
that fault. "No reply" counts transactions whose body was sent, and in parentheses those that were delivered.

## First round: d3de066

Four histories hold 1,137,746 accepted messages, about 480 of them above 1 MB, and 24,203 refused transactions. No
safety rule was violated.

| Fault | Accepted/s | No reply | Acknowledgment p99.9, other nodes (ms) | Faulted nodes' mail in the mailbox, max (s) |
|---|---|---|---|---|
| Power loss of one node | 1,203 | 13 (0) | 128 | 2.24 |
| The same, restarted on an old copy of its data | 1,249 | 7 (1) | 92 | 1.17 |
| Machine destroyed, replaced with an empty disk | 1,164 | 7 (6) | 193 | 1.62 |
| Pause, 15 s | 1,165 | 0 | 224 | 2.06 |
| One node isolated, 15 s | 1,198 | 0 | 172 | 2.21 |
| One node receives but cannot send, 15 s | 1,201 | 0 | 157 | 1.25 |
| Two nodes cannot send to a third, 20 s | 1,170 | 0 | 113 | 4.27 |
| Two nodes against three, 15 s | 592 | 0 | 58 | 16.4 |
| Clocks of two nodes jump by +1 h and -1 h | 1,424 | 0 | 360 | 2.15 |
| Full disk, 25 s; recovers without a restart | 1,466 | 0 | 130 | 1.66 |
| Power loss of all; one returns with old data and a clock 1 h behind | 259 | 33 (21) | | 24.5 |
| Power loss of all; one never returns and is declared lost after 37 s | 110 | 32 (19) | | 231 |

Findings:

- **One lost node put all nine of its partitions into replay**, because their other members had restarted too. They
  were out of service for 14 to 193 s after the declaration, to recover 256 records from a log of 1.1 million. Slot moves
  ran meanwhile, and a leader change restarted a replay.
- During that recovery, running nodes closed 25 transactions without a reply.
- `cluster status` showed a replaced node as ready while three of its copysets were unrepaired. `node check-stop` was
  right. Repair under load copied 2.7 MB/s (352 MB in 129 s).
- A node took 6 to 16 s to start after a power loss, and 3 to 6 s with an empty directory.
- A restart costs more latency than the failure. The JIT compiler uses a quarter of the restarted machine for over a
  minute, and cluster-wide acknowledgment p99.9 was 520 to 700 ms. The clock jumps fell into such a minute.

## Second round: 42e058b

The same checker, workload and faults ran on two new clusters, with two more faults. Five histories hold 1,300,464
accepted messages, about 540 of them above 1 MB. Nothing was lost, duplicated, reordered or corrupted, and no refused
message was delivered. **Three histories fail**, on the figures in bold. None was repeated.

| Fault | Accepted/s | No reply | Acknowledgment p99.9, other nodes (ms) | Faulted nodes' mail in the mailbox, max (s) |
|---|---|---|---|---|
| Power loss of one node | 1,048 | 13 (2) | 154 | 1.91 |
| The same, restarted on an old copy of its data | 1,244 | 7 (1) | 139 | 1.21 |
| The same, restarted with an empty directory | 1,177 | 9 (7) | 149 | 1.84 |
| Machine destroyed, replaced with an empty disk | 730 | 11 (10) | **333** | 2.22 |
| Pause, 15 s | 1,043 | 0 | **just above 250** | 1.96 |
| One node isolated, 15 s | 1,148 | 0 | 216 | 1.72 |
| One node receives but cannot send, 15 s | 1,207 | 0 | 222 | 1.39 |
| Two nodes cannot send to a third, 20 s | 1,232 | 0 | 109 | 2.51 |
| Two nodes against three, 15 s | 647 | 0 | 125 | 16.4 |
| Clocks of two nodes jump by +1 h and -1 h | 1,461 | 0 | 273 | 1.11 |
| Full disk, 25 s | 1,470 | 0 | 147 | 1.81 |
| All disks full, 15 s | 145 | 0 | | 17.4 |
| Power loss of all; one returns with old data and a clock 1 h behind | 159 | 26 (16) | | 22.0 |
| Power loss of all; one is declared lost after 42 s (**UIDVALIDITY changed**) | 137 | 31 (19) | | 52.9 |

- **Acknowledgment p99.9 missed 250 ms in two of seven single-node failures.** Both clusters were under three minutes
  old and already refused 1.5% to 2% of transactions, so the load was above the target's 80% of peak. The destroyed
  machine's interval also overlapped the read-back of a warm-up run. The cause was not isolated.
- **A replay now changes UIDVALIDITY**, here in 22 of 40 mailboxes. The checker treats a new UIDVALIDITY as a new
  folder, so it also reports `wrong_flag` and `slow_delivery`. With every UIDVALIDITY set to one value, the same history
  passes: no UID, flag or expunge had changed. The 52.9 s comes from that form. Replays ended 8 to 11 s after the
  declaration, on a log half as large as in the first round.
- One transaction, down from 25, was closed without a reply by a running node, 30 ms after the first slot move.
- With all disks filled by another process, the cluster answered 452 and recovered without a restart. The accepted mail
  in flight waited for free space, because the Raft logs were not writable.
- Repair copied 794 MB in about 115 s, or 7 MB/s, and `cluster status` now reports it. From 35 to 95 s after the empty
  node's start the cluster accepted 1,347 messages/s, against about 1,400 just before the fault and 1,490 on warm nodes:
  4% to 10% less, JIT warm-up included. That does not establish the 5% target. The other nodes used 0.9 to 1.1 cores
  during the repair, and 1.0 to 1.1 before.

## Third and fourth rounds: c146305 and 361b999

The recorder gained BDAT, SMTP over TLS, APPEND, COPY, MOVE, the counts of SELECT and three more kinds of search, so
rates are not comparable with the earlier rounds. Both rounds ran the same schedule on two clusters with
`relay_min_node_count=4`. Cells give the third round, then the fourth.

| Seven 2-core nodes, mutual TLS, `--rate 2000 --processes 5` | Accepted/s | Acknowledgment p99.9, other nodes (ms) | Faulted nodes' mail in the mailbox, max (s) |
|---|---|---|---|
| No fault, before the first | 1,637; 1,628 | 143; 141 | |
| Pause, 15 s | 1,366; 1,423 | 250; 140 | 2.03; 1.87 |
| One node isolated, 15 s | 1,408; 1,412 | 123; 111 | 1.26; 1.46 |
| One node cannot send, 15 s | 1,451; 1,466 | 95; 108 | 1.38; 1.74 |
| SIGKILL | 1,392; 1,447 | 107; 95 | 1.10; 0.89 |
| Power loss of one node | 1,448; 1,464 | 74; 143 | 1.38; 1.35 |
| The same, restarted on an old copy | 1,405; 1,420 | 112; 122 | 1.32; 1.74 |
| Machine destroyed | 1,402; 1,430 | 113; 165 | 1.20; 1.08 |
| Its repair, 20 to 85 s after the empty node's start | 1,634; 1,586 | 168; 344 (all nodes) | |
| Three nodes against four, 15 s | 816; 854 | 103; 115 | 16.3; 16.3 |
| One full disk, 25 s | 1,645; 1,668 | 108; 105 | 1.28; 1.22 |
| All disks full, 15 s | 0; 0 | | 1.93; 0.80 |
| Power loss of all | 530; 659 | | 16.7; 19.2 |

| 1-core nodes, `--rate 1000`, above their capacity | Faulted nodes' mail in the mailbox, max (s) | Replays end after the declaration (s) |
|---|---|---|
| Growth from 4 to 7 nodes: power loss of a founder | 10.6; 4.3 | |
| The same, of a new node | 6.0; 2.5 | |
| Power loss of all, and one is declared lost about 50 s later | 101; 87 | 47 to 53; 10 to 32 |
| Six nodes with `bench load --rate 15000`: pause, isolation, full disk, power loss | 1.3 to 8.6; 2.5 to 2.8 | |
| The same, power loss of all | 41; 36 | |
| Two of seven nodes lost, which shared two copysets | | 21 to 24; 17 |

With at most one lost member, the runs above violated no safety rule (1,145,186 and 1,251,856 accepted messages), and no
UIDVALIDITY changed. Findings of the third round:

- **Three of seven nodes exited when all disks were full.** A scan wrote the store's cache back, and RocksDB refused the
  write. The history passed, because the next fault restarted every node; only the logs showed it. Reads no longer
  write, and the checker has the rule `stopped_node`. A repeat with four fills passed without any RocksDB failure, so it
  proved nothing. In the fourth round RocksDB failed on one node, which kept running.
- **The history with the declared loss failed `slow_delivery`**, with a p99 of 31.6 s. It was 5.2 s in the fourth round.
  Fixes and faster machines are not separated: a node of the third round had 20% steal time.
- A deleted replica returned after a power loss and appeared in `cluster status`. It no longer does.

Findings of the fourth round:

- **Goodput during the repair was 5.4% below that before the fault** (1.5% in the third round), JIT warm-up included.
  The repair copied 622 MB in at most 77 s.
- **The history with two lost nodes fails.** Of 48,938 accepted messages, `cluster list-lost` named 2,404 deliveries.
  Seven more messages (11 deliveries) were neither delivered nor listed. The two nodes had accepted them in their last
  0.1 s, which fits the documented case of a message without a copy or a delivery record. Nothing was duplicated or
  reordered, and 12 of 40 mailboxes got a new UIDVALIDITY.
- Five more findings there come from the checker. Three appended messages have no queue id to match with the list, which
  has unmatched entries for their mailboxes. Two unreadable UIDs are in mailboxes where a listed message had been copied.
  In both rounds `slow_delivery` fails too (144 s), because pollers do not list old UIDs under a new UIDVALIDITY.
- Reading past lost bodies timed out on one folder in the third round, which stayed unchecked; the other 39 mailboxes
  matched the list. In the fourth it timed out on three, so a corrected recorder read the same cluster again.
- The overload case ran twice. The first time, its history passed, but the cluster was wiped for the next case while
  `bench load` was still reading its own mail back. That check reported 61,554 lost deliveries and is void. The second
  time, on a new cluster, it found all 89,992 (71,534 in the third round). In every run the generator missed its offered
  rate at times, so these runs give no goodput figure.
- **The second overload history fails `missing_uid`** once, in 11,281 accepted messages. A command on the isolated node
  returned OK after 16 s without a UID; APPEND omits it when its follow-up query fails. No message was lost or duplicated.
  A single faulted node's mail took 3.0 to 6.9 s in that run.

## Checking the loss report

`cluster list-lost` now also prints ranges of ids, and a range that covered everything would excuse any loss. The checker
therefore rejects a range that holds a readable message, and one that stands in for a delivery record that survived.
Before, any list excused every unreadable APPEND; now each needs its own entry. In the fourth round's history, each of the
20 entries without a queue id matched exactly one APPEND. The five false findings are gone and the 11 real ones remain.

That history's p99 time to mailbox falls from 144 s to 38 s once UIDs keep their times across a new UIDVALIDITY. The rest
is real: more than 1% of the mail waited for partitions without a majority. The limit was left as it is.

Two promises had no rule, and now have `wrong_folder` (spam reaches Junk) and `missing_reply` (a healthy node answers
every body). Quotas, aliases, IDLE, RENAME and a COPY of several messages were tried once with a killed node, without load.

Three histories ran on seven 1-core nodes before the fifth round:

- **Two lost nodes (1e91091), 42,352 accepted.** Clients cannot see whether a copy survives, so bodies were stored
  uncompressed and the surviving disks searched for each key. Four missing deliveries were in ranges, and no range held a
  message that was on those disks. But **83 of the 544 listed deliveries had their body on a survivor**, apparently as the
  loser of a hedged append. Reads now fall back to a live copy on any pair. One `wrong_count` was the checker's error: a
  SELECT had counted UIDs that no list reached before the loss. `slow_delivery` failed with 38 s, as above.
- **Overload (1e91091) passed**, but 79% of the accepted mail was spam, against 33% in the fourth round. All load comes
  from one address, whose class kept changing. A sender with most of the connections now counts as unknown. The p99 time
  to mailbox of 24 s first looked like slow delivery, but the pollers were timing out: in the first 100 s, no read missed
  a message later than 1.6 s after its 250.
- **Growth and a declared loss (fec1eb4) passed**, with 126,598 accepted.

## Fifth round: be82753

The schedule was rebuilt from the fourth round's fault intervals. Those did not give the restart delays, the node that
was declared lost or the timing of the destroyed machine, so these may differ. Each history ran once. Five pass, with
1,212,364 accepted messages and no refusal after a body. **The one with two lost nodes fails `slow_delivery`.**

| Seven 2-core nodes | Accepted/s | No reply | Acknowledgment p99.9, other nodes (ms) | Faulted nodes' mail in the mailbox, max (s) |
|---|---|---|---|---|
| No fault, at the start of each history | 1,463; 1,608; 1,617 | | 284; 183; 121 | |
| Pause, 15 s | 1,280 | 0 | 243 | 2.28 |
| One node isolated, 15 s | 1,354 | 0 | 116 | 1.59 |
| One node cannot send, 15 s | 1,376 | 0 | 95 | 1.35 |
| SIGKILL | 1,375 | 3 (1) | 95 | 1.39 |
| Power loss of one node | 1,406 | 7 (4) | 93 | 1.47 |
| The same, restarted on an old copy | 1,400 | 4 (1) | 170 | 1.40 |
| Machine destroyed | 1,409 | 14 (14) | 77 | 1.55 |
| Its repair, 20 to 85 s after the empty node's start | 1,515 | 0 | 336 (all nodes) | |
| Three nodes against four, 15 s | 800 | 0 | 149 | 16.5 |
| One full disk, 25 s | 1,597 | 0 | 98 | 1.29 |
| All disks full, 15 s | 0 | 0 | | 1.63 |
| Power loss of all | 185 | 43 (32) | | 19.4 |

| 1-core nodes, above their capacity, with about 10% steal time | Faulted nodes' mail in the mailbox, max (s) | Replays end after the declaration (s) |
|---|---|---|
| Growth from 4 to 7 nodes: power loss of a founder; of a new node | 3.0; 1.9 | |
| Power loss of all, and one is declared lost 50 s later | 63 | 8 to 11 |
| Seven nodes with `bench load --rate 15000`: pause, isolation, full disk, power loss | 3.6 to 4.5 | |
| The same, power loss of all | 44 | |
| Two of seven nodes lost, and declared lost 21 s later | 38 | 6 to 11 |

- **Two lost nodes: p99 time to mailbox was 30.6 s**, down from 38 s. The 748 late deliveries (1.1%) were accepted within
  5 s of the loss, for partitions that lost their majority. No other rule failed. Bodies were again stored uncompressed:
  the five unlisted missing deliveries were in ranges and on no surviving disk. 21 listed deliveries of small messages
  still had bytes on a survivor. That fits discarded hedge copies, which do not count, but their state was not inspected.
- **Goodput during the repair was 6.3% below that before the fault**, and 8.8% below that after the repair, JIT warm-up
  included. The repair copied 697 MB in at most 109 s.
- **The overload case accepted little.** `bench load` had a goodput of 141 messages/s with 63% spam, and the recorder
  42 messages/s. On 1e91091 it was 160 with 79% spam, and in the fourth round's first run about 480 with 33%. So the change
  to sender classes recovered only part of the mix, and none of the rate. Machines differed and no peak was measured, so
  neither the cause nor the share of peak is known. `bench load` found all its 48,447 deliveries, and the backlogs were
  empty 27 s after the load.
- The intervals of the two single power losses began about 0.1 s after the faults. The same history also passes with the
  corrected intervals, which the table uses.

## Single-writer mailboxes

Folder changes, commands on many messages, quotas, IDLE, import and export had no rule. In the shared mailboxes, a rule
for them would have to search over the orders of concurrent commands. A mailbox with one writer has a predictable state,
so a model can be compared with a full snapshot after each command. A command without an OK can apply at any later time.
Instead of tracking a set of possible states, the writer moves on to a new mailbox, and the final snapshot must lie
between the states before and after that command. An export's files are on a node, so it is checked by importing it.

Local histories used five nodes in network namespaces, with random kills, pauses, partitions, wiped and old disks and
index rebuilds. From df3615f on, they shared two cores of a busy machine.

| Commit | Where | Faults | Commands | Result |
|---|---|---|---|---|
| 1c59045 | Local | 7 | 91 | Void: the sample Maildir had the wrong letter for `\Deleted` |
| 1c59045 | Local | 10 | 295 | Passed |
| df3615f | Local | 37 | 615 | **`wrong_quota`** twice, and one error of the checker after a DELETE without an OK |
| 7d152ce | Five 1-core machines, with power losses | 7 | 523 | Passed |
| 996f507 | Local, two nodes lost | 1 | 0 | **`slow_delivery`**, 42 s: the second declaration came 32 s after the loss |
| 996f507 | Local, load average 42 | 25 | 72 | **`slow_delivery`**, 87 s, and four findings in one snapshot |
| bf42156 | Local, load average 39 | 36 | 183 | **`slow_delivery`**, 57 s: all nodes were killed seven times, and were down for over 30 s |
| bf42156 | Local, a node killed during its imports | 3 | 0 | Passed |
| 0b13b39 | Local, without a kill of all nodes | 29 | 931 | Passed |

- **RCPT accepted a recipient over its quota**, on a node that had resumed from a 12 s pause 3 s earlier. It had read its
  own lagging replica. That read is now linearizable.
- **A takeover that is itself interrupted is slow.** The next one runs one record at a time, to isolate a message that
  crashes nodes. On the starved machine, 179 records of an import took 50 s, against about 1 s for 216 after a single
  kill. They were still arriving during the final snapshot, so its message list, search result and quota disagreed.
  The design stays, and `docs/guarantees.md` states it.
- Reading the exporter to write the model showed three bugs, which were fixed before a run met them. It never called
  fsync, a crash during its first step prevented a resume, and a second run kept the files of expunged messages.

## Sixth round: 26f94ac

The fifth round's workloads and fault intervals ran again, with the single-writer history added. Restart delays were
chosen anew. Each history ran once. The seven hold 1,245,426 accepted messages and violate no safety rule.
**Three fail a time limit**, on the figures in bold.

| Seven 2-core nodes, 2% to 10% steal time | Accepted/s | No reply | Acknowledgment p99.9, other nodes (ms) | Faulted nodes' mail in the mailbox, max (s) |
|---|---|---|---|---|
| No fault, at the start of each history | 1,201; 1,587; 1,495 | | 1,614; 127; 259 | |
| Pause, 15 s | 1,298 | 0 | 231 | 1.73 |
| One node isolated, 15 s | 1,394 | 0 | 166 | 1.51 |
| One node cannot send, 15 s | 1,396 | 0 | 126 | 1.39 |
| SIGKILL | 1,385 | 6 (0) | 108 | 1.28 |
| Power loss of one node | 1,373 | 7 (3) | 142 | 1.66 |
| The same, restarted on an old copy | 1,366 | 4 (4) | 128 | 1.41 |
| Machine destroyed | 1,338 | 3 (2) | **254** | 1.41 |
| Its repair, 20 to 85 s after the empty node's start | 1,450 | 0 | 463 (all nodes) | |
| Three nodes against four, 15 s | 812 | 0 | 107 | 17.2 |
| One full disk, 25 s | 1,582 | 0 | 164 | 1.37 |
| All disks full, 15 s | 184 | 0 | | 1.70 |
| Power loss of all | 204 | 39 (31) | | 24.6 |

| 1-core nodes | Faulted nodes' mail in the mailbox, max (s) | To mailbox p99, whole history (s) |
|---|---|---|
| Growth from 4 to 7 nodes: power loss of a founder; of a new node | 5.0; 3.1 | 2.9 |
| Then power loss of all, and one is declared lost | 85 | |
| Seven nodes with `bench load --rate 15000`: pause; isolation; full disk; power loss of all | 16; 4.0; 13; 64 | **60** |
| Two of seven nodes lost | 122 | **63** |
| Five nodes with single writers (344 commands): three power losses; pause; isolation; power loss of all | 1.6 to 2.1; 5.2; 5.8; 28 | 4.3 |

- **Overload was worse than in the fifth round.** `bench load` had a goodput of 98 messages/s (before, 141) with 72% spam,
  and the recorder 19 (42). The benchmark found all its 33,539 deliveries but failed too, with a p99 of 44 s. After the
  power loss of all, the nodes took 10 to 22 s to start and delivered almost nothing until the surge ended. Before it, no
  read missed a message later than 5 s after its 250; the larger figures there include poller timeouts. The one sampled
  admission window was at its minimum of 8 after 25, 50 and 75 s, so the changes to the controller did not cure this case.
  No peak was measured, and the offered load is probably far above ten times capacity.
- **`node declare-lost` took 19 and 28 s to return** on a saturated 1-core node, where it also had to start a JVM. With two
  lost nodes, two such commands ran at once and took effect 45 s after the loss. Replays ended 10 to 18 s later, and 6 to
  14 s after the command returned in the case with one lost node. Of 1,121 late deliveries, 58 were first identified by
  the final read, which gives the 122 s. The report had 610 entries and 163 ranges, which held the 3 unlisted deliveries.
- **One node stalled without an injected fault**, 50 s into the first history. One reply took 4.6 s, a partner took over
  32 of its records, and it accepted nothing for at least 16 s. It logged nothing, and the cause is unknown.
- Acknowledgment p99.9 was already 259 ms before the machine was destroyed. The recorder's machine was still checking the
  previous history, at low priority, when that one began.
- Goodput during the repair was 3.0% below that before the fault, but 9.4% below that after the repair, JIT warm-up
  included. The repair copied 462 MB in at most 82 s.
- In the single-writer history, a paused or isolated node's mail took over 5 s, against at most 1.8 s on 7d152ce with the
  same schedule on other machines. The 3 s limit is not applied to 1-core histories. Code and machines were not separated.

## Seventh round: 7209145

Three clusters of six 2-core nodes, with mutual TLS and a user file, each had a 4-core recorder with
`--rate 1000 --processes 4`. That is about half the load of the earlier rounds, so latencies are not comparable. A supervisor
restarted nodes as the systemd unit does. Each schedule ran once on an earlier commit, and once on 7209145.

| Schedule, with times in seconds | Earlier commit | Accepted there | Accepted on 7209145 |
|---|---|---|---|
| With relays: pause (90), isolation (118), one-way partition (145), SIGKILL (170) and power loss (220), 15 s each; power loss of all (260) | 196bde8 | 208,676 | 204,909 |
| A running node's log cut in half (25); after `check-stop` each: a partner wiped (39), `log/` deleted and the Raft log cut (92), a node wiped (140), bits flipped in small files, logs, index and store (260); EIO in a log (235) | 86a17b3 | 235,031 | 235,653 |
| Release 0.1.0 killed and upgraded (30), three nodes killed again (34 to 38); clones (72); `mailbox delete` (78); two backups (85); two founders wiped, then `cluster create` (122); mailbox restore, drain and removal (188) | 86a17b3 | 207,643 | 204,787 |
| `--rate 10000`; every 8 s, one or two nodes killed or paused for 1 to 6 s | 5efbac4 | 367,238 | 303,772 |
| Two members of two copysets wiped (60) and declared lost (65) | 5efbac4 | 70,539 | **75,200** |
| EIO in `state/` (20 to 140); one full disk (30); all disks full (175); all killed and restarted on copies (225) | 5efbac4 | **186,130** | **191,054** |

The three histories in bold failed:

- **An import that a replay interrupts does not keep its UIDs.** It began 0.3 s before all nodes were killed. Its last four
  messages followed the replay's UID gap, so the folder took a new UIDVALIDITY. Nothing was lost. This is not fixed.
- On 5efbac4 the same schedule failed because the model did not know the documented gap of 1,048,576 UIDs. With
  `--replay-time` it requires exactly that gap, and the recorded history passes.
- With two lost nodes, `missing_reply` named eight transactions of the killed nodes. By the recorder's clock they ended 3 to
  7 ms before the scheduled kill. The recorded history passes with an interval that starts 10 ms earlier.

| One node, on 196bde8; on 7209145 | Acknowledgment p99.9, other nodes (ms) | Its mail in the mailbox, max (s) |
|---|---|---|
| No fault | 158; 226 | |
| Pause | 121; 138 | 1.41; 1.59 |
| Isolation | 129; 153 | 1.23; 1.51 |
| It cannot send | 115; 167 | 1.33; 1.32 |
| SIGKILL | 157; 126 | 1.14; 1.21 |
| Power loss | 96; 119 | 1.40; 1.32 |

Only those faults had `is_failover`. Other results on 7209145:

- Acknowledgment p99.9 was 274 ms around the first disk replacement, 262 ms during the clones and the first backup, and
  375 ms with two wiped founders.
- `check-stop` refused 8 s after the truncation, and allowed the stop 6 s later.
- Both clones exited with 69 and accepted nothing.
- With `erasure_period=2m`, a marker in the deleted mail was on all six disks before the command. Two minutes after it, it was
  on none of the five that were searched then. The drained node was searched at the end, and had none.
- The restored mailbox had all 4,786 messages that the source held throughout the backup, intact and once.
- A second client sent 1,704 messages with regular and malformed base64 during four histories. Their bodies and 11,032 header and
  range reads matched the sent bytes.
- EIO came from a preloaded library. A first window of 35 s had no effect on the state store; in the long window the first write
  failed after about 30 s. The node then exited with 75 nine times, and started 7 s after the errors ended.
- Mail waited up to 18 s after the power loss of all, 19 s during the upgrade, and 33 s after the restart on copies.
- Nodes were paused just before each power loss, so that all stopped at once. Most senders then waited for their 60 s timeout,
  and the recovery from the power loss of all ran under little load.
- The upgrade logs the index of release 0.1.0 as corrupt before it rebuilds it.

This round had no tenfold overload, growth, clock jump, LDAP or restore of a whole cluster.

### Review of changed fault tests

| Change | Verdict |
|---|---|
| I7 and I9 skip a predecessor for which the keyed stage threw | Weaker only in seeds with such items, as documented. I10 still requires their retry |
| Halts after store errors, in scenarios and `RaftCluster` | Weaker by design. A machine that once had a disk fault may restart at any later time, and `RaftCluster` accepts such a restart on any machine |
| A state store of another disk counts as latent damage; `declare-lost` is repeated | Both exempt a real limit, which the guarantees now state |
| No disk replacement beside a retired partner; a slowdown ends within a task; a clone keeps its address before the original joins; faults start after creation | As strict. `IdentityTest` interrupts a creation |
| `SimulatedNetwork` refuses clones | As strict, but the simulation then tests a model of the handshake |
| UIDVALIDITY must rise after a restore or a reused name | Stricter |
| `OverloadTest` and `RelayTest` with short rounds; a limit of 800 instead of 500 ms; a wait of 30 s in `ReplayTest` | Were weaker. The limit and timing are restored. Added cases with the default round allow 2 or 3 s; it took 1.1 to 1.9 s where the earlier limits were 0.3 to 1 s |
| `ReplayTest` accepts the open range of `list-lost` | As strict: no delivered message may be in it |
| `DeferredRunnerTest` allows 10% of the outputs under overload instead of none | Weaker by design; 1,408 of 22,500 are processed |
| `ClosedLoopTest` replaces `OverloadModelTest` | It runs the real cluster code with larger surges, but measures 10 to 30 s instead of up to 100, halves the ordinary load in the flood, and lacks the storm with varying CPU speed |
| The benchmark's read-back check | As strict. Its latency probe polls every 100 ms or more instead of 2, which can only overstate latency |

## Eighth round: 451cf3b and 9f67f30

Splits and the envelope in the mailbox record were new. The recorder touched only the newest messages, so it could not have
seen a split lose a change to an entry that it had copied already. It now also changes old messages and searches whole
folders, and each FETCH compares `ENVELOPE` and `RFC822.SIZE` with the body.

Each history ran once on one 8-core machine, without TLS between nodes. A node had the threads of 2, 4 or 8 cores, its own
ext4 image and, except in the overload, its own network namespace. A power loss is SIGKILL and `EXT4_IOC_SHUTDOWN` without a journal
flush. A preloaded library shifted each process's wall clock. A split of this size takes seconds, so faults were triggered by
`membership_pending_partitions` and `keyed_splitting_replicas`, not by time. The first six rows shared their machine with the
simulation at idle priority. The last two ran on 9f67f30.

| Schedule | Accepted | Result |
|---|---|---|
| 3 to 7 nodes. In the split: a node cannot receive, two pause, an index is deleted, power loss of two and of one | 50,584 | **`missing_reply`**, 8 |
| Seven nodes of release 0.1.0 with 12 partitions lose power and are upgraded. In the split: deleted indexes, power losses, cut links, loss of only the full-sized packets, `fsfreeze` | 42,176 | **`missing_reply`**, 17 |
| Backup in two shards under faults. Restore into 3, then 7 nodes, with a power loss of all and of one. The read-back of the new cluster is part of the old one's history | 16,272 | Passed |
| 3 to 7 nodes. Power loss of all after the first activation; a founder is declared lost | 39,092 | Passed |
| All nodes restart on copies 5 s after 12 imports begin | 7,328 | Passed |
| 3 to 7 nodes. Power loss of all after the first activation, then four single faults | 45,420 | Passed |
| Twelve clock changes of up to 400 days either way, two wipes, two power losses, one-way partitions | 54,989 | Passed |
| Four nodes on four cores with `bench load --rate 25000`: pause, `fsfreeze`, power loss, SIGKILL | 15,505 | Passed |
| Pause, isolation, one-way partition and power loss, with `is_failover` | 81,894 | Passed |
| 3 to 13 nodes and 12 to 48 partitions, with nine faults, one of them a power loss during a start | 64,252 | Passed |
| Power losses of one and two nodes, two truncated log segments, cut links, `fsfreeze` | 101,139 | Passed |
| 3 to 7 nodes on five cores, with `mailbox reindex`, two deleted indexes and a power loss during a start | 21,624 | Passed |

- **Healthy nodes closed 25 transactions without a reply.** None was delivered, and I3 allows it. Neither the rule nor the code
  was changed. Eight were on a node whose stream a partner took over as it resumed: it had been unable to receive, and then paused.
  The other 17 fell into an outage of two members just after the split's plan; those inspected ended after 7 to 9 s. That fits a
  session that waits at a change of stream for its predecessor's delivery, and gives up after 100 polls. Such a record is on no
  disk, so it could get 451 instead.
- **Four of the simulation's seeds 0 to 2,499 failed on 451cf3b**: a record without an intact copy kept its segment from being
  erased. 9f67f30 fixes that. Seeds 0 to 2,999 pass on it.
- After the first, the clock and the last history, the shared mailboxes were expunged, with uncompressed bodies and
  `erasure_period=2m`. No file held a message key 120 s later.
- In the overload, `bench load` accepted 783 messages/s, and found all 30,655 sampled deliveries. It still exited with 1, because
  12% of the attempts in the phase with faults had no reply; it did not know which nodes were stopped. Before the faults that share
  was 0. No peak was measured.
- A restarted node under load was ready 15 to 34 s after its fault began. With two members down, their mail waited for as long,
  and with the declared loss up to 68 s.
- The 57 mail conformance cases passed.
- With the later change that lets a state copy wait during a stall, seeds 3,000 to 3,199 and a history with a wiped node (9,045
  accepted) passed. That node logged no state copy, so the history did not run the changed code.

Four smaller trials ran on 108e074, on a machine with a load average of up to 40:

- **Two messages that were expunged during a split stayed in an index**, still after 180 s. The parent's cleanup had
  deleted their retractions. fa08bdc fixes that. Expunged bodies also stayed in a log for more than 120 s there, but less than 180 s.
- `wrong_flag` was the recorder's error: it had copied seven flagged messages. It now copies only unflagged ones.
- The upgrade failed `missing_reply` 11 times, at a change of stream with two nodes down. The restore passed.
- The model required the UID gap in every folder of an import that began before a replay. A folder that the import first
  fills after the replay has none, and a client cannot tell which case applies. For such an import the model now accepts a gap
  of 0 or 1,048,576, and the recorded history passes. UIDs and UIDVALIDITY were kept, unlike in the seventh round.

This round had no full disk, write error, clone, second loss in a copyset, user file, LDAP or network between machines.

### Review of changed tests

| Change | Verdict |
|---|---|
| `ReplayTest` waits 4 s before the restart | Weaker: it dropped the case in which a relay delivers a request whose copies are lost. That outcome is allowed, and the test now runs both timings |
| `DeferredRunnerTest` allows 75 s instead of 30 s for the drain | Weaker by design: the cap grew, and the limit is now the cap's definition. Stricter in allowing no output early in an overload |
| `DeferralControllerTest` is rewritten | As strict for the new controller. The pressure above 1 moved to `DeferredRunnerTest`. A cheaper output now raises the cap, by design |
| `RefusalBudgetTest` is deleted with its class | `AcceptBackoffTest` covers the replacement, but not the old bound of 30% to 50% of the time |
| `PeerHealthTest` expects `BUSY` after 16 ticks instead of 6 | Slower by design, because the signal is now utilization. The hold times are still checked to the tick |
| `MovePlannerTest` loses the lower bound on moves | As strict: it keeps the upper bound, and checks the slots and partitions that result |
| `BackupTest` expects the same UIDVALIDITY after a restore | Follows the new design, and still requires a greater UIDNEXT |
| `RaftFaultTest`, `DeliveriesTest`, `ClosedLoopTest`, the scenarios | Stricter: more cores, versions, delays and invariants |

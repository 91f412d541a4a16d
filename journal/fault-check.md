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

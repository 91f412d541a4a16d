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

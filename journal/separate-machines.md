# Slow nodes and cluster size on separate machines

One-core virtual machines, with an 8-core load generator. Their network runs through tunnels on the same core: at saturation the node process got about half of it,
and the tunnels and steal time most of the rest. Absolute rates are therefore far below those on one host, and machines differ. Each figure is from **one run**.

## One slow node of 25

`bench load`, `inbound` mix, 3,000 messages/s offered against a fault-free goodput of about 2,200. Each fault lasted 25 s, onset included.
Shares are relative to the mean of the fault-free phases before and after. Own share is 96%. The two configurations ran on different machines at the same time, at commit 462aaa7.

| Fault | Mechanisms | Goodput/s | Share | Acknowledgment p99 | Delivery p99 |
|---|---|---|---|---|---|
| None | All | 2,144 to 2,191 | | 191 to 197 ms | 0.79 to 0.95 s |
| Disk at 20 operations/s | All | 2,116 | 97.2% | 195 ms | 0.95 s |
| 100 ms of delay | All | 2,085 | 96.2% | 253 ms | 1.45 s |
| None | No transfer, no pair selection | 2,161 to 2,297 | | 203 to 255 ms | 0.86 to 1.03 s |
| Disk at 20 operations/s | No transfer, no pair selection | 1,864 | 84.0% | 1,794 ms | 0.78 s |
| 100 ms of delay | No transfer, no pair selection | 2,159 | 94.4% | 279 ms | 2.04 s |

Goodput meets own share. Delivery p99 misses 1 s with the delayed node. The probe's TLS handshake and login count toward it, and one probe in 25 starts on the delayed node; their part was not separated.
The two mechanisms were disabled together, so this does not say what each gains. A tenth of the mailboxes was read back, with no violation.
The second run was flagged invalid for generator lag in its first phase, which the table does not use.

## 10 against 30 nodes

`bench peak`, `corpus` mix, 150 s of warm-up, commit cb1a196. One mailbox in 200 was read back, with no violation.

| Nodes | Peak/s | Per node | CPU per message |
|---|---|---|---|
| 10 | 2,116 | 212 | 2,167 µs |
| 10, other machines | 1,840 | 184 | 2,604 µs |
| 30 | 4,513 | 150 | 2,773 µs |

A node of the larger cluster delivers 71% to 82% of what one of the smaller does; the target is 90% at 300 nodes.
The cause was not isolated. At 150 messages/s per node, deliveries to 120 partitions no longer share requests, and every packet is expensive in a tunnel.

## Wrong turns

- The first attempt offered 14,000 messages/s to cold nodes. Goodput was 600 to 800/s, with admission windows at their minimum, and failing IMAP probes added load.
- These nodes warm up very slowly. After three minutes of load, the JIT compiler still took 32% of one process's CPU, and goodput rose from 1,400 to 2,500/s over eight minutes. The figures for cluster size probably still include compilation.

# Measurements up to b4d3e84c

The runs behind the manual of that release. Their generator woke the nodes and its readers used no TLS, so later figures are not comparable.

The figures are for commit `451cf3b`, with default settings. [Benchmarks](../docs/benchmarks.md) defines the scenarios, figures and verdicts.
No run found a lost, duplicated, reordered or altered message in its sample of the mailboxes: one in 97, or in 1,999 on 300 machines.

Unless a section says otherwise, each node had half a core of its own two-core virtual machine, beside its generator, and a
[full page cache](cpu-per-message.md#the-page-cache-of-a-virtual-machine):

    bin/stageflow bench SCENARIO --hosts ... --pin --cgroup DIR --node-cores 0.5 --heap-mib 1024 --warm-up 4m

Each run had other machines, on shared hosts with a tunnelled network. Their speed drifts, so the two peaks of some five-node runs differ by
more than 10%, which makes those runs invalid.

## Bad day

Ten times peak for 10 minutes. Twelve of 300 nodes, or two of 16, run at 10% speed. The large run followed its `carabao-day`, after a
warm-up of 130 s. Goodput can exceed the peak because [indexing is postponed](../docs/search.md#under-overload).

| | 300 nodes | 16 nodes, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Verdict | Passed | Passed | Passed | Passed |
| **Legitimate messages/s per core** | 417 | 462 | 501 | 481 |
| Peak before, messages/s | 65,218 | 4,748 | 4,726 | 4,334 |
| Peak after | 70,583 | 4,425 | 4,851 | 4,467 |
| Goodput, messages/s | 74,492 | 4,210 | 4,541 | 4,345 |
| Goodput of the lowest minute | 69,886 | 3,910 | 4,222 | 4,123 |
| Worst 60 s, share of peak | 102% | 84% | 87% | 92% |
| Spam in accepted mail | 2% | 1% | 1% | 1% |
| Acknowledgment p99, ms | 578 | 528 | 520 | 545 |
| Delivery p99, s | 3.4 | 8.0 | 6.6 | 6.0 |
| IMAP p99, ms | 1,171 | 1,360 | 1,245 | 1,180 |
| Oldest undelivered message, s | 600 | 41 | 20 | 25 |
| Unanswered attempts on slow nodes | 88% | 83% | 87% | 75% |
| Seconds within 10% of the mean | 81% | 63% | 61% | 59% |
| Index complete after, s | 165 | 145 | 130 | 135 |

**On 300 nodes, mail for a busy copyset with two slow members waited for the whole fault.** These verdicts ignore the oldest message; `bench` fails
a run in which it exceeds 30 s. The present code [limits what such a partition is sent](../docs/slow-nodes.md#credits), which was checked in
simulation and on 16 nodes, but not on 300.

## Overload

Ten times peak for 10 minutes on five nodes.

### `surge`

| | `inbound` 1 | `inbound` 2 | `inbound` 3 | `corpus` 1 | `corpus` 2 | `corpus` 3 |
|---|---|---|---|---|---|---|
| Verdict | Passed | Invalid | Passed | Passed | Invalid | Passed |
| Peak before, messages/s | 1,667 | 1,445 | 1,489 | 2,679 | 2,664 | 2,784 |
| Peak after | 1,580 | 1,892 | 1,477 | 2,605 | 2,384 | 2,970 |
| Goodput, messages/s | 1,666 | 1,828 | 1,620 | 3,545 | 3,729 | 3,712 |
| Goodput of the lowest minute | 1,511 | 1,634 | 1,472 | 2,936 | 3,076 | 3,346 |
| Worst 60 s, share of peak | 86% | | 99% | 110% | | 112% |
| Spam in accepted mail | 0% | 1% | 1% | 0% | 0% | 0% |
| Acknowledgment p99, ms | 504 | 524 | 573 | 381 | 365 | 383 |
| Delivery p99, s | 2.5 | 2.4 | 2.9 | 2.7 | 2.6 | 2.6 |
| IMAP p99, ms | 659 | 664 | 758 | 782 | 721 | 741 |
| Seconds within 10% of the mean | 40% | 48% | 49% | 45% | 41% | 44% |
| Index complete after, s | 120 | 105 | 130 | 185 | 155 | 145 |

### `storm`

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Verdict | Passed | Passed | Invalid |
| Peak before, messages/s | 1,838 | 1,784 | 1,274 |
| Peak after | 1,898 | 1,712 | 1,434 |
| Goodput, messages/s | 2,320 | 2,356 | 1,917 |
| Goodput of the lowest minute | 1,726 | 1,947 | 1,560 |
| Worst 60 s, share of peak | 90% | 100% | |
| Good history: accepted at once | 99.02% | 95.21% | 99.73% |
| Legitimate: accepted by the second attempt | 99.63% | 98.98% | 99.75% |
| Acknowledgment p99, ms | 373 | 383 | 385 |
| Delivery p99, s | 2.2 | 2.7 | 2.4 |
| IMAP p99, ms | 561 | 664 | 618 |
| Seconds within 10% of the mean | 33% | 37% | 38% |
| Index complete after, s | 105 | 145 | 105 |

Run 2 misses the target of 99% in both rows on legitimate mail. Its slowest machine could accept barely more than its share of that mail.

## `carabao-day`

The figures are for the storm of 500 messages/s per node, before one node is killed. Forty one-core nodes ran it cold and then warm, three
times; their cells are the worst of the three. The 300 half-core nodes ran it once, while a further member without senders lost power.

| | 40 nodes, cold | 40 nodes, warm | 300 nodes, warm |
|---|---|---|---|
| Verdict | Passed | Passed | Passed |
| Goodput, messages/s | 18,193 | 18,827 | 121,032 |
| Good history: accepted at once | 99.8% | 96.1% | 97.8% |
| Legitimate: accepted by the second attempt | 98.8% | 96.5% | 97.4% |
| Acknowledgment p99, ms | 205 | 86 | 335 |
| Delivery p99, s | 3.9 | 1.6 | 2.9 |
| IMAP p99, ms | 401 | 111 | 675 |
| Oldest undelivered message, s | 12 | 2 | 10 |
| Unanswered attempts on slow nodes | 0% | 0% | 4% |

## `stragglers`

One of five nodes has each fault in turn, so own share is 80-82%. Cells are goodput in messages/s.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Verdict | Failed | Invalid | Invalid |
| Peak before | 1,866 | 1,429 | 1,301 |
| Peak after | 1,871 | 1,627 | 1,591 |
| A disk at 20 operations/s | 1,989 | 1,681 | 1,477 |
| 100 ms of delay | 1,869 | 1,570 | 1,437 |
| 10% of its CPU | 1,397 | 1,280 | 1,174 |
| Short pauses | 1,521 | 1,187 | 1,197 |
| One long pause | 1,497 | 1,279 | 1,161 |

**Run 1 fails with the slow CPU, at 75% of peak.** The other nodes refuse spam first, so their accepted messages were 26% larger than the offered ones.

## Peak

`bench peak --nodes 5 --pin --warm-up 90s` with the `inbound` mix and readers, three runs of one-core nodes on one 32-core AMD EPYC machine.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Messages/s per core | 1,114 | 1,052 | 1,173 |
| CPU per message, µs | 891 | 943 | 876 |
| JIT compiler's share of the CPU | 4% | 4% | 4% |
| Bytes written to disk per message byte | 3.40 | 3.42 | 3.35 |
| Bytes between nodes per message byte | 1.04 | 1.05 | 1.04 |
| CPU in use at a tenth of peak | 18% | 22% | 23% |
| CPU in use at half of peak | 56% | 56% | 70% |
| Half of peak: acknowledgment p99, ms | 55 | 56 | 61 |
| Half of peak: slowest of about 74 deliveries, ms | 618 | 627 | 631 |
| Half of peak: IMAP p99, ms | 15 | 14 | 23 |

With `--check-one-in 10`, in alternating runs, commit 6fe9189a reached 941, 1,016 and 1,064 messages/s per core, and release 09183ccf 976, 996 and 1,093.

The [roofline](cpu-per-message.md) is 567 µs, without readers. The peak per core is lower in [larger clusters and on larger nodes](../docs/scale.md#limits).

## Postfix + Dovecot

With one client and the `corpus` mix, Postfix + Dovecot use 13 times Stageflow's CPU per message on 33 connections, and 23 times on 600.
They keep one copy, and neither score nor index it. These are medians of three runs on a build shortly before that commit. The ratio varies
by a quarter between hosts, so the target of 20 is not reliably met. The journal has the [method](cpu-per-message.md#one-client-for-postfix-and-stageflow).

## Histories

Twelve histories hold 540,275 accepted messages. No mail was lost, duplicated, reordered or corrupted, and no search or flag was
wrong. Each ran once, with its nodes and clients on one 8-core virtual machine. Every node had the threads of two to eight cores.
[The journal](fault-check.md) has the schedules.

| History | Accepted | To mailbox, p99 (s) | Result |
|---|---|---|---|
| Growth from 3 to 7 nodes, with pauses and power losses during the split | 50,584 | 6.6 | **Failed** `missing_reply` |
| The same growth, with a power loss of all nodes | 45,420 | 23.1 | Passed |
| The same, after which one node is declared lost | 39,092 | 27.5 | Passed |
| The same growth, with `mailbox reindex` and deleted indexes | 21,624 | 3.1 | Passed |
| Growth from 3 to 13 nodes, with nine faults during two splits | 64,252 | 4.8 | Passed |
| Upgrade from release 0.1.0 after a power loss, with eight faults during the split that follows | 42,176 | 23.1 | **Failed** `missing_reply` |
| Sharded backup, and an interrupted restore into a cluster that grows | 16,272 | 3.1 | Passed |
| Restart on copied data directories during imports | 7,328 | 21.8 | Passed |
| Clock jumps of up to 400 days, with wiped disks and power losses | 54,989 | 3.1 | Passed |
| Power loss of two nodes, truncated logs, a frozen file system | 101,139 | 17.3 | Passed |
| Four faults while 25,000 further messages/s are offered, of which about 780 are accepted | 15,505 | 5.7 | Passed |
| The faults of the next table | 81,894 | 1.5 | Passed |

In the failed histories, healthy nodes closed 8 and 17 transactions without a reply during faults of two other nodes.
After three histories, the shared mailboxes were expunged; no file held their messages' keys at the end of an `erasure_period` of
two minutes. These histories do not measure goodput as a share of peak.

| Fault of one of five nodes, at about 400 messages/s | Its mail in the mailbox, max (s) | Acknowledgment p99.9 on the others (ms) |
|---|---|---|
| None | | 174 |
| Pause | 1.6 | 91 |
| Isolation | 1.7 | 77 |
| It can send but not receive | 1.4 | 92 |
| Power loss | 1.1 | 73 |

The other histories started cold or shared their cores with more processes, and single faults there exceeded both limits.
Full disks, write errors, clones and
two lost members were checked only on an [earlier build](fault-check.md#seventh-round-7209145). There, a disk replacement in a
cluster's first two minutes missed the acknowledgment limit, with **274 ms**.

# Check of mail in and out at the end of the round

An independent check of 70801f2e, after the changes to index ranges and summaries, passes between cycles, the claim of `\Recent`, the flush schedule and the handshake.
**In 12 histories with 504,863 accepted messages, nothing was lost, duplicated, reordered or altered, and no read, search or resynchronization was wrong.**

## The promises

| Promise | Source | What the record must show |
|---|---|---|
| No accepted message is lost while at most one disk per copyset is | Brief; I2, I4 | Each 250 has a readable message for each accepted recipient, unless a client expunged it |
| Exactly once; at most once without a reply | Brief; I6 | No message has two UIDs in a mailbox, apart from recorded copies |
| Acceptance order per connection | Brief; I7, I9, I10 | UIDs ascend with the connection's transactions |
| The stored message is the received bytes | guarantees.md | The digest after the prepended fields, `ENVELOPE` and `RFC822.SIZE` match |
| Refused mail is absent, and refusals are temporary | Brief; I3 | No refused message in any folder; no 5xx; only a faulted node leaves a body without a reply |
| Reads are linearizable, and confirmed changes stay | I8 | A read has every UID, flag and expunge that any client knew before it began |
| A failed change never applies later | imap.md | After a failure each message has its old or its new state, and keeps it. An `APPEND` that got `NO` is absent |
| UIDs and UIDVALIDITY stay | I8, I15 | A UID names one message; `APPENDUID` and `COPYUID` are right; no UIDVALIDITY changes |
| MODSEQ never falls, and QRESYNC reports every change | imap.md | A client's cache equals a later listing, or the only writer's model |
| A session's view follows IMAP | imap.md; RFC 3501 | Sequence numbers keep their UIDs, `NOOP` reports all earlier changes, and `FETCH` and `STORE` report no expunge. At most one session has a message as `\Recent` |
| Search is complete at any progress of the index | I12 | The hits are exactly the matching messages that existed before the command |
| A node with an old or empty disk catches up first | I11 | The rules above, with clients on that node from its start |
| Replicas are equal, also across builds | I14 | `raft_state_mismatches` is 0 at the end |
| A rolling upgrade from b4d3e84c works | CHANGELOG.md | The rules above, and the format reaches 18 |
| p99 to the mailbox is under 30 s | Brief | Over the whole history, including time without a majority |
| The cluster recovers | partitions.md; search.md | All replicas vote again, every node accepts mail after the last fault, none exits, and the index backlog reaches 0 |

## Clients and checkers

Every history ran `tools/history-check` with its QRESYNC clients. It addresses bodies only by UID and ignores `\Recent`, so it misses the `FETCH` that overlaps
its synchronization. Three further kinds of client, which are not in the repository, ran beside it:

- Four sessions on one folder that receives mail. They fetch and store by sequence number, and expunge.
- Senders to one mailbox, and sessions that search it by body, subject and sender.
- Single writers that store flags on up to 3,000 messages at once, and resynchronize through another node.

Each of 21 corruptions of a passing record raised the expected rule: 11 in `tools/history-check` and 10 in the added checker.
They included a removed message, a swapped order, a missing search hit, a dropped flag report and a second `\Recent`.

## Histories

Two or three clusters at a time shared six to eight CPUs of one virtual machine, under 150 to 200 s of load each. Data was on a memory file system, where fsync is free,
unless a row says otherwise. Except in the kill of all nodes, the JVMs used only the first-tier compiler. "Busy" is the share of samples with a CPU utilization above 0.75.

| Faults | Nodes × cores | Busy | Accepted | Refused | No reply | IMAP operations | Searches | p99 to mailbox |
|---|---|---|---|---|---|---|---|---|
| Two zone outages. In each, a survivor is killed three times, and returns with its current, an old and an empty disk | 6 | 3% | 17,604 | 1,239 | 34 | 67,838 | 3,271 | 8.8 s |
| Eight pauses of leaders that resume behind a cut; a follower is rolled back or wiped in two | 4 × 0.45 | 72% | 20,556 | 1,298 | 1 | 55,417 | 2,694 | 3.7 s |
| Pauses and cuts, each with a partner's old or empty disk | 3 × 0.5 | 66% | 17,253 | 2,327 | 36 | 39,092 | 2,058 | 21.2 s |
| 10,000 more messages/s offered. The node that searches most summaries gets a tenth of its CPU, a pause and a kill | 5 × 0.5 | 79% | 30,654 | 182 | 9 | 50,489 | 3,052 | 3.1 s |
| A searched mailbox grows to 28,490 messages, with discarded indexes and one or two members at a fifth of their CPU | 3 × 0.5 | 64% | 41,096 | 502 | 9 | 60,568 | 4,131 | 2.2 s |
| Random Raft faults, with three bulk writers and four cached mailboxes | 3 × 0.5 | 67% | 16,501 | 368 | 7 | 45,169 | 2,606 | 3.1 s |
| Upgrade node by node, with a downgrade, kills and a wiped disk | 3 | 2% | 18,775 | 56 | 12 | 78,959 | 4,574 | 1.5 s |
| Upgrade zone by zone, with a killed zone, a pause and a cut | 6 × 0.5 | 66% | 40,202 | 255 | 14 | 66,886 | 3,563 | 2.9 s |
| One new node beside two old ones: it starts empty, first after a kill of all, and empty while both are paused | 3 | 2% | 14,046 | 27 | 12 | 60,502 | 3,302 | 12.4 s |
| Three kills of all nodes, on a disk, with 825 to 1,036 MiB of message log each | 3 | 0% | 12,481 | 0 | 21 | 53,382 | 2,683 | 2.1 s |
| Power loss on ext4 images: twice of all nodes, then of one and of its survivors | 3 × 0.5 | 77% | 9,145 | 1,353 | 94 | 23,094 | 1,064 | 22.2 s |
| Relays (`relay_min_node_count=1`), with long rounds in 66% of the samples, under random faults | 12 × 0.3 | 95% | 266,550 | 1,225 | 15 | 92,857 | 4,639 | 2.8 s |

- The histories include 4,699 checked caches, 486 stores of over 256 messages by single writers, and 7,693 messages that exactly one session saw as `\Recent`.
- Of 240 reads that raced a deposed leader after a confirmed `APPEND`, none was stale or failed.
- After a kill of all nodes, all replicas served within 14 to 17 s. The longest recovery from any fault was 31 s, for a zone of half-core nodes in the upgrade.
- The overload came from `bench load`, whose own check of 30,814 deliveries found no violation. Its verdict was still "failed", for IMAP's p99 and for 4.7% of attempts
  without a reply. It did not know of the faults, and so counted the faulted node as healthy. That run measures neither figure, nor goodput.

Admission then changed once more, so the overload and the searched mailbox ran again on cece7314. Both passed, with 26,649 and 34,077 accepted messages and a p99 of 4.5 and 3.8 s.

## Failures in the 21 trial histories

The trials ran on 918ef247, 2b8b209f and 26c23c3f, and accepted 895,390 messages. Three failed. An independent review confirmed the two changes to clients.
In the first three trials an index error also ended some of the added sessions early.

| Failure | Cause |
|---|---|
| `wrong_cache` in an upgrade | The added client resynchronized from MODSEQ 1 without a cache, and mail from b4d3e84c has that value. It now lists everything first |
| A single writer found a message too many, 1.3 s after a kill | It took an `APPEND` without a reply as settled at its next read, but a takeover can still deliver one. The trial did not record that command; later ones did, and saw such an arrival. The client now waits for the message, and allows one copy |
| `slow_delivery`: p99 of 41.5 s with double faults. One recovery took 40 s | The nodes with a quota shared one cgroup's weight, and lost against another cluster's threads in the root cgroup: one reported 0.07 cores of its 0.5. With a cgroup per node and without that cluster, the same seed gave 2.7 s, and 2d5f7d1f beside it 10.4 s with the same recovery times. The third row above is that seed again |

## Not checked

- Goodput, a slow node's share, and the 3 s and 250 ms of a failover: shared CPUs cannot measure them. The [benchmarks](../docs/benchmarks.md) do.
- Two lost members of a copyset, damaged or full disks, splits, drains, backups and clock skew.
- More than 12 nodes, separate machines, network delay, and more than 200 s of load.
- Peers below format 2, which the handshake refuses, and old relays beside new ones.
- Bulk stores under a power loss or the double faults of the third row: the single writer had not finished filling its folder.
- User files and LDAP, because the directory was synthetic; the archive, filters, forwarding and the change feed; imports, except those of two single writers in the zone outages.

## A cache that missed changes (QR1, open)

The 12 histories ran again on 2c6ce872 with another seed. Eleven passed. **The one with random double faults on three nodes failed** with 19 `wrong_cache` violations; it reported no other kind.
It combined network cuts with rolled-back disks. After a resynchronization of 6 s, one cache of a Junk folder had HIGHESTMODSEQ 837 but lacked the changes 832 to 834. Later resynchronizations through all three nodes still lacked two of them.
The cause is not established: it can be the server's responses or the recorder's client. There is no fix and no test yet.

The 73 untimed scripts passed on that commit. With FS1's fix, 13,808 calls of `check-stop` queued no frame off the event loop; without it, 199 calls queued three and silenced a node.

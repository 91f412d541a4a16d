# One table of peer health

## Problem

Twelve estimators measured slowness, each with its own decay and its own preference for the local node. They moved work only
away from a node that had nearly stopped: at the peak of eight machines, under 1% of the scoring moved, while the fastest machines
idled. Each forgot its estimate in order to probe, and the probes alone [overloaded a slow node](cpu-starved-nodes.md).

## Decisions

- **Nodes report their own delays.** [Leaders used to judge their followers](leadership-transfer.md), because a node seemed blind
  to its own network. An echoed timestamp in the heartbeats removes that: if even its shortest round trip is long, the link is its own.
- **Event loop delay stands for spare CPU.** Utilization would need the quota, and misses time that other processes take. At the
  peak, the delay was 1-5 ms on the faster machines and 8-20 ms on those with half a core.
- **A node subtracts its own delay from what it measures of others.** Otherwise every peer looks as slow as the node itself.
- **Leadership moves gradually.** The old verdict took all groups from a half-speed node, and gave them all back a few seconds later.
- **Index ranges skip a member with a much longer delay**, whatever their latency there. Under a quota, a range runs at full speed and
  then stalls the whole process.

The constants were chosen from the delays above and not varied. Scoring, appends, ranges and leadership were changed together;
their separate gains were not measured.

[CPU utilization](load-balancing.md) has since replaced the delay as the measure of spare CPU, and the table owns the `FailureDetector`.
Three mechanisms remain beside it:

- `DegradationTimer` and `FollowerBudget` estimate no peer. They turn the node's own condition into a request for replacement and a byte rate.
- A relay need not be a partner and then sends no heartbeats, so a failed one gets an empty request every 10 s. Letting its latency
  decay instead would test it with real deliveries, at one timeout each.

## Peak

Groups of eight two-core machines whose speeds differ by up to 2x, `inbound` with readers, one pinned core per node. The control is the
commit before the change. Each figure is one run, in messages per second.

| Machines | Control | With the table |
|---|---|---|
| Group A | 3,672 | 4,913; and 3,210 in an earlier run |
| Group C | 4,301 | 4,408 |
| Group B, every second node at half a core | 2,589 | 3,101 |

The 3,210 and the 3,101 are the goodput of the peak phase; those two runs were stopped during their read-back. Group A shows that
the machines drift more between runs than equal nodes gain.

**A wrong guess.** The nodes use only 83-85% of their cores at the peak, with either design, and that was taken for idle time. The
machines' network tunnel runs on the same core. Its idle time was 0-7% per machine in the control, and 0-2% with the table.

With half-speed nodes, the nodes used 5.07 of their 6 cores in the control and 5.29 with the table, refusing 0.07% of the attempts.
The half-speed nodes sent 13-88% of their scoring away, against none, and three of the four led no partition.

With admission by one cutoff, group C with half-speed nodes reached 3,141 and 2,852/s on 5.2 cores, but refused 7% of the attempts,
nearly all spam. That misses the target of 90% before any refusal. In the second run, two such nodes led nothing, sent 90% of their
scoring away and indexed little. What remains, such as SMTP, TLS, compression, IMAP and applying entries, does not move.

## Two slow members of a copyset

`bad-day` for 50 s on 16 machines at 70,000 messages/s, with two nodes at 10% of a core. One run each; the first ran on other machines.

| Changes, cumulative | Oldest undelivered at the onset | Afterwards | IMAP p99 | Slowest IMAP command |
|---|---|---|---|---|
| None | 19.0 s | Up to 11 s | 2.1 s | 15.1 s |
| The table, and one delivery path | 15.4 s | Up to 6 s | 1.3 s | 13.6 s |
| Nice 19 for nonessential threads, and admission by one cutoff | 11.6 s | Up to 3 s | 1.5 s | 9.4 s |
| A slow node ignores gossip | 8.9 s | Up to 3 s | 1.2 s | 8.8 s |
| It abandons its index ranges; other changes of that time | 9.5 s | Not recorded | 1.1 s | 11.5 s |
| IMAP sessions keep their priority; on the machines of the first row | 10.2 s | Not recorded | 1.3 s | 17.2 s |

The generator lagged by 0.8-2.4 s at p99, so these runs are invalid as benchmarks. IMAP p99 misses its 250 ms: a query on a
partition with two slow members needs one of them.

- In the second row, each slow node still accepted 600-800 messages in its first 10 s, which was all of its CPU.
- The event loop had 37-44% of a slow node, and that node's own IMAP sessions 25%. With the nice values it had 66%, and they 6%.
- In the third row, applying its partners' gossip about refused senders took 23-28% of a slow node.

A separate connection for heartbeats and Raft was considered and not built. Frames did not wait behind other frames, but for the
loop's next iteration, which lasted up to 1.5 s.

## Failures on the way

- Counting six heartbeats until a node is slow took too long on a node whose heartbeats are seconds apart. Two now suffice for it.
- A node with a slow disk gave up its slots, then had no partner to compare itself with, and took them back. It keeps their last reports.
- Catching up made a recovered follower congested again, now at its full speed, so its throttle lasted 30 s. It remembers its lowest speed.
- Under uniform overload on three nodes, one node ended up leading every partition. Admission regulates the delay, which then varies
  from 5 to 30 ms without meaning. An overloaded node reports at least 20 ms.
- One pause of 400 ms moved a leader, because the mean delay takes 1.2 s to decay. Ticks in which it falls quickly no longer count.
- **Nice 19 for a slow node's IMAP sessions**, which rows three to five above include, failed `stragglers`: 52 sampled deliveries
  that were read through that node timed out. A cold `carabao-day` failed too, on timeouts there even after its recovery. Sessions now keep
  their priority. Two runs then had no timeout from the CPU fault, against eight in a control. The timeouts after the recovery were not
  traced. Threads that inherited nice 19 were not restored, which is a possible cause and is fixed.
  It also stalled a node that was only saturated. With one of six nodes at 0.25 cores and 400 messages/s offered to each, the IMAP p99 and maximum
  were 4.5 and 30.5 s, and most sessions were runnable without a carrier thread. A later build with the fix had 0.5 and 1.2 s (same machines, one run each).
- With a margin of 10 ms, about half of the reads of freshly written chunks were remote. Reads have 50 ms again; the effect was not measured.

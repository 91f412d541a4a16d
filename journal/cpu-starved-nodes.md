# Two slow members of one partition

## Problem

A partition with two members at 10% speed needs one of them for every commit and every read. In a 10-minute bad day at
`0350370`, delivery p99 was 17-45 s and the oldest undelivered message 40 s. Such a node has 50 ms of CPU per second.

The first guesses were that writers admit mail for such a partition again too early, and that the commit timeout backs
off too far. Neither was changed. A profile of the two slow nodes showed the cause:

| Work | Share of the node |
|---|---|
| JIT compilers | 40-43% |
| Threads that read and write bodies | 11-12% |
| Garbage collection | 5-7% |
| Status requests of the benchmark | 5% |
| The event loop, up to 6 s behind | 29% |
| Within it: **Raft messages, including applying their entries** | **1.5-2.8%** |

Every mechanism that routes by speed forgets its estimate within seconds, in order to probe. The probes of eight partners
are a full load for such a node. The kernel also gives each runnable thread an equal share, whatever its importance.

## Changes

Each row is one run of 16 half-core nodes at about 10 times peak. In the first three, the generator shared the node's
one-core machine. Later rows have two-core machines and include other changes of that time.

| Changes, cumulative | Oldest undelivered at the onset; afterwards | Delivery p99 |
|---|---|---|
| None | 42 s; 21-38 s | Up to 91 s by generator |
| A starved node says so in its heartbeats. It gets no appends, reads, scoring or index ranges, admits nothing, and lowers C2 to nice 10 | 19 s; 3-6 s | 4-11 s by generator, after the onset |
| Refusals, which had grown to 28% of the node, get 5% of its time instead of 50%. No scrubbing | 17 s; 2-6 s | Not measured |
| Rounds on the wall clock without relays (10 minutes) | 17 s; 9 s for another 40 s, then 2-4 s | 2.2 s in all |
| Queries are confirmed apart from appends; batches of 300 ms; no local retries; less for groups with a healthy majority | 23 s; 2-3 s | 1.8 s, from the second minute |

The last row's changes were not measured separately, but each has its own symptom:

- MicroRaft confirms a query with the next append request. A throttled follower got none, and the other one only after its
  batch and fsync. In the second minute, the median query on these partitions fell from 1.0-1.9 s to 0.2 s.
- A batch of 100 ms per round trip of about 400 ms left the follower too little throughput to work off the onset.
- The leader repeated its own operations after 1.5 s. Duplicates fell from 26% of the follower's items in the first 90 s
  to 0.4% in the 90 s after the first minute; the periods differ.

Refusing these partitions' mail would also have lowered the p99, since they hold 5% of the mailboxes. It was not tried:
a sender retries after minutes, and the partitions deliver in seconds.

## The onset

For the first seconds, one iteration of a slow event loop takes 1 to 5 s, and a third of the CPU goes to compiling
branches that never ran before. A trace of three onsets, two of which lasted over 25 s, showed three defects in elections:

- The healthy candidate gave up after 0.4 s and started a new term, which discarded the vote that arrived 2 s later. It
  usually needed two or three terms. A candidate now waits 4 s, unless a rival's request shows that the vote is split.
- A follower that had timed out ignored its leader's request to take over. A heartbeat now precedes that request.
- The slow member with the longest log refused its vote for 8 s before it campaigned. It now campaigns at once.

Ordinary failovers did not get slower. In 150 simulated seeds with 10 ms of delay per node, the 90th percentile of the
time until all groups had a leader went from 1.33 to 1.28 s after a pause, and from 1.54 to 0.90 s after a kill.

With these changes, the oldest message reached 16, 15 and 32 s in three onsets on 25 nodes. In the last, two groups had
no leader for 20 to 30 s. One slow node then stopped for 9.7 s in a full collection. Its heap was not full: the growth of the
code cache had triggered it, which `-XX:SweeperThreshold=100` now prevents.

### Elections without a voting timeout

Eight cold nodes on an overloaded host reproduced the missing leaders. Each row is one traced onset. The host's load varied,
and the first row's nodes had a third of a core without pinning, so compare the terms rather than the times.

| Changes, cumulative | What the trace showed | Most new terms of a group | Oldest undelivered |
|---|---|---|---|
| None | Votes took 5 to 9 s, and arrived after the candidate had given up at 4 s | 4, and no leader | Grew for all 45 s |
| A candidate keeps its term and repeats its request; late pre-votes do not count | A voter took late entries of the old leader between its pre-vote and its vote | 3 | 18 s |
| A pre-vote holds off the old leader for 3 ticks, once per term | A slow leader handed over to the other slow member; healthy leaders stepped down | 4 | 40 s |
| Heartbeats report a late event loop at once | The healthy member won the next term in all four partitions | 1 | 31 s |

What remains is the time for a slow node to work off its sockets: 10 to 14 s until a pre-vote succeeded in the last row.
Without pinning, C2 got twice the CPU of the event loop despite its nice value, because the two ran on different CPUs.

### Reads through a slow node

The first guess for an IMAP timeout of 60 s was the sum of the election and the collection. A probe showed otherwise: throughout
the fault, the greeting took 9-14 s, while a login and a query took 1-3 s. Netty's epoll listener accepts one connection per
iteration, although its limit says 16, and a slow node makes a few iterations per second. With `respectMaybeMoreData(false)`,
greetings took 6-13 s for the first 50 s and 1-2 s afterwards (two runs).

### Old against new

16 half-core nodes at 70,000 messages/s on one 32-core machine, alternating with `1c59045`. Each commit used its own generator.
**The election changes did not shorten the onset**: groups still lacked a leader for 12 to 24 s. Those runs were not traced.

| 70 s, three runs | Goodput/s | Delivery p99, s | Oldest, s |
|---|---|---|---|
| `1c59045` | 6,878; 7,742; 8,179 | 2.05; 2.33; 2.21 | 28; 24; 19 |
| `f437882` | 6,721; 6,689; 7,865 | 2.05; 1.91; 2.33 | 26; 28; 19 |

Two of the old runs were stopped before their read-back ended. The new commit is 2-14% lower in each pair, for an unknown reason.

Before that, runs of 215 s had a second cluster beside them, which measured the peak at about the same age. The two nearly or entirely
filled the disk, and one run per commit timed out without output.

| 215 s | Peak/s | From 70 to 160 s | Last 46 s, indexing | Delivery p99, s | Oldest, s |
|---|---|---|---|---|---|
| `1c59045` | 7,404; 8,054 | 8,520; 8,900 | 5,670; 6,730 (77%; 84%) | 1.97; 1.96 | 28; 17 |
| `bf42156` | 8,284; 8,150 | 7,610; 6,680 | Disk full; 5,830 (72%) | 3.01; 2.24 | 31; 30 |

That found a regression. Two changes preceded `f437882`: a fix of the admission's base latency, and no [spool](delivery-relay.md#the-spool)
without relays. They were not measured apart. Switching pushes off and on every 8 s on 8 nodes gave 1,950 against 1,780/s, within the noise.

### The minute in which indexing resumes

The dip to 79-86% on 25 nodes was first blamed on the deferral. On one healthy node of that run, C2 took 10-24% of the CPU for the first 150 s
of overload and up to 12% until 410 s, while the peak was measured afterwards. That explains a part of it. On 16 nodes, own share
is 89%, and refusing nine attempts in ten costs more.

## Where a delivery's time goes

Milliseconds on one healthy writer of 16, as median and 90th percentile over 30 s:

| Step | At peak | Bad day |
|---|---|---|
| From the append until scored and in order | 37, 110 | 126, 199 |
| Waiting for a round, and for the previous request | 132, 236 | 179, 417 |
| Request to the leader, commit and answer | 133, 258 | 255, 386 |
| One IMAP query | About 40, 130 | 144, 255 |

The benchmark's probe needs two queries per poll, and polls at intervals of a fifth of the message's age. A saturated
node under a CPU quota adds about 35 ms to each hop. An answer that misses the next round costs later deliveries a whole
round. Two remedies were simulated on 20 nodes with busy event loops, one seed each. A second flush for queues that missed their round
lowered the p99 from 645 to 601 ms for 3% more frames. Rounds of 200 instead of 280 ms gave 569 ms for 16% more.
Neither would reach the target, so neither was kept.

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
no leader for 20 to 30 s. It was not traced; a slow member with the longest log, which must first win and then hand
over, would explain it. One slow node then stopped for 9.7 s in a full collection that its code cache had triggered.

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
round. A second flush per round would save about 120 ms for up to twice the requests; it was not built.

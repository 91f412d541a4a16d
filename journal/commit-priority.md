# The busiest partition waited for its commits

## Problem

After [cheaper searches](hot-partition.md), the busiest partition of [300 nodes](where-the-time-goes.md#300-nodes-after-the-busiest-partition-and-the-relays) still took 99 s to index an overload, and was 123 s behind at the peak.
It gets about 850 deliveries/s. The first explanation was that its members should shed SMTP. Profiles suggested that, but they show only the threads that run. The kernel's counters of time spent *waiting* for a CPU showed the cause:

| Thread of the three members, ms per second | Runs | Waits for a CPU |
|---|---|---|
| Event loop, nice -12 | 120-300 | 420-720 |
| Index queries, nice -8 | 20-110 | 180-990 |
| **Index commits, nice 4** | **5-20** | **600-935** |
| Ranges that can wait, nice 10 | 2-10 | 450-965 |

The commit thread was nearly always runnable, and got 1.5% of a CPU. By the other nodes' cost per result, it needs about 2%. Results may overlap a commit by 11 MB, which is four ranges, and then wait for it.
Their requests time out after 5 s or are refused, and the member gets no more until its next poll. So the results had one copy or none, and summaries expired. Searches then read bodies at nice -8, which took more CPU from the commit.
That is a priority inversion. It hit three nodes of 300, because the others need half as much and have fewer urgent threads.

## Changes

| Change | Why | Evidence by itself |
|---|---|---|
| **A commit gets nice -8 once half of the overlap is used** | Priority inheritance. `Thread.setPriority` works in the middle of Lucene's call. A process that may not raise priorities has no threads at -8 either | The last two columns below |
| A range that can wait avoids saturated nodes, and summaries do not wait for a saturated leader. A repeated range on such a member, and summaries after 2 s, run at nice 4 | One range took up to 17 s at nice 10, and set the backlog's age | `BusyPartitionTest` for the first; otherwise not isolated |
| A slow leader waits 20 s before it transfers to a busy member that was slow within a minute | The members made 30-40 transfers each in six minutes, and each can lose 10 s of summaries | `RaftLeadershipTest` |
| Slow members get results if all three are saturated and none is starved | A single copy needs an export, and counts as a backlog when its holder misses two polls: once 111,657 items of up to 409 s | `BusyPartitionTest` |
| No export starts while a member is busy and fully used | Exports took 15-55 ms/s at the commit's priority | Not isolated |
| An overload does not defer a backlog that searches would read within 10 s | Reading costs as much as indexing | `BusyPartitionTest` |

| Rejected | Why |
|---|---|
| Nice -5 | The commit got 4% of a CPU, and results still timed out |
| Choosing the priority when a commit starts | A wrong choice blocks results for 20 s, and a node cannot predict its share |
| Always nice -8 | Commits of all nodes would compete with IMAP, whose p99 has little margin |
| Members refuse SMTP while their backlog is old | Not built. Admission does that once the commit takes its share. Three closed nodes of 300 would also be 1% of refusals at the peak |

## Result

Twelve half-core nodes on six CPUs of a shared Xeon, with data on tmpfs. A private build of `bench load` sent 28% of the recipients and readers to one mailbox: 55 s of warm-up, 55 s at 4,000 messages/s, 80 s at 16,000 and 40 s at 2,000.
**One run each**, in turn. The host's speed varied by more than the builds can explain, so the goodput is no comparison. Earlier pairs were spoiled by up to 87% of steal time.

| | 2d5f7d1f | All changes, commits at nice 4 | All changes |
|---|---|---|---|
| Goodput at 4,000; at 16,000 | 3,358; 7,660 | 3,543; 4,810 | 3,709; 6,340 |
| Oldest unindexed message at 4,000; at 16,000, s | 17; 30 | 20; 61 | 14; 24 |
| The commit thread's wait at 4,000; at 16,000, ms/s | 460; 454 | 271; 624 | 194; 243 |
| The hot partition's largest backlog at 16,000 | 26,541 | 20,941 | 14,979 |
| Its items with under two copies after 4,000; at the end | 32,072; 190,300 | 25,273; 137,455 | 11,747; 118,926 |
| The cluster's backlog is back at its level of about 5,000 after, s | 24 | Not within 40 | 15 |

At 4,000 messages/s the mailbox gets about as much as among 300 nodes, and at 16,000 twice that. On a disturbed host, where members were also slow in turn, 2d5f7d1f was 190 s behind in the last phase, and the first changes with nice -5 were 32 s behind.

## What stands in the way

- **A second inversion leaves many results with one copy.** Store updates run one at a time on the shared worker, which got 3% of a CPU while runnable, and behind scoring. With a thread of their own that is boosted while they queue,
  one store request of the hot partition failed instead of 110, its items with under two copies were 10,536 instead of 39,093, and its index was 18 s behind instead of 35. That is one shorter run each, and the host was faster in the second, which applied 2.8 times as much.
  With that change, `ClosedLoopTest`'s storm at a varying CPU speed accepts 94.5% of the mail, where it requires 99%. The cause is not established; that test has reacted to unrelated changes of timing before.
- With 28% of all readers on that mailbox, IMAP's p99 exceeds 20 s in every build. Its searches exceed their share of the CPU.
- A partition with two starved members has single copies. Its backlog's age then jumps to the overload's length while their holder is unreachable.

# The busiest partition, and lost summaries

On 300 nodes, these changes were not enough: [the members also waited for their commits](commit-priority.md).

## Problem

On [300 nodes](where-the-time-goes.md#300-nodes-after-the-read-path-summaries-and-batching), 90% of the nodes had indexed the overload after 16 s, and the members of the busiest
partition after 120 s. That wait cost a quarter of the number. None of them had been profiled, but every node's thread times and metrics had been sampled each 10 s.

| Per second of 500 ms, in the overload and the recovery | Its three members | Other nodes |
|---|---|---|
| Applied items in the overload | 1,810-1,890 | 1,090 on average |
| `index-query` threads, at the priority of clients | 40-150 ms | 2-10 ms |
| IMAP threads in the recovery | About 60 ms on two of them | |
| Workers, which score and invert | 5-80 ms | 15-80 ms |
| Remote body reads of a node that indexed nothing | | 300-550 for a minute, on several nodes |

**The cause was searching, not indexing.** Readers choose mailboxes by their share of the mail. The busiest mailbox gets about 800 deliveries and 1 to 3 searches per second, and both grow with the cluster. So two costs grow with its square:

1. A `TEXT` search reads one column value per message: 45 ms for 290,000 messages. Both holders evaluated it, and so did the spare, which had results because the members were often busy.
2. Each search read and inverted the mailbox's unindexed mail, thousands of bodies, although their summaries waited on the leader. Concurrent searches repeated each other's work.

The members then counted as busy or slow. Each change of leader left the summaries behind, which tripled the cost of the backlog, which made searches read more.

The time table's 464,792 items were no backlog. Until its first poll, a new leader knew no coverage, and reported every output of its partition. The samples have several such spikes on other nodes, with an age of 0 or 1 s.
`bench` scales its charge by the backlog's growth and fall, so they made that noisy too. Such a partition now counts as 1.

## Options

| Option | Verdict |
|---|---|
| A search makes the leader index at once, and waits | Not built. It wastes no work, but takes five hand-offs on saturated nodes, and makes short ranges for every searched mailbox |
| The leader adds its summaries to each answer | Not built. It has them by body, so it would read all unindexed outputs of the partition for each search |
| **The IMAP node names its unindexed messages, and the leader searches their summaries** | Chosen. One more round trip replaces the reads. The evaluation is the index's own code, over another `MessageSet` |
| Ask one member, and the others if there is a gap | Not built. The newest mail is nearly always a gap, so each search would take two rounds |
| **One holder evaluates, and the others report their coverage** | Chosen. They evaluate only what they alone cover, or everything after five round trips. A hash of the query selects the holder, so their caches do not overlap |
| The same for every mailbox | Built first, and limited to those whose queries take 5 ms. After any stand-in, each member lacks some results, so most searches would take a second round trip to save 0.4 ms. Searches are over 1% of the commands, and so decide IMAP's p99 |
| Trigram signatures instead of the column scan | Not built. By estimate 45 ms would become 14, for 32 bytes of heap per message: 10 MB for this mailbox, and a cache of 3 MB |
| **Beyond 15% of a node's CPU, a mailbox's queries run at low priority** | Chosen. It bounds the first cost at any size. On 300 nodes that mailbox should need about 8% |
| Members refuse SMTP | Not needed: admission had already cut them to a third of the others' rate |

Three smaller changes keep summaries in use. A former leader indexes those that it has, while its successor leaves these outputs alone for 4 s. A stage that runs on another node returns its summary.
A summary outlasts its range by a second, since a search asks the index before it asks for summaries.

## Result

Ten half-core nodes on five CPUs of a shared Xeon, with data on tmpfs. A private build of `bench load` sent a quarter of the recipients to one mailbox, with no attachments and no limit per mailbox, so that its members
applied twice as much as the others. 110 s of warm-up, 130 s at 3,500 legitimate messages/s, and 50 s at 1,100. **One run each**, eight minutes apart. The second has the two kinds of queries and the handover.

| | c5814c27 | 944b615f |
|---|---|---|
| Goodput at 3,500/s | 2,066 | 3,439, which is all that was offered |
| Oldest unindexed message; afterwards | 35 s; 45 s | 7 s; 2 s |
| Deliveries of the hot partition with fewer than two copies | 61,395 | 6,062, all of them unindexed |
| Body reads per node and second | 356-411 | 10-17 |
| IMAP threads per node, ms/s | 90-106 | 15-16 |
| Share of the indexed deliveries that had a summary | 89% | 99% |
| IMAP p99; failed sessions | 12 s; 110 of 6,805 | 255 ms; 0 of 7,118 |
| IMAP p99 afterwards | 30 s | 111 ms |

At 7,000 messages/s, with a fifth for that mailbox and one node at a tenth of its CPU, the oldest unindexed message was 12 s old, and 99.8% had a summary.
With all changes of this page and relays (6af64752), the cluster took 4,956 of 5,000 messages/s. The index was at most 5 s behind, IMAP's p99 was 156 ms, and the hot members inverted under half as much as the others.
All of these runs fail the verdict on IMAP in their cold first phase.

The changes were not timed one by one on nodes. By their counters: the members' query threads used 21 ms/s before and 19 after, for a mailbox that was about half as large again. The rest of the gain is the summaries' queries,
because leaders hardly changed in either run. The hot members did not reach the limit of 15%, which only `MemberQueryTest` exercises.

## Summaries that relays dropped

On 1,000 quarter-core nodes, only 9% of the deliveries had a summary at the peak and 2% in the overload. On 40 such nodes it was 50%, whatever the load. That is the share of the writers in the leader's row of the relay grid.
Nodes that led no partition still submitted Raft operations, 55 per second on average, against 14 on 300 nodes.

A node that counts as slow relays through the others of its column. If such a request failed, that node joined the failed relays. Only a probe of a *failed primary* relay restored its substitutes, and a node never probes itself.
It therefore avoided these leaders for good, and submitted their deliveries through Raft: one operation per batch, without the summaries. Eight minutes of cold start on a quarter of a core gave every node the opportunity.
On 300 nodes, half of the leaders lost under 4% of their summaries and the others 4-30%, which probably had this cause too.

Wrong guesses on the way: the smaller heap, the summaries' retention, and slow relays, whose columns showed no pattern.

Substitutes of a primary relay that has not failed are now restored at the next probe. `RelayTest` reproduces the case: 134 operations instead of 64.
Twelve cold quarter-core nodes with `relay_min_node_count=4` were offered 2,500 legitimate messages/s for three minutes. The third minute, **one run each**:

| | c5814c27 | With all changes of this page |
|---|---|---|
| Share of the indexed deliveries that had a summary | 33% | 99% |
| Raft operations with deliveries, per node and second | 10 | 4 |
| Oldest unindexed message | 61 s | 12 s |
| Goodput, messages/s | 416 | 1,139 |

The second build also has other work of the same day, such as longer rounds, which lower the operations too. Both were still compiling, so the goodput says little about this fix.

The same samples show many leaders with an index 31-36 s behind at the peak. A leader that refuses mail indexed a small remainder without summaries after 30 s. It now does so after 19 s.

## CPU

Shares of the overload on 300 nodes before these changes, and what each should save there. No cluster of that size has measured them yet.

| Change | Share | Expected | Evidence |
|---|---|---|---|
| Searches use summaries | 2.2% inverting, and about half of 3.5% for body reads | All | Above |
| One holder evaluates | 0.9% | A quarter, all on the busiest members | `MemberQueryTest` counts the evaluations |
| Fewer summaries are lost | 0.8% analysis, and the other reads | Most | 8% of the deliveries had none: leader changes, relays, and 0.7% scored elsewhere (5% at the peak, 14% in the recovery) |
| Scrubbing takes steps of 4 batches instead of 32 in an overload | 0.8% | 0.7% | Its pause was already at its bound of 5 s |
| The leader's poll names the outputs that are not retractions | 1.4% of the recovery | Most | A spare with a few results read every output. `DeferredRunnerTest` counts the reads |
| Usual dates are parsed without regular expressions | 0.5% | Most | Scoring went from 98 to 90, 81 to 78 and 102 to 92 µs for `inbound`, and from 54 to 53 for the `corpus`. The first is more than dates can explain |
| A range prefetches its terms before it writes them | 1.4% | Half | Writing a range went from 18.8 to 16.5, 14.6 to 15.0 and 18.6 to 16.8 µs, and stayed at 7.9 for the `corpus` |

The last two rows alternate both builds in one JVM on the shared Xeon, and evict its second-level cache between groups of eight messages. Verdicts and ranges were identical. With less eviction, neither showed a gain.

Tried without a gain:

- **A longer stride of the signature scan**, which has 1%. The shortest of the benchmark's signatures has 16 bytes, so the stride cannot exceed 9.
- **Longer ranges.** From 500 to 1,000 messages, writing a range and two copies fell from 31 to 27 µs. Waiting for that would leave a larger backlog at the end of an overload.

## What stands in the way

Scoring, the index, reads, searches and compression were 28% of the overload, and should now be about 21%. A third less would be 19%.
Scoring keeps 9%, in which no function has over a tenth. Compression keeps 4%: [each faster setting](body-compression.md#less-effort-under-saturation) costs as much in bytes as it saves.

A `TEXT` search still reads a value per message, so one mailbox with a million messages and several searches per second exceeds its share. Its searches then get slow, and can fail.

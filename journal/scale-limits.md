# What breaks first

Worked out on paper from the measurements in `docs/scale.md`. None of this was run.

## At 10,000 nodes

In the order in which the limits arrive, at 500 messages/s per node.

| Limit | Arithmetic | Remedy |
|---|---|---|
| The busiest mailbox | Under Zipf(0.8) it gets 0.6% of all deliveries: 40,000/s on three one-core nodes. It exceeds them from a few hundred nodes, and gets 452 | None needed if real mailboxes do not grow with the cluster |
| Two hops stop batching | A node sends to 100 relays, and as a relay to 100 leaders, in rounds of 1.2 s: 170 requests/s against 60 at 300 nodes, and a delivery waits up to 1.8 s | A third hop (22 peers each), or larger nodes |
| Reads of bodies | IMAP and, for large bodies, the index read from any node, and connections never close: 10,000 sockets per node, one request per body | Close idle connections; relay reads |
| Two slow members in a copyset | With 4% slow, 0.47% of 13,333 copysets: 62, with 186 partitions. Up to 200 relays retry each of them | A third hop |
| Deduplication state | One entry per writer and partition: 120,000 per node, each touched every 60 s. They leave the store's cache, so a delivery costs two more reads on three replicas | A larger cache |
| The map | 590 kB, so each epoch moves 5.9 GB and every node recomputes 40,000 leaders on its event loop. The planner starts 64 moves per epoch: doubling to 10,000 takes over 150 epochs. At about 17,000 nodes the map exceeds a Raft operation | Deltas |
| The map leader | Polls 2,000 nodes a second, or 10,000 while slots move | Aggregate by grid row |
| A restart of the whole cluster | After any map change, each starting node asks all others for its earlier streams: 100 million connections | Record former partners in the map |

Cost depends on the rate per node, not per core. A thousand nodes of ten cores avoid all but the first row.

## After a year of Carabao's mail

15,000 messages/s are 473 billion messages and 615 billion deliveries. Assume 300 nodes, nothing expunged, and 15 kB per
stored `inbound` message.

| Limit | Per node | Consequence |
|---|---|---|
| Repair time | 47 TB of bodies in four slots | A slot of 12 TB has two sources and one target: 33 hours at 100 MB/s, all of it with one copy. After three days of mail a slot already takes a quarter of an hour |
| Disk | 130 GB a day | A 16 TB disk is full in four months. Nodes fill together, so automatic replacement does not act |
| Data loss | Each node shares pairs with eight others | With 2% of nodes failing a year, six repairs of 33 hours give a 0.4% chance a year that a partner fails meanwhile, if the four slots copy in parallel |
| Catch-up after a restart | 3 billion records, in batches of about one at the normal rate | Pair members compare summaries of their whole index, so the time until a node counts as repaired grows with its data |
| Scrubbing | 0.5% of the disk's time | One pass over 47 TB takes seven months at 500 MB/s |
| Partition state | 6 billion records of about 100 bytes; 50 GB per partition | A replica that falls behind the Raft log needs the whole 50 GB |
| Mailbox size | The busiest mailbox gets 120 messages/s | It uses up IMAP's 32-bit UIDs in 14 months |

Repair time breaks first, well before the disks fill. The remedy is to retire a full copyset from writing and open another
with different partners, so that a node's data is in hundreds of small slots. Copysets can now be appended, but none is retired.

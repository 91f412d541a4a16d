# Evicting archived records from the nodes

[The archive](archive.md) copied bodies and freed nothing. Deleting the nodes' copies makes every earlier shortcut a way to lose mail: an outdated catalog, a clone,
a node with another setting, and each piece of code that took "no node lists it" for "it does not exist".

## Who decides what a holder deletes

| Option | Verdict |
|---|---|
| A watermark per stream, the first design | Unreadable records and late records of a closed stream lie below it without being archived |
| Each holder reads the committed index | Up to seven more reads of 1.8 MB per block, every holder needs the store, and nothing tells a wiped node or a reader what is gone |
| **An exact set of sequences in `StreamState`** | It merges by union, so it spreads with heartbeats and catch-up, and an old disk deletes again by itself. It is normally one range |

The set turned out to be more useful as a **witness** than as an order. An index that lacks a sequence of it comes from an outdated row, a late listing or another store.
One check, that the index accounts for the set, therefore suspends commits and deletions after a loss of the catalog, keeps `verify --repair` from giving up mail,
and makes a replay wait. No mode had to be added. A record is evicted only once a listing shows its index, so the listing can rebuild the row.

- A batch with a record outside the set stays, and its evicted records are *discarded*, which existed already. Repair and compaction do the same with a record that is evicted while they copy it.
- An unfinished record with an input is never evicted. Takeovers, replays and sweeps then need no predecessor from the archive. A crash leaves a few such records on the nodes until they are expunged.
- The set has at most 4,096 ranges. A stream that lost a pair can have more gaps, and its remaining records then stay on the nodes.
- Chunks of aborted uploads would be gaps too. They are marked erased, unless a lost pair or a read error may hide a live copy.

## What else had relied on the headers

| Reader | Now |
|---|---|
| Replay | Asks the archive for the evicted and the finished but unlisted sequences that the partition lacks. The index has the keys, so it reads only its own records |
| The search for orphan chunks | Merges the indexes of the ended process. Otherwise an old disk with a chunk, but without the evicted record that lists it, would discard live mail |
| Releases of chunks; discards of aborted uploads | Go to the row as the release of a whole record, and create the row. That replaced the rule which compared discards by location |
| Releases through a node without `archive.url` | The map has a flag, and such a node forwards releases and answers reads with a temporary error. A listing requires one map epoch, and a holder confirms no release from an older one, so none falls between |
| `trace` | Asks the archive by id |

## Clones and restores

A clone has the same creation id, catalog and marker as its original, so nothing static tells them apart. The cluster therefore keeps *replacing* the marker: whoever names an old one stops.
Alone, that would let the clone win the next replacement. A new process therefore waits five intervals, unless it sees its own cluster replace the marker. The same check stops snapshots of all volumes, which no node could notice before,
and a catalog that lost the marker's row. A clone of whole volumes whose original stays stopped cannot be told from a restart, so [a permit in memory](check-eviction.md#a-clone-of-whole-volumes) has since replaced the wait.

After a restore, later indexes have erased records that the restored nodes hold and keys refer to again. A merge now ignores a later index's erasures and releases for records that are live on the nodes.
Those of an uncommitted index are still in the row or the headers, so nothing is lost by that.

Nothing is evicted unless most nodes reach the store. `file:///` on each node's own disk would otherwise have become the only copy of one node's mail.

## Mistakes

- Seed 38: a takeover's copy on a node outside the stream's copysets stayed for ever. Such a node must not adopt an open stream, since it would never see it close. It now keeps only the set, in memory.
- A page of the index that was cached during a restore said "erased" for a record that the cluster had stored again. A cached erasure from a listed index is now read again.
- Found by reading: after two members are lost, a reader can meet neither the evicted set nor the row, and called the record lost. It now lists the block first.
- Found by reading: `--accept-loss` for a missing index also deleted an earlier one that an operator had restored. It now keeps that one's records.
- Seeds took 60 s of simulated time longer, because cached pages kept erased keys for a minute. That also broke a short erasure period, so the age is now a sixth of it at most.
- Evicted index entries are RocksDB tombstones in long runs, and every seek to the start of a pair stepped over them: 1% of all CPU with 30 s of mail, and quadratic with a week.
  Seeks now first ask the table of block digests, which has 16,384 times fewer entries.
- Compaction at half dead would copy records that are evicted minutes later. With an archive it waits for 94%, unless space is short. The gain was not measured.

Three planted bugs are found among the 18 seeds below 100 that archive: eviction before the commit (7), orphan chunks without the indexes (3), and releases only to the nodes (9).

## Measurements

Three nodes with heaps of 1.5 GiB, MinIO over HTTP and the generator shared five CPUs of a busy host. The nodes' data was in tmpfs and MinIO's on a disk, so nothing here measures the nodes' disks.
`bench load` offered 3,000 messages/s of the inbound mix for 490 s, with `archive.after = 30s`. Cold nodes refused most of the first minute, and took all from the fourth on. One run.

| Seconds | Written to the logs | `log/` of each node | Store |
|---|---|---|---|
| 130 | 4.9 GB | 1.46, 1.57, 1.48 GB | 0.6 GB |
| 240 | 12.4 GB | 1.34, 1.42, 1.30 GB | 4.6 GB |
| 360 | 20.9 GB | 1.12, 1.08, 1.19 GB | 9.0 GB |
| 480 | 29.2 GB | 1.07, 1.00, 1.03 GB | 13.2 GB |
| 45 after the load | 29.7 GB | Under 1 MB | 14.9 GB |

The 1,246,002 messages had 26.9 GB. Their 1,284,546 records left as 2,592,658 copies, and an index entry cannot outlast its segment. The history check read 32,767 of them back, nearly all from the archive,
with 1.9 requests each, since a mailbox has about one message per page. `archive verify` read everything in 25 s. Each node ended with 222 MB of `state/` and 937 MB of `index/`.

**The target of 5% is missed.** A profile of 45 s gave the archive's thread 4.8% of the nodes' CPU, and the log's read threads, which mostly worked for it, 3.3%; the event loop's part, about 1%, is an estimate.

| Part | Share of the nodes' CPU |
|---|---|
| Signing the upload (SHA-256 of the payload) | 1.3% |
| Sending it; reading it back | 0.8%; 0.8% |
| Encryption, the index and the rest of that thread | 1.9% |
| Reading the records | 1.1% |
| Seeks over tombstones; one seek per listed batch | 1.0%; 0.6%. Both were removed afterwards, and not measured again |

The peak with and without an archive was not compared. **One request per 1,000 messages is missed at this age:** 2.8. The loss monitor's random reads caused 1.2, and it now samples only bodies that are on the nodes. Of the other 1.6, about 0.6 are markers, whose interval is an eighth of the age,
and a block took 16 s to fill but waits only a quarter of the age. A full block takes ten requests, or 0.6 per 1,000.



One `FETCH` of 1,000 evicted messages of 20 kB took 1.5 and 1.7 s through a proxy that delayed each request by 30 ms, with 1.01 reads per message. One at a time would take 30 s.

Four nodes at 100 messages/s with `archive.after = 4s` passed the history check with 14,577 deliveries. Two were killed, one lost its log, state and index, and MinIO was paused for 25 s and then killed.
In the end no node had a body, and `list-lost` listed nothing. `archive status` showed that pause only as a delay, since a request fails after 40 s.

## Repair

The target was half of the disk's rate when idle, where 220 to 246 MB/s had been measured. Three nodes shared four CPUs, and a disk with other users, for which `dd` with `dsync` and 2 MiB blocks ran before each repair.

| Method | `dd`, MB/s | Repair, MB/s |
|---|---|---|
| A restart with an empty disk, 0.7 GB | 931, 976, 696 | 237, 281, 282 |
| The same with 16 steps instead of 8, and no limit by saturation below a loaded CPU | 666, 524, 973 | 259, 198, 500 |
| The segments of a warm node deleted, 0.7 GB: the whole repair | 866, 866, 1,000; 153 | 140, 136, 134; 68 |
| Its pass alone, from two or three samples | The same | About 670, 800, 780; 350 |
| The whole repair at 1,600 messages/s, an estimated 40% of the peak; 1.2 and 1.3 GB | | 173, 164 |
| A restart with an empty disk at 1,400 messages/s, all nodes cold and refusing mail | 1,000 | 80; 129 with the variant |

A restarted node spends half of its CPU in the compilers during these 2.5 s, so the earlier figure measured the JVM's start. A running node waits 5 s before a requested pass, in which only scrubbing replaces batches, and that hid the pass's rate at first:
one series had suggested that the variant was 50% faster. With the three variants on the nodes of one warm cluster, none differed, so **nothing was changed**.
The pass reaches over half of the disk's rate, but it lasted one second; a repair long enough to show that directly did not fit on the disk. Under load, 0.4% of attempts were refused, and the p99 of acknowledgments was 212 ms, without a baseline.

## At 40 PB

The next target has 36 machines and 40,000 messages/s of 75 KB at the daily peak. This calculation takes half of that as the mean, the stored share measured above (55%, so 41 kB), 1.1 records per message, and 40 PB as the store's size.

| | Calculation | Size |
|---|---|---|
| Messages | 40 PB / 41 kB; 20,000/s | 970 billion; 1.5 years |
| Blocks; packs | 16,384 records, or 610 MB, each | 65 million; 650 million |
| Catalog | 100 bytes per block, three replicas | 0.55 GB per machine |
| Indexes in the store | 110 bytes per record | 120 TB |
| Requests at the peak | 24 per block | 64 a second, for 1.6 GB/s each way |
| `log/` | 9.6 days, two copies | 38 TB per machine |
| `state/` | 178 bytes per message and replica, measured | 14 TB per machine |
| `index/` | 1.1 kB per message and copy, measured | 61 TB per machine |
| A machine's bodies, instead of 2.2 PB | 32 nodes at 100 MB/s, which fills 25 Gbit/s | 3.3 hours; one hour with `archive.after = 2d` |

**The search index breaks next.** It exceeds the bodies after a year, and a lost machine needs 113 TB in all, or ten hours at 25 Gbit/s. Old index segments would have to move to the store too.
Then comes `state/`: at the 4 MB/s per node that was measured under load, a machine's 14 TB take 31 hours.

Erasure is third. A pass no longer reads the index of a block without releases, but still costs it a row read, a listing and a request to each holder: 150 blocks a second in the cluster.
A block with one release costs an index of 1.8 MB three times, which is 0.8 GB/s if every block has one. Each pass also lists all of a writer's 600,000 objects into memory, and one `archive verify` at 600 MB/s would take two years.

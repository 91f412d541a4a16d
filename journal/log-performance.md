# The cost of the message log

## Problem

The log took 18.5% of the CPU for `corpus` and 23% for `inbound`: reads for the index, [compression](body-compression.md),
writes and its own index. Total CPU per message differed by 20% and more between equal runs, so the figures here are
shares of one profile of `bench peak --nodes 5 --pin`, one run each.

## Reads

| Change | `corpus` | `inbound` |
|---|---|---|
| The newest index entries in memory, instead of a RocksDB seek per read | 2.5% to 0.5% | 2.4% to 0.4% |
| Segments stay open between reads (the rest of the read threads) | 1.8% to 1.7% | 2.2% to 1.6% |

The index already had one entry per batch. The point read that merges releases into a new batch costs 0.5% to 1.2%. It is
now skipped for a batch beyond the highest stored sequence of its stream and pair.

## Writes: no change

Write calls took 6% to 7% for `inbound`. CPU microseconds per write and fdatasync, in a single-purpose benchmark:

| File | 16 KiB | 256 KiB | Median latency at 16 KiB, µs |
|---|---|---|---|
| Growing, on a new virtual machine | 165 | 1,064 | 422 |
| Growing, with memory that was used before | | 228-549 | |
| After fallocate | 187 | 1,190 | 494 |
| Written before, and still cached | 76 | 98 | 163 |
| O_DIRECT | 117 | 125-213 | 268 |
| O_DIRECT after fallocate | 100 | 104 | 239 |

- **fallocate** gains nothing. **Filling a segment first** doubles the bytes written, and mail is kept, so segments are
  rarely free for reuse.
- **O_DIRECT** makes each read for the index cost 42 µs instead of 4.5, which is more than the write saves. A tail in
  memory covers seconds, and the index lags by minutes under overload.
- **Dropping old bodies from the page cache** with `posix_fadvise`, so that writes reuse pages, was built. Its control
  run exposed the wrong guess: with or without it, write calls took 1.4%. The machine had by then used all its memory once.
  The 7% was the hypervisor supplying pages at first touch, which a long-running node does not pay. It was not kept.

## Acknowledgment latency

An fsync takes about 1 ms on these machines and the linger 2 ms at low load (4 before), so neither explains a p99 of 38 ms
and more at half of peak. On five 2-core machines the median was 11-14 ms and the p99 43-66 ms, with the 4 ms linger. Their
collector paused for 7 to 41 ms about once a second, and an acknowledgment needs two nodes; that is the likely cause. The
shorter linger has not been measured by itself.

## 5 million messages stored

Five 2-core machines with a 1 GiB heap, `bench peak` repeatedly on one cluster, `corpus` with LZ4. The nodes used only
half their cores at the peak; the network is tunnelled and the hosts were shared.

| Stored at the start of the run | Peak, messages/s | CPU per message, µs | Anonymous memory per node, MB |
|---|---|---|---|
| 0 | 6,727 | 741 | 490-520 |
| 0.6 to 2.6 million, four runs | 5,595-7,007 | 694-838 | 560-660 |
| 4.9 million | 5,738 | 866 | 640-660 |
| About 6 million | 6,407 | 771 | 620-640, idle |

The last two average 90% of the first run and 94% of the first five, with a spread of 20% between runs. A run between
them (5,971/s) was disturbed by another experiment. After SIGKILL under load with 6.6 million stored, a node was ready in
6.5 and 5.9 s.

At `ce5e24f`, five pinned one-core nodes on an 8-core host were offered 9,500 `corpus` messages/s for 590 s, in one run. In the
last minute, from 4.6 to 5.2 million stored, they delivered 9,478/s at 97% CPU with no refusal and a level index backlog. The
backlog of the cold start had drained on the way. This shows no decline, but gives no peak of a warm, empty cluster to compare.

## Saturated reads

On that cluster, 80 IMAP sessions fetched uncached bodies with every disk capped at 400 operations/s: 2,050 bodies/s. With
one disk capped at 100, they got 1,640/s, which is 94% of the scaled figure. That disk did 6.2% of the reads, for 5.9% of
the capacity. Fewer than 1% of the reads were hedged. For a single pair, `DeclusteringTest` gives the slow copy 17% and
97% of both copies' capacity.

## Attachments and the page cache

In a `bad-day` on 40 machines, write calls took 5.6% of a node's CPU, and 4.4 points of that were the allocation of pages. Chunks
that continue an attachment are an estimated 45% of the stored bytes, and only a reader of the whole message needs them. 61c1214 wrote
them with `O_DIRECT`; ab5ef2c removed that.

| The log's write thread, one run each, side by side | Page cache | Direct |
|---|---|---|
| Fixed rate, µs per message in four periods | 259; 273; 315; 268 | 270; 284; 315; 272 |
| Surge, share of the profile | 5.7% | 6.5% |

In both runs, cached writes took only 2.0-2.4% of the CPU. Direct writes might still win on a host that is slow to supply pages.

Scoring read and decompressed each chunk a moment after its node had appended it. `RecentChunks` keeps up to 32 of them. Not measured by itself.

## The Raft log

A segment above 256 KiB grows in steps padded with zeros, so that a sync allocates no block. In a surge's profile that removed the
write of the extent block, a ninth of each sync. These machines have ext4 without a journal, which still writes the inode for its
time stamp, so the node's gain was not measurable. A journalling file system was not tried.

A node with a dead partner once started nine segments a second, each with a flush of RocksDB. By reading, a checkpoint whose unapplied
entries fill a segment was repeated after every second write. A segment now lasts until it has twice the size of its checkpoint. That run was not repeated.

# Call sites that run with cold caches

## Problem

On 300 nodes a message costs twice the CPU that it costs on one machine, and the profile is flat. Code that runs once per batch, tick or command has left the processor's caches by its next call.
Its cost then depends on the classes and objects that it touches, not on its instructions: a stream over two elements touches about ten classes.

The bad day's profile was summed by the nearest frame of our own code above library time. About 65 classes were changed from the top of that list, with the same results, order of iteration and formats.
**The aim of 4 points is missed.** Twelve local nodes measured 1.8% ± 0.4, and the estimate for 300 nodes is about 2.5.

## Changes

The shares are measured: 55,665 samples of 16 of 300 nodes before the changes, and 10,770 samples on 1,000 nodes. **The gains are estimates from those shares.** Only zstd's was timed by itself.

| Change | Share on 300 nodes, % | On 1,000 | Estimated gain on 300, points |
|---|---|---|---|
| Loops replace streams in per-batch paths | 2.2 in the changed classes, of 2.9 | 3.6 of 4.6 | 1.3 |
| `StreamId` has its own `equals` and `hashCode` | 0.35 | 0.40 | 0.25 |
| The store's entry cache is a primitive map by checksum | 0.68 | 0.69 | 0.2 |
| Primitive maps for nodes, partitions, methods and calls | 0.59 | 1.1 | 0.2 |
| Repeated fields are filled without protobuf's `addAll` | 0.46 of 0.59 | 0.51 | 0.2 |
| The compressor binds to zstd-jni's library | 3.1 in RocksDB's, of 4.8 | 2.7 | 0.15 |
| Management beans and SHA-256 are looked up once | 0.26, half of it among the streams | 0.31 | 0.1 |
| RPC headers and Raft log records are encoded without an intermediate object | 0.62 | 0.58 | 0.1 |
| The scans of credit limits read copies of their fields | 0.11 | 0.86 | Under 0.05 |

**zstd.** RocksDB's library exports zstd's symbols, and the lookup took whichever library's temporary name hashed first: RocksDB's on 10 of the 16 nodes, and in 3 of 10 local starts. Now it was zstd-jni's in 10 of 10.
Alternating calls on slices of this journal, on a shared Xeon, gave equal sizes. Medians of 6,000, in µs:

| Effort and size | RocksDB's | zstd-jni's |
|---|---|---|
| Normal, 4 KB and 20 KB | 38.0 and 108.6 | 37.0 and 103.7 |
| Low, 4 KB and 20 KB | 25.1 and 87.8 | 23.5 and 82.2 |

**The entry cache** holds one key per 32-bit checksum, and reads any other from the store. Its map was a tree where keys collided. A secret multiplier now keeps clients from choosing adjacent slots.

## The sum

Twelve nodes formed one cluster, with data on tmpfs. Each CPU had one node of each build, and the next run swapped them, as in [the screening of JVM options](jvm-options-screening.md#screening).
The figures leave out the compilers, the collector, compactions and the index. The load had no refusals or readers.

| Builds | CPU that the old build uses more, % | Event loop | Conditions |
|---|---|---|---|
| **All changes, one pair of runs** | **1.8 ± 0.4** | 1.8 ± 0.3 | 220 messages/s per node; 90 s of warm-up, 30 s measured |
| Its first run alone | 1.3 ± 0.7 | 1.5 ± 0.8 | |
| Without zstd's binding and the last few sites, one pair | 3.3 ± 0.8 | 2.9 ± 0.8 | 250 messages/s. The second run was saturated, at 41% more CPU per message, so trust it less |
| Its first run alone | 1.1 ± 0.7 | 1.4 ± 0.7 | |

The errors are standard errors over six CPUs. A third run of the earlier series was more disturbed still, and gave 2.9 ± 0.8 over all three without the swap. Later runs were stopped before their end.
That is fewer than three alternations, on a shared machine, and nothing was measured at full size.

## What an overload promotes

Three nodes at 4,500 messages/s were sampled for allocations that were still reachable or in the old generation after 45 s. The generator was the limit, so this is saturation without refusals.
On the two sampled nodes, 11.6 of 12 and 18 of 23 MB were index ranges from `RangeBuilder.finishRange` and received frames. That those frames are ranges too is likely, but was not checked. Most of the rest were the index's buffers and the sender tables.
Ranges wait for a commit, so promoting fewer needs earlier commits or ranges outside the heap. Neither was tried.

## Left alone

| Part | Share, % | Why |
|---|---|---|
| RocksDB's seeks and lookups | 2.4 | Mostly the first command on a mailbox that is in no cache |
| Protobuf parsing and encoding | About 5 | Parsing with aliasing would let a cached summary retain its whole frame |
| The first touch of the old generation | 0.7 | Paid once per page |
| Deflate of the event log | 0.2 | A faster level makes larger files |
| The synthetic directory's regular expression | 0.1 | Only benchmarks run it |
| The remaining streams | 0.7 | None of our callers has more than 0.05 |
| `AutoBoxCacheMax` | | Not tried: it seems to trade the miss on the stored key for one on the shared `Integer` |

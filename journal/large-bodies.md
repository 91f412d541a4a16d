# Large bodies

## Problem

A message may have 50 MB, a connection should hold less than 1 MB, and the 250 must follow two fsyncs.

## Options

Both were compared on paper; only the second was built.

| Option | Cost |
|---|---|
| Spool to a local file, then copy to a pair | A third write of every byte. The acknowledgment waits for the whole copy, a slow local disk delays it, and a hedge repeats 50 MB |
| Append 256 KiB chunks as they arrive, each to the fastest pair; the last record lists them | A body depends on several pairs instead of one, and aborted uploads leave chunks to reclaim |

Chunks keep every frame, append and hedge small, so large messages do not delay heartbeats or small messages. The
promise is per pair, so it still holds. I3 is unaffected: chunks without their record are never delivered, so an
oversized message can still be refused after some of it is on disk.

## Refusals after the body

At first, a body above 64 KiB needed a memory permit. Uploads asked for it on reaching that size, and failed when three times the
number of permits were queued, so even a sender that had declared its SIZE could send megabytes and get 451.

| Option | Outcome |
|---|---|
| Let every upload wait | Rejected on paper: slow senders fill the memory with partial bodies and stop small mail too, as in `sender-admission.md` |
| Reserve 128 KiB for every upload without SIZE | Rejected on paper: a node with a 256 MiB budget could hold about 240 transactions, nearly all of them small |
| Reserve at MAIL if SIZE is large; count other waiting uploads by their actual bytes | Chosen |

On such a node, 300 simultaneous bodies of 1 MB without SIZE all got 250; the old limit was 153. A body without SIZE was
still refused late once waiting bodies filled 40% of the body memory.

## Slow senders: a spool replaces the permits

An upload kept its permit to its end, and a node with a 768 MiB heap had about 60. So 65 senders at 40 KB/s, or 70 stalled
APPENDs, blocked all other mail above 64 KiB. The wrong guess was that a minimum rate makes permits short-lived.

| Option | Outcome |
|---|---|
| Only count actual bytes | Rejected on paper: 1,000 half-filled chunks are 125 MiB, more than that node's body memory |
| Close slow uploads | Rejected on paper: their senders are compliant, and would retry just as slowly |
| Append short chunks | Rejected on paper: a new stored format, and a range read could no longer compute its chunk |
| Under pressure, move the incomplete chunk to a local file without a sync | Chosen. Unlike a spool of whole bodies, it leaves one chunk to copy before the 250 |

Three nodes with 768 MiB heaps shared 8 cores with their clients. Times are the slowest 250 for another sender's 200 KB.

| Input | Permits, one run | Spool, two runs |
|---|---|---|
| 65 senders at 40 KB/s | No reply in 15 s | At most 0.04 s |
| 1,000 such senders | Not run | 0.12 s; all 1,000 got 250 |
| 70 stalled APPENDs | No reply until they resumed | At most 0.08 s |
| 1,500 stalled APPENDs | Not run | At most 0.05 s |

Eight fast senders spooled nothing. Their third round of 200 messages of 5 MB cost 36.5, 36.5 and 38.2 CPU s in the first
release, and 34.9, 35.1 and 35.2 s afterwards, in alternating runs. The first round was up to 14% more expensive afterwards. The builds also
differ in the MIME parser, so this shows no gain of the spool.

## Measured

Five local nodes on 8 cores took 25 MB messages with an incompressible attachment from 10 connections, with 10,000
signatures. With 40 connections to one node, `source_memory_bytes` peaked at 0.64 MB per connection in the first
measurement; that excludes socket buffers.

| Conditions | MB/s | CPU ms per message | One connection, MB/s |
|---|---|---|---|
| First measurement, after 20 s of warm-up | 325-344 | 456-470 | 125 |
| Shortly before 6222526, new nodes and an empty page cache, five rounds | 233-399 | 476-707 | 116 |
| 6222526, after 75 s of `inbound` load and with a [full page cache](cpu-per-message.md#the-page-cache-of-a-virtual-machine), six rounds | 677-751 | 204-235 | 245 |

The rows differ mainly by method and host speed: the JIT compiler had a third of the CPU in the second. One change was
to the product. Scoring now notes that a message ends with an attachment, so the index no longer reads, transfers and
decompresses it, and takes 0.5% of the CPU.

Decoding and scanning the message in memory takes 24 ms, so the cost is 9 times that, and the target of twice is missed.

| Step | Share of CPU |
|---|---|
| Event loop without zstd: SMTP, and transport for the copy | 25% |
| zstd, once each way, with unresolved native frames | 22% |
| Scoring | 21% |
| Writing and syncing two copies | 14% |
| JIT compiler | 11% |
| Reading chunks | 4% |

Receiving the bytes, sending one copy and writing two cost about 80 ms, so no design with two copies through the kernel's
buffers reaches 48 ms. Storing base64 uncompressed would save about 45 ms and cost a third more disk space.

## Prefix reads

The index skipped the middle chunks of an attachment, but still fetched the first chunk and the tail, and each range waited for them
on a blocking thread. By estimate that was 7 KB per legitimate message, as much as all compressed text. Scoring now records where the text ends, and the replica truncates the record there.
Keeping the start of a body in its main record would also save the second round trip, but changes how offsets map to chunks; it was not built.

Eight cold nodes on one host took 300 messages with one attachment each, 193 MB in all. Three alternating runs:

| The index reads | Bytes between nodes per message byte |
|---|---|
| Whole records | 1.24; 1.15; 1.18 |
| Prefixes | 0.82; 1.01; 0.95 |

One copy is 0.73. The rest is probably appends and scoring reads that did not use the local disk.

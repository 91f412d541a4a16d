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

A body above 64 KiB needs a memory permit. Uploads asked for it on reaching that size, and failed when three times the
number of permits were queued, so even a sender that had declared its SIZE could send megabytes and get 451.

| Option | Outcome |
|---|---|
| Let every upload wait | Rejected on paper: slow senders fill the memory with partial bodies and stop small mail too, as in `sender-admission.md` |
| Reserve 128 KiB for every upload without SIZE | Rejected on paper: a node with a 256 MiB budget could hold about 240 transactions, nearly all of them small |
| Reserve at MAIL if SIZE is large; count other waiting uploads by their actual bytes | Chosen |

On such a node, 300 simultaneous bodies of 1 MB without SIZE all got 250; the old limit was 153. A body without SIZE is
still refused late once waiting bodies fill 40% of the body memory.

## Measured

Five local nodes on 8 cores took 25 MB messages with an incompressible attachment from 10 connections, with 10,000
signatures. After 20 s of warm-up they accepted 325-344 MB/s for 456-470 ms of CPU per message. One connection got 125 MB/s.
With 40 connections to one node, `source_memory_bytes` peaked at 0.64 MB per connection; that excludes socket buffers.

Decoding and scanning the message in memory takes 24 ms, so the cost is 19 times that, and the target of twice is missed.
No single step dominates:

| Step | Share of CPU |
|---|---|
| Event loop without zstd: SMTP, and transport for the copy and remote reads | 26% |
| Writing and syncing two copies | 20% |
| zstd: once to compress and twice to decompress, with unresolved native frames | 19% |
| Scoring | 15% |
| JIT compiler | 12% |
| Reading chunks, and indexing | 8% |

Writing 50 MB through the page cache alone costs about 50 ms, so no design with two buffered copies reaches the target.

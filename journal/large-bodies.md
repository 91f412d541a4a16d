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

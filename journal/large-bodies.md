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

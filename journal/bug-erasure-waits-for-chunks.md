# While a node was down, the end of a large message was not erased

Found by an independent tester, storage (ST4). The running nodes kept the last 256 KiB of large expunged messages, and `log_erasure_age_seconds` reported success.

Only a record listed its chunks, so it stayed live until both members of every chunk had confirmed their release.

The record now dies at once, and its release entry lists the chunks until they are confirmed (`pending_chunks`). The outbox retries until
the list is empty. Being content with one member's confirmation would need no new field, but that member's disk could be lost before the other returns,
and nothing would list the chunks any more.

`ReleaseCostTest.runningNodesEraseChunkedBodiesWhileANodeIsDown` failed before the fix, and has a case with that loss. The script passes.

Cost: a new field in stored and exchanged releases. It is written from cluster format 2 on; until then the record waits as before.

/**
 * The message log: request bodies on replica pairs. {@code docs/message-log.md} describes its behaviour.
 *
 * <p>Format version 3. Integers are big-endian; messages are defined in {@code log.proto}.
 *
 * <pre>{@code
 * log/XXXXXXXX.segment  magic(4) formatVersion(4) ~formatVersion(4) entry*
 * entry                 headerSize(4) payloadSize(4) crc32c(4) SegmentEntry record*
 * record                crc32c(4) headerSize(4) RecordHeader tail
 * }</pre>
 *
 * <p>An entry's checksum covers its position, sizes and header. A record's covers its message id and all its bytes.
 *
 * <p>The index is in the node's key-value store, and is rebuilt from the segments after its stored position:
 *
 * <pre>{@code
 * F0 00                                                          -> position(8) 01
 * F0 01 copysetId(4) variant(1) nodeId(4) epoch(8) lastSequence(8) -> IndexedBatch
 * F0 02 nodeId(4) epoch(8)                                       -> StreamState
 * F0 03 segmentId(4)                                             -> live bytes(8) end offset of its last batch(8)
 * F0 04 segmentId(4)                                             -> size(8) at which it held live records only
 * F0 05                                                          -> start of the last erasure pass, in epoch millis(8)
 * F0 06 copysetId(4) variant(1) nodeId(4) epoch(8) sequence(8)   -> digest(8) of the block that starts there
 * F0 12 segmentId(4)                                             -> 1 + nanoseconds(8) for which a read error has hidden entries
 * F0 20                                                          -> StoredExclusions
 * }</pre>
 *
 * <p>Without the byte after the position, the digests and end offsets are missing, and a start computes them.
 *
 * <p>Invariants: the index names only entries that have been synced. A segment is deleted only when the durable index
 * does not refer to it. Releases only grow, and a record with an input dies only after it is finished.
 */
package io.stageflow.cluster.log;

package io.stageflow.cluster.log.append;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The chunks that this node appended last, uncompressed. The first stage reads them a moment later, which would
 * otherwise cost a read of the log and a decompression each. Thread-safe.
 */
public final class RecentChunks {
    /** Chunks that no local stage reads stay until they are evicted, and each garbage collection copies them. */
    private static final int MAX_CHUNK_COUNT = 32;

    private final LinkedHashMap<BodyReference, Body> chunks = new LinkedHashMap<>();
    private final long maxChunkCount;

    public RecentChunks(long capacityBytes) {
        maxChunkCount = Math.min(MAX_CHUNK_COUNT, capacityBytes / Body.CHUNK_SIZE_BYTES);
    }

    public synchronized void addChunk(BodyReference reference, byte[] chunk) {
        chunks.put(reference, Body.wrap(chunk));
        if (chunks.size() > maxChunkCount) {
            chunks.pollFirstEntry();
        }
    }

    public synchronized @Nullable Body removeChunk(BodyReference reference) {
        return chunks.remove(reference);
    }
}

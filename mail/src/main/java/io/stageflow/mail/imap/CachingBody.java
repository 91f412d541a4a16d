package io.stageflow.mail.imap;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.ForwardingBody;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.mail.net.TimeSlice;
import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the most recently used chunks of a body, so that the items of a FETCH share their reads. One thread owns it.
 */
final class CachingBody extends ForwardingBody {
    static final int CHUNK_COUNT = 2;

    private final LinkedHashMap<Integer, CompletableFuture<Body>> chunks = new LinkedHashMap<>(4, 1, true);

    CachingBody(Body body) {
        super(body);
    }

    /** Returns a reader whose bodies cache chunks, and end the time slice between them. */
    static BodyReader wrapReader(BodyReader reader) {
        return new BodyReader() {
            @Override
            public CompletableFuture<Body> openBody(BodyReference reference, Priority priority) {
                return openPrefix(reference, WHOLE_BODY, priority);
            }

            @Override
            public CompletableFuture<Body> openPrefix(BodyReference reference, int prefixBytes, Priority priority) {
                return reader.openPrefix(reference, prefixBytes, priority).thenApply(CachingBody::new);
            }
        };
    }

    @Override
    public CompletableFuture<Body> readChunk(int index) {
        TimeSlice.yieldIfExpired();
        // An open body already holds its last chunk.
        if ((index + 1L) * CHUNK_SIZE_BYTES > getSizeBytes()) {
            return body.readChunk(index);
        }
        CompletableFuture<Body> chunk = chunks.computeIfAbsent(index, body::readChunk);
        if (chunks.size() > CHUNK_COUNT) {
            chunks.pollFirstEntry();
        }
        return chunk;
    }
}

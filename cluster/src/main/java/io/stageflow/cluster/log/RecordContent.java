package io.stageflow.cluster.log;

import io.stageflow.core.graph.BodyReference;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a writer stores for one request. The body is the concatenation of {@code chunks} and {@code tail}.
 *
 * @param predecessorSequence the previous unfinished record of the same ordering key in the same stream, or 0 (I9)
 * @param keys the distinct keys that will refer to the body
 * @param input an encoded {@code StoredRequest}, or null for a body that is stored without running the graph
 * @param chunks results of {@link MessageLog#appendChunk}
 * @param tail at most {@link io.stageflow.core.graph.Body#CHUNK_SIZE_BYTES}
 * @param summaryConsumer for the stages of the writer's first pass; it is not stored
 */
public record RecordContent(
        long predecessorSequence,
        List<String> keys,
        byte @Nullable [] input,
        List<BodyReference> chunks,
        byte[] tail,
        @Nullable Consumer<byte[]> summaryConsumer) {
    public RecordContent(
            long predecessorSequence,
            List<String> keys,
            byte @Nullable [] input,
            List<BodyReference> chunks,
            byte[] tail) {
        this(predecessorSequence, keys, input, chunks, tail, null);
    }
}

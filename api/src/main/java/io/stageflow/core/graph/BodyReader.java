package io.stageflow.core.graph;

import io.stageflow.core.scheduler.Priority;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads stored bodies by graduated declustering. Thread-safe. */
public interface BodyReader {
    /** The {@code prefixBytes} for a body of any size. */
    int WHOLE_BODY = Integer.MAX_VALUE;

    /** Fails with {@link UnavailableException} when no copy answers. Concurrent calls are batched per replica. */
    CompletableFuture<Body> openBody(BodyReference reference, Priority priority);

    /**
     * Like {@link #openBody}, but the result may end anywhere after its first {@code prefixBytes}, so that the rest
     * need not be transferred.
     */
    default CompletableFuture<Body> openPrefix(BodyReference reference, int prefixBytes, Priority priority) {
        return openBody(reference, priority);
    }

    /** Like {@link #openBody} for each of {@code references}, but no read starts before all can share requests. */
    default List<CompletableFuture<Body>> openBodies(List<BodyReference> references, Priority priority) {
        return references.stream()
                .map(reference -> openBody(reference, priority))
                .toList();
    }
}

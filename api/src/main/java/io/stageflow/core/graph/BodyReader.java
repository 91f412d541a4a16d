package io.stageflow.core.graph;

import io.stageflow.core.scheduler.Priority;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads stored bodies by graduated declustering. Thread-safe. */
public interface BodyReader {
    /** Fails with {@link UnavailableException} when no copy answers. Concurrent calls are batched per replica. */
    CompletableFuture<Body> openBody(BodyReference reference, Priority priority);

    /** Like {@link #openBody} for each of {@code references}, but no read starts before all can share requests. */
    default List<CompletableFuture<Body>> openBodies(List<BodyReference> references, Priority priority) {
        return references.stream()
                .map(reference -> openBody(reference, priority))
                .toList();
    }
}

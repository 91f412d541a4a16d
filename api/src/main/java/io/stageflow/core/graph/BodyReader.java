package io.stageflow.core.graph;

import io.stageflow.core.scheduler.Priority;
import java.util.concurrent.CompletableFuture;

/** Reads stored bodies by graduated declustering. Thread-safe. */
public interface BodyReader {
    /** Fails with {@link UnavailableException} when no copy answers. Concurrent calls are batched per replica. */
    CompletableFuture<Body> openBody(BodyReference reference, Priority priority);
}

package io.stageflow.core.graph;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A stage that follows a keyed stage's output sequence from disk, at low priority. Each output is processed at least
 * once, in no particular order, on any member of its partition. An export is one lambda:
 *
 * <pre>{@code
 * graph.addDeferredStage("export", (output, body) -> {
 *     Files.write(directory.resolve(output.key() + "-" + output.sequence()), output.value());
 *     return new byte[0];
 * });
 * }</pre>
 *
 * <p>A stage whose results are queried, such as an index, also has a {@link DeferredStore}. Implementations are
 * thread-safe.
 */
public interface DeferredStage {
    /**
     * Returns the result that the stores of two members receive. An {@link IOException} or {@link UnavailableException}
     * causes a later retry. After any other exception the output takes {@link #createFallback}.
     */
    byte[] processOutput(KeyedOutput output, Body body) throws IOException;

    /**
     * Makes the side effects of this node's {@link #processOutput} calls durable. It runs after each batch, before the
     * batch counts as processed.
     */
    default void flushOutputs() throws IOException {}

    /** Returns the result of an output whose body has been reclaimed, or that {@link #processOutput} cannot process. */
    default byte[] createFallback(KeyedOutput output) {
        return new byte[0];
    }

    /**
     * Starts the batch of one range, on the event loop. A stage that shares work between outputs overrides this; the
     * runtime itself calls none of the three methods above.
     */
    default DeferredBatch startBatch(int partitionId) {
        return new PerOutputBatch(this);
    }

    /** Returns the most outputs of one batch, which is at most {@link DeferredBatch#MAX_OUTPUT_COUNT}. */
    default int getMaxBatchLength() {
        return 64;
    }

    /** Whether {@link #processOutput} may block on anything except its body. If not, it runs on the shared workers. */
    default boolean isBlocking() {
        return true;
    }

    /**
     * Returns the earlier sequence of the same key whose result {@code output} makes obsolete, or 0 for an ordinary
     * output. A retraction is not processed and its body is not read. Runs on the event loop.
     */
    default long findRetractedSequence(KeyedOutput output) {
        return 0;
    }

    /** Opens this node's store, or returns null if the stage keeps no results. Called once; may block. */
    default @Nullable DeferredStore openStore() throws IOException {
        return null;
    }
}

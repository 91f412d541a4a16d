package io.stageflow.core.graph;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** The general form of a {@link DeferredStage}, for a stage that shares work between the outputs of a range. */
public interface BatchedDeferredStage {
    /** Starts the batch of one range, on the event loop. */
    DeferredBatch startBatch(int partitionId);

    /** Returns the most outputs of one batch, which is at most {@link DeferredBatch#MAX_OUTPUT_COUNT}. */
    default int getMaxBatchLength() {
        return 64;
    }

    /**
     * Returns the size of the body of {@code output}, or 0 if it is unknown. Small bodies are read in larger batches.
     */
    default long findBodySizeBytes(KeyedOutput output) {
        return 0;
    }

    /**
     * Whether {@code summary}, which a stateless stage of any build left for the {@linkplain Body#getSummaryConsumer
     * body} of {@code output}, replaces that body. Runs on the event loop.
     */
    default boolean acceptsSummary(KeyedOutput output, ByteBuffer summary) {
        return false;
    }

    /**
     * Answers a query of {@link DeferredClient#querySummaries} as the store would once it had the results. The stage
     * has accepted each of {@code summariesBySequence}. Runs on the threads of {@link DeferredStore#runQuery}.
     */
    default DeferredStore.Answer querySummaries(byte[] query, SortedMap<Long, ByteBuffer> summariesBySequence)
            throws IOException {
        return DeferredStore.Answer.createEmpty();
    }

    /** Returns how much of the body of {@code output} the stage reads. See {@link BodyReader#openPrefix}. */
    default int findPrefixSizeBytes(KeyedOutput output) {
        return BodyReader.WHOLE_BODY;
    }

    /**
     * Whether a released body stays until this stage has processed the outputs that precede the release. A stage whose
     * results are obsolete by then returns false, so that its backlog holds no disk space.
     */
    default boolean needsReleasedBodies() {
        return true;
    }

    /** Whether a batch may block on anything except its bodies. If not, it runs on the shared workers. */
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

package io.stageflow.core.graph;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Collects the results of one range of outputs. Threads use it one at a time. After a failure it may be abandoned. */
public interface DeferredBatch {
    /** The most outputs that one batch receives. */
    int MAX_OUTPUT_COUNT = 1024;

    /** Processes {@code output}. Exceptions have the same effect as those of {@link DeferredStage#processOutput}. */
    void addOutput(KeyedOutput output, Body body) throws IOException;

    /**
     * Takes the place of {@link #addOutput} if the stage {@linkplain BatchedDeferredStage#acceptsSummary accepts}
     * {@code summary}. Both must give the same result.
     */
    default void addSummary(KeyedOutput output, ByteBuffer summary) throws IOException {
        throw new UnsupportedOperationException("the stage accepts no summary");
    }

    /** Adds an output whose body no longer exists, or for which {@link #addOutput} has just failed. */
    void addFallback(KeyedOutput output);

    /**
     * Returns the batch's memory divided by its intended size. From 1 no more bodies are read for it, and from 2 it
     * gets no more outputs.
     */
    double getFillRatio();

    /** Whether {@code output} would add almost no memory. If so, the batch gets it whatever its fill ratio. */
    default boolean repeatsLastOutput(KeyedOutput output) {
        return false;
    }

    /** Returns what the stores of two members receive. One result may stand for all outputs of the batch. */
    List<DeferredStore.Result> finishBatch() throws IOException;
}

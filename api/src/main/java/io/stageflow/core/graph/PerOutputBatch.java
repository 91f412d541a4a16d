package io.stageflow.core.graph;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The batch of a stage that computes one result for each output. */
final class PerOutputBatch implements DeferredBatch {
    private static final double INTENDED_SIZE_BYTES = 256 * 1024;

    private final DeferredStage stage;
    private final List<DeferredStore.Result> results = new ArrayList<>();
    private long sizeBytes;

    PerOutputBatch(DeferredStage stage) {
        this.stage = stage;
    }

    @Override
    public void addOutput(KeyedOutput output, Body body) throws IOException {
        addResult(output, stage.processOutput(output, body));
    }

    @Override
    public void addFallback(KeyedOutput output) {
        addResult(output, stage.createFallback(output));
    }

    @Override
    public double getFillRatio() {
        return sizeBytes / INTENDED_SIZE_BYTES;
    }

    @Override
    public List<DeferredStore.Result> finishBatch() throws IOException {
        stage.flushOutputs();
        return results;
    }

    private void addResult(KeyedOutput output, byte[] value) {
        results.add(new DeferredStore.Result(output.sequence(), output.key(), value));
        sizeBytes += value.length;
    }
}

package io.stageflow.cluster.source;

import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.SourceSession;
import org.jspecify.annotations.Nullable;

/** One source of the graph. All sources of a node share its admission and its stream. */
public record VertexSource<I>(DurableSource shared, Graph.SourceVertex<I> vertex) implements Source<I> {
    @Override
    public double getLoad() {
        return shared.getLoad();
    }

    @Override
    public boolean admitPriority(double priority) {
        return shared.admitPriority(priority);
    }

    @Override
    public int getWindowSize() {
        return shared.getWindowSize();
    }

    @Override
    public boolean isCpuBusy() {
        return shared.isCpuBusy();
    }

    @Override
    public boolean isCpuStarved() {
        return shared.isCpuStarved();
    }

    @Override
    public boolean mustYieldCpu() {
        return shared.mustYieldCpu();
    }

    @Override
    public @Nullable OverloadReason checkKey(String key) {
        return checkKey(key, DurableSource.ORDINARY_PRIORITY);
    }

    @Override
    public @Nullable OverloadReason checkKey(String key, double priority) {
        return shared.checkKey(key, priority);
    }

    @Override
    public SourceSession<I> openSession() {
        return shared.openSession(vertex);
    }
}

package io.stageflow.cluster.queue;

import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.stage.GraphTraversal.StageCaller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Suspends an attempt while all its stage calls wait for services that are down. This node starts none of them in that
 * time, so they do not explain the end of its process. Owned by the event loop.
 */
public final class OutageDetector {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final EventLoop eventLoop;
    private final Consumer<Boolean> suspensionListener;

    /** One element for each outstanding call. */
    private final List<StatelessStage<?, ?>> awaitedStages = new ArrayList<>();

    private EventLoop.Timer timer = () -> {};

    /** {@code suspensionListener} gets the result of each poll. */
    public OutageDetector(EventLoop eventLoop, Consumer<Boolean> suspensionListener) {
        this.eventLoop = eventLoop;
        this.suspensionListener = suspensionListener;
    }

    /** Returns a caller that delegates to {@code caller}, and whose outstanding calls belong to the attempt. */
    public StageCaller trackCalls(StageCaller caller) {
        return (vertex, input) -> {
            awaitedStages.add(vertex.stage());
            return caller.callStage(vertex, input).whenComplete((_, _) -> awaitedStages.remove(vertex.stage()));
        };
    }

    public void startPolling() {
        timer = eventLoop.schedule(POLL_INTERVAL.toNanos(), () -> {
            suspensionListener.accept(!awaitedStages.isEmpty()
                    && awaitedStages.stream().distinct().noneMatch(StatelessStage::isAvailable));
            startPolling();
        });
    }

    public void stopPolling() {
        timer.cancel();
    }
}

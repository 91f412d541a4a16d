package io.stageflow.cluster.queue;

import io.stageflow.cluster.io.AttemptJournal;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.stage.GraphTraversal.StageCaller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Suspends an attempt while all its stage calls wait for services that are down. This node starts none of them in that
 * time, so they do not explain the end of its process. Owned by the event loop.
 */
final class OutageDetector {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final EventLoop eventLoop;
    private final AttemptJournal.Attempt attempt;

    /** One element for each outstanding call. */
    private final List<StatelessStage<?, ?>> awaitedStages = new ArrayList<>();

    private EventLoop.Timer timer = () -> {};

    OutageDetector(EventLoop eventLoop, AttemptJournal.Attempt attempt) {
        this.eventLoop = eventLoop;
        this.attempt = attempt;
    }

    /** Returns a caller that delegates to {@code caller}, and whose outstanding calls belong to the attempt. */
    StageCaller trackCalls(StageCaller caller) {
        return (vertex, input) -> {
            awaitedStages.add(vertex.stage());
            return caller.callStage(vertex, input).whenComplete((_, _) -> awaitedStages.remove(vertex.stage()));
        };
    }

    void startPolling() {
        timer = eventLoop.schedule(POLL_INTERVAL.toNanos(), () -> {
            attempt.setSuspended(!awaitedStages.isEmpty()
                    && awaitedStages.stream().distinct().noneMatch(StatelessStage::isAvailable));
            startPolling();
        });
    }

    void stopPolling() {
        timer.cancel();
    }
}

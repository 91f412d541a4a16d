package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.proto.ResultQueryResponse;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Evaluates the queries that this node gets for one stage. Owned by the event loop. */
final class QueryExecutor {
    private static final int MAX_PENDING_COUNT = 256;

    private final DeferredContext context;
    private final TaskExecutor executor;
    private int pendingCount;

    QueryExecutor(DeferredContext context) {
        this.context = context;
        NodeEnvironment environment = context.environment();
        this.executor = environment.createBlockingExecutor(
                context.vertex().name() + "-query", environment.getReadThreadCount());
    }

    CompletableFuture<Packet<ResultQueryResponse>> submitQuery(
            long lossGeneration, Callable<DeferredStore.Answer> query) {
        if (pendingCount >= MAX_PENDING_COUNT) {
            throw new UnavailableException("pendingCount=" + pendingCount + " of queries is at its bound");
        }
        pendingCount++;
        long deadlineNanos = context.getNanoTime() + MemberQuery.TIMEOUT.toNanos();
        return executor.submit(Priority.INTERACTIVE, () -> {
                    if (context.getNanoTime() - deadlineNanos > 0) {
                        throw new UnavailableException("the query has expired in the queue");
                    }
                    DeferredStore.Answer answer = query.call();
                    return new Packet<>(
                            ResultQueryResponse.newBuilder()
                                    .addAllCoverage(answer.coverage().toDeltas())
                                    .setLossGeneration(lossGeneration)
                                    .build(),
                            List.of(answer.value()));
                })
                .whenComplete((_, _) -> pendingCount--);
    }
}

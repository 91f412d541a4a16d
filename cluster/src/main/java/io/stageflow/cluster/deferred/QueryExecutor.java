package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.proto.ResultQueryResponse;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Evaluates the queries that this node gets for one stage. Owned by the event loop.
 *
 * <p>Queries precede accepted work, but those of one key only up to a share of the CPU. Its further ones get what other
 * work leaves, so they delay neither the partition nor the queries of other keys.
 */
final class QueryExecutor {
    private static final int MAX_PENDING_COUNT = 256;
    private static final double MAX_KEY_CPU_SHARE = 0.15;

    /** A key may use its share of this time at once. */
    private static final long BURST_NANOS = Duration.ofSeconds(10).toNanos();

    /** A key is expensive for {@code EXPENSIVE_KEY_NANOS} after a query that took this much CPU time. */
    private static final long MIN_EXPENSIVE_CPU_NANOS = Duration.ofMillis(5).toNanos();

    private static final long EXPENSIVE_KEY_NANOS = Duration.ofSeconds(30).toNanos();

    private record Evaluation(Packet<ResultQueryResponse> response, long cpuNanos) {}

    private final DeferredContext context;
    private final NodeEnvironment environment;
    private final TaskExecutor executor;
    private final TaskExecutor excessExecutor;

    /** By key, the time at which its share has paid for its queries. Earlier times are removed. */
    private final Map<String, Long> paidNanosByKey = new HashMap<>();

    private final Map<String, Long> expensiveEndNanosByKey = new HashMap<>();
    private int pendingCount;
    private long excessCount;

    QueryExecutor(DeferredContext context) {
        this.context = context;
        this.environment = context.environment();
        String name = context.vertex().name();
        this.executor = environment.createBlockingExecutor(name + "-query", environment.getReadThreadCount());
        this.excessExecutor = environment.createLowPriorityExecutor(name + "-excess");
        environment
                .getMetrics()
                .registerCounter(
                        "deferred_excess_queries",
                        "Queries that ran at low priority, because their key had used its share of the CPU.",
                        () -> (double) excessCount,
                        "stage",
                        name);
    }

    void onTick() {
        paidNanosByKey.values().removeIf(paidNanos -> paidNanos - context.getNanoTime() < 0);
        expensiveEndNanosByKey.values().removeIf(endNanos -> endNanos - context.getNanoTime() < 0);
    }

    boolean isExpensive(String key) {
        return expensiveEndNanosByKey.containsKey(key);
    }

    /** Runs {@code query}, whose cost the request bounds, at the priority of clients. */
    CompletableFuture<Packet<ResultQueryResponse>> submitBoundedQuery(Callable<DeferredStore.Answer> query) {
        return evaluateQuery(executor, /* lossGeneration= */ 0, query).thenApply(Evaluation::response);
    }

    CompletableFuture<Packet<ResultQueryResponse>> submitQuery(
            String key, long lossGeneration, Callable<DeferredStore.Answer> query) {
        long nowNanos = context.getNanoTime();
        boolean isExcess = paidNanosByKey.getOrDefault(key, nowNanos) - nowNanos > BURST_NANOS;
        excessCount += isExcess ? 1 : 0;
        return evaluateQuery(isExcess ? excessExecutor : executor, lossGeneration, query)
                .thenApply(evaluation -> {
                    if (evaluation.cpuNanos() >= MIN_EXPENSIVE_CPU_NANOS) {
                        expensiveEndNanosByKey.put(key, nowNanos + EXPENSIVE_KEY_NANOS);
                    }
                    if (!isExcess) {
                        double paymentNanos =
                                (double) evaluation.cpuNanos() / (MAX_KEY_CPU_SHARE * context.getAvailableCores());
                        paidNanosByKey.put(key, paidNanosByKey.getOrDefault(key, nowNanos) + (long) paymentNanos);
                    }
                    return evaluation.response();
                });
    }

    private CompletableFuture<Evaluation> evaluateQuery(
            TaskExecutor selected, long lossGeneration, Callable<DeferredStore.Answer> query) {
        if (pendingCount >= MAX_PENDING_COUNT) {
            throw new UnavailableException("pendingCount=" + pendingCount + " of queries is at its bound");
        }
        pendingCount++;
        long deadlineNanos = context.getNanoTime() + MemberQuery.TIMEOUT.toNanos();
        return selected.submit(Priority.INTERACTIVE, () -> {
                    if (context.getNanoTime() - deadlineNanos > 0) {
                        throw new UnavailableException("the query has expired in the queue");
                    }
                    long startCpuNanos = environment.getThreadCpuNanos();
                    DeferredStore.Answer answer = query.call();
                    return new Evaluation(
                            new Packet<>(
                                    ResultQueryResponse.newBuilder()
                                            .addAllCoverage(answer.coverage().toDeltas())
                                            .setLossGeneration(lossGeneration)
                                            .build(),
                                    List.of(answer.value())),
                            environment.getThreadCpuNanos() - startCpuNanos);
                })
                .whenComplete((_, _) -> pendingCount--);
    }
}

package io.stageflow.cluster.queue;

import io.stageflow.cluster.execution.proto.ConsumerReport;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.TaskExecutor;
import io.stageflow.core.stage.StageRunner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The stateless stages of a graph, each behind a distributed queue. Owned by the event loop. */
public final class StatelessPipeline {
    private final List<DistributedQueue<Object, Object>> queues = new ArrayList<>();
    private final Map<String, DistributedQueue<Object, Object>> queuesByName = new HashMap<>();

    @SuppressWarnings("unchecked") // Flow has matched the output type of each vertex to the next input type.
    public StatelessPipeline(
            NodeEnvironment environment, Rpc rpc, Membership membership, MessageLog log, Graph<?> graph) {

        for (Graph.StatelessVertex<?, ?> typedVertex : graph.statelessVertices()) {
            Graph.StatelessVertex<Object, Object> vertex = (Graph.StatelessVertex<Object, Object>) typedVertex;
            TaskExecutor blocking =
                    environment.createBlockingExecutor("stage-" + vertex.name(), StageRunner.MAX_BLOCKING_THREAD_COUNT);
            StageRunner.Executors executors = new StageRunner.Executors(
                    environment.getEventLoop(), environment.getWorkers(), blocking, environment::halt);
            // The loads of its outboxes already bound what a feedback stage holds.
            long capacityBytes = MemoryShare.STAGE_QUEUES.getBytes(environment)
                    / Math.max(
                            1,
                            graph.statelessVertices().stream()
                                    .filter(other -> !graph.isFeedbackVertex(other.name()))
                                    .count());
            StageRunner<Object, Object> runner = new StageRunner<>(
                    vertex.name(), vertex.stage(), executors, capacityBytes, environment.getMetrics());
            queues.add(new DistributedQueue<>(
                    environment, rpc, membership, vertex, new StageConsumer<>(environment, log, vertex, runner)));
        }
        queues.forEach(queue -> queuesByName.put(queue.getVertex().name(), queue));
        rpc.registerHandler(
                DistributedQueue.PROCESS,
                (_, request) -> findQueue(request.message().getStageName())
                        .orElseThrow(() -> new UnavailableException(
                                "this node has no stage=" + request.message().getStageName()))
                        .getLocalConsumer()
                        .handleRequest(request));
    }

    /** Returns the first output of the stage, or its fallback. With {@code usesFallback}, the stage does not run. */
    public CompletableFuture<Object> callStage(
            String stageName, Object input, RecordContent content, boolean usesFallback, BooleanSupplier isFinished) {
        DistributedQueue<Object, Object> queue = findQueue(stageName).orElseThrow();
        return usesFallback ? queue.createFallback(input) : queue.submitItem(input, content, isFinished);
    }

    public Optional<DistributedQueue<Object, Object>> findQueue(String stageName) {
        return Optional.ofNullable(queuesByName.get(stageName));
    }

    public boolean isAvailable() {
        for (var queue : queues) {
            if (!queue.getConsumers().hasAvailableConsumer()) {
                return false;
            }
        }
        return true;
    }

    public long getBlockingNanos() {
        return queues.stream()
                .mapToLong(queue -> queue.getLocalConsumer().getBlockingNanos())
                .sum();
    }

    /** Returns the highest {@link DistributedQueue#updateServiceOccupancy}. */
    public double updateServiceOccupancy() {
        return queues.stream()
                .mapToDouble(DistributedQueue::updateServiceOccupancy)
                .max()
                .orElse(0);
    }

    /** Returns how long a new item would wait in the queues of this node's stages. */
    public long getQueueDelayNanos() {
        long delayNanos = 0;
        for (var queue : queues) {
            delayNanos += queue.getLocalConsumer().getQueueDelayNanos();
        }
        return delayNanos;
    }

    public List<ConsumerReport> createReports() {
        return queues.stream()
                .map(queue -> queue.getLocalConsumer().createReport())
                .toList();
    }

    public void updateReports(int partnerNodeId, List<ConsumerReport> reports) {
        for (int index = 0; index < Math.min(queues.size(), reports.size()); index++) {
            queues.get(index).getConsumers().updateReport(partnerNodeId, reports.get(index));
        }
    }
}

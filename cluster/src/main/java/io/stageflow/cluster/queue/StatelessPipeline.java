package io.stageflow.cluster.queue;

import io.stageflow.cluster.delivery.DeliveryRouter;
import io.stageflow.cluster.execution.proto.ConsumerReport;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.TaskExecutor;
import io.stageflow.core.stage.StageRunner;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The stateless stages of a graph in sequence, each behind a distributed queue. Owned by the event loop. */
public final class StatelessPipeline<I> {
    private final List<DistributedQueue<Object, Object>> queues = new ArrayList<>();
    private final Codec<Object> keyedCodec;

    @SuppressWarnings("unchecked") // Graph.Builder has matched the output type of each vertex to the next input type.
    public StatelessPipeline(
            NodeEnvironment environment, Rpc rpc, Membership membership, MessageLog log, Graph<I> graph) {
        keyedCodec = (Codec<Object>) graph.keyedVertex().inputCodec();
        for (Graph.StatelessVertex<?, ?> typedVertex : graph.statelessVertices()) {
            Graph.StatelessVertex<Object, Object> vertex = (Graph.StatelessVertex<Object, Object>) typedVertex;
            TaskExecutor blocking =
                    environment.createBlockingExecutor("stage-" + vertex.name(), StageRunner.MAX_BLOCKING_THREAD_COUNT);
            StageRunner.Executors executors = new StageRunner.Executors(
                    environment.getEventLoop(), environment.getWorkers(), blocking, environment::halt);
            long capacityBytes = MemoryShare.STAGE_QUEUES.getBytes(environment)
                    / graph.statelessVertices().size();
            StageRunner<Object, Object> runner = new StageRunner<>(
                    vertex.name(), vertex.stage(), executors, capacityBytes, environment.getMetrics());
            queues.add(new DistributedQueue<>(
                    environment, rpc, membership, vertex, new StageConsumer<>(environment, log, vertex, runner)));
        }
        rpc.registerHandler(
                DistributedQueue.PROCESS,
                (_, request) -> findQueue(request.message().getStageName())
                        .orElseThrow(() -> new UnavailableException(
                                "this node has no stage=" + request.message().getStageName()))
                        .getLocalConsumer()
                        .handleRequest(request));
    }

    /** Runs all stages and calls {@code callback} once with the encoded input of the keyed stage. */
    public void processItem(I input, RecordContent content, Consumer<byte[]> callback) {
        runStage(0, input, content, output -> {
            byte[] item = keyedCodec.encode(output);
            callback.accept(item.length <= DeliveryRouter.MAX_ITEM_SIZE_BYTES ? item : createFallback(input));
        });
    }

    /** Returns the encoded input of the keyed stage without running any stage. */
    byte[] createFallback(I input) {
        Object item = input;
        for (DistributedQueue<Object, Object> queue : queues) {
            item = queue.createFallback(item);
        }
        return keyedCodec.encode(item);
    }

    public Optional<DistributedQueue<Object, Object>> findQueue(String stageName) {
        return queues.stream()
                .filter(queue -> queue.getVertex().name().equals(stageName))
                .findFirst();
    }

    public boolean isAvailable() {
        return queues.stream().allMatch(queue -> queue.getConsumers().hasAvailableConsumer());
    }

    public long getBlockingNanos() {
        return queues.stream()
                .mapToLong(queue -> queue.getLocalConsumer().getBlockingNanos())
                .sum();
    }

    /** Returns how long a new item would wait in the queues of this node's stages. */
    public long getQueueDelayNanos() {
        return queues.stream()
                .mapToLong(queue -> queue.getLocalConsumer().getQueueDelayNanos())
                .sum();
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

    private void runStage(int stageIndex, Object input, RecordContent content, Consumer<Object> callback) {
        if (stageIndex == queues.size()) {
            callback.accept(input);
        } else {
            queues.get(stageIndex)
                    .submitItem(input, content, output -> runStage(stageIndex + 1, output, content, callback));
        }
    }
}

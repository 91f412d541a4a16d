package io.stageflow.simulation.scenario;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Random clients on random nodes: sessions of pipelined requests, commands, queries and body reads. */
final class Workload {
    static final List<String> KEYS =
            IntStream.range(0, 8).mapToObj(index -> "key" + index).toList();

    private static final int MAX_SESSION_LENGTH = 6;

    private final ScenarioCluster cluster;
    private final Simulation simulation;
    private final History history;
    private final SplittableRandom random;
    private final Duration maxActionInterval;

    /** Large bodies that are mostly released soon make the log compact its segments during the faults. */
    private final boolean causesCompaction;

    private boolean isStopped;

    Workload(ScenarioCluster cluster, Duration maxActionInterval) {
        this.maxActionInterval = maxActionInterval;
        this.cluster = cluster;
        this.simulation = cluster.simulation;
        this.history = cluster.history;
        this.random = simulation.getRandom().split();
        this.causesCompaction = random.nextInt(8) == 0 && !cluster.hasSmallMemory;
    }

    void runActionsRepeatedly() {
        if (isStopped) {
            return;
        }
        cluster.runClient(cluster.drawMachine(), client -> {
            if (causesCompaction) {
                IntStream.range(0, 4).forEach(_ -> useReferencedBody(client::releaseBody));
            }
            switch (random.nextInt(12)) {
                case 0, 1, 2 -> client.queryLength(drawKey());
                case 3 -> client.queryDeferredStage(drawKey(), _ -> {});
                case 4 ->
                    client.attachBody(
                            history.createOperation(Operation.Kind.ATTACH, List.of(drawKey()), drawBodySizeBytes()));
                case 5, 6 -> useReferencedBody(client::releaseBody);
                case 7, 8 -> useReferencedBody((key, operation) -> client.readBody(key, operation, () -> {}));
                default -> startSession(client);
            }
        });
        simulation.schedule(cluster.drawDuration(maxActionInterval), this::runActionsRepeatedly);
    }

    void stop() {
        isStopped = true;
    }

    void startSession(Client client) {
        continueSession(client, client.openSession(), null, 1 + random.nextInt(MAX_SESSION_LENGTH));
    }

    private void continueSession(
            Client client, SourceSession<Integer> session, @Nullable Operation predecessor, int remainingCount) {
        if (isStopped
                || remainingCount == 0
                || (predecessor != null && predecessor.state == Operation.State.INDETERMINATE)) {
            return;
        }
        List<String> keys = Stream.generate(this::drawKey)
                .limit(random.nextBoolean() ? 1 : 3)
                .distinct()
                .toList();
        Operation operation = history.createOperation(
                random.nextInt(50) == 0 ? Operation.Kind.FAILING_REQUEST : Operation.Kind.REQUEST,
                keys,
                drawBodySizeBytes());
        operation.predecessor = predecessor;
        client.uploadBody(session, operation, upload -> {
            if (random.nextInt(30) == 0) {
                upload.abort();
                return;
            }
            client.commitUpload(upload, operation);
            client.environment
                    .getEventLoop()
                    .schedule(
                            cluster.drawLogUniformDuration(Duration.ofMillis(200))
                                    .toNanos(),
                            () -> continueSession(client, session, operation, remainingCount - 1));
        });
    }

    private void useReferencedBody(BiConsumer<String, Operation> action) {
        String key = drawKey();
        List<Operation> candidates = history.getOutputs(key).values().stream()
                .filter(operation -> !operation.releasingKeys.contains(key))
                .toList();
        if (!candidates.isEmpty()) {
            action.accept(
                    key,
                    random.nextBoolean() ? candidates.getLast() : candidates.get(random.nextInt(candidates.size())));
        }
    }

    /** Low indexes are far more frequent than high ones. */
    private String drawKey() {
        return KEYS.get(random.nextInt(1 + random.nextInt(KEYS.size())));
    }

    private int drawBodySizeBytes() {
        return (random.nextInt(300) == 0 && !cluster.hasSmallMemory ? Body.CHUNK_SIZE_BYTES : 0)
                + random.nextInt(Operation.MIN_BODY_SIZE_BYTES, causesCompaction ? 30_000 : 700);
    }
}

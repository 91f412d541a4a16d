package io.stageflow.server.node;

import io.stageflow.cluster.partition.LostItemFinder;
import io.stageflow.cluster.partition.PartitionStatus;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.StateFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that the cluster has lost accepted data, and reports that until an operator acknowledges it. Thread-safe.
 *
 * <p>A partition knows when it has lost operations, but nobody knows that both copies of a body are gone until one is
 * read. Each node therefore reads one random body of the partitions that it leads per {@link #SAMPLE_INTERVAL}. Pairs
 * and samples both grow with the cluster, so the loss of a whole pair is found within a minute or so at any size.
 */
final class LossMonitor {
    /** Losses up to this point of a partition are known to the operator. */
    record Position(long lastSequence, long lossGeneration) {}

    /** The content of the state file. {@code acknowledgedPositions} is keyed by partition id. */
    record State(boolean hasLoss, Map<Integer, Position> acknowledgedPositions) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(LossMonitor.class);
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
    private static final Position START = new Position(0, 0);

    private final ProductionEnvironment environment;
    private final LostItemFinder finder;
    private final StateFile file;
    private volatile State state = new State(false, Map.of());

    LossMonitor(ProductionEnvironment environment, LostItemFinder finder, StateFile file) throws IOException {
        this.environment = environment;
        this.finder = finder;
        this.file = file;
        ByteBuffer payload = file.readPayload();
        if (payload != null) {
            byte[] json = new byte[payload.remaining()];
            payload.get(json);
            state = Json.MAPPER.readValue(json, State.class);
        }
    }

    void start(AdminServer server, NodeOperations operations) {
        environment
                .getMetrics()
                .registerGauge(
                        ClusterStatus.LOSS_METRIC,
                        "1 if this node has found lost data, until an operator acknowledges that",
                        () -> state.hasLoss() ? 1 : 0);
        operations.addOperation("list-partitions", _ -> listPartitions());
        operations.addOperation("acknowledge-loss", json -> acknowledgeLoss(Json.MAPPER.readValue(json, State.class)));
        server.addRoute("POST", "/acknowledge-loss", _ -> acknowledgeOnAllNodes(operations));
        Thread.ofPlatform().name("loss-monitor").daemon().start(this::takeSamples);
    }

    private List<PartitionStatus> listPartitions() {
        return environment.callOnEventLoop(finder::listPartitions);
    }

    /** Every node stores all positions, because a partition may move to it. */
    private static AdminServer.Response acknowledgeOnAllNodes(NodeOperations operations) {
        Map<Integer, Position> positions = new HashMap<>();
        operations.runOnAllNodes("list-partitions", "", PartitionStatus[].class, MonitoringRoutes.NODE_TIMEOUT).stream()
                .flatMap(result -> Stream.ofNullable(result.value()))
                .flatMap(Stream::of)
                .filter(PartitionStatus::isLeader)
                .forEach(partition -> positions.put(
                        partition.partitionId(), new Position(partition.lastSequence(), partition.lossGeneration())));
        String argument = Json.MAPPER.writeValueAsString(new State(false, positions));
        return AdminServer.Response.createJson(
                200,
                operations.runOnAllNodes("acknowledge-loss", argument, Boolean.class, MonitoringRoutes.NODE_TIMEOUT));
    }

    private synchronized boolean acknowledgeLoss(State acknowledgment) throws IOException {
        Map<Integer, Position> positions = new HashMap<>(state.acknowledgedPositions());
        positions.putAll(acknowledgment.acknowledgedPositions());
        storeState(new State(false, positions));
        return true;
    }

    private void takeSamples() {
        while (true) {
            try {
                Thread.sleep(SAMPLE_INTERVAL);
                State sampledState = state;
                if (!sampledState.hasLoss() && findLoss(sampledState.acknowledgedPositions())) {
                    recordLoss(sampledState);
                }
            } catch (CompletionException _) {
                // A holder of the body is unavailable, which proves no loss.
            } catch (IOException failure) {
                LOGGER.warn("Cannot write file={}", file.getName(), failure);
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    private boolean findLoss(Map<Integer, Position> acknowledgedPositions) {
        long outputCount = 0;
        int sampledPartitionId = 0;
        long sampledSequence = 0;
        for (PartitionStatus partition : listPartitions()) {
            if (!partition.isLeader() || partition.isReplaying()) {
                continue;
            }
            Position position = acknowledgedPositions.getOrDefault(partition.partitionId(), START);
            if (partition.lossGeneration() != position.lossGeneration()) {
                return true;
            }
            // Reservoir sampling gives each output the same probability.
            long newCount = Math.max(0, partition.lastSequence() - position.lastSequence());
            outputCount += newCount;
            long index = newCount == 0 ? 0 : ThreadLocalRandom.current().nextLong(outputCount);
            if (index < newCount) {
                sampledPartitionId = partition.partitionId();
                sampledSequence = position.lastSequence() + 1 + index;
            }
        }
        return outputCount > 0
                && finder.isOutputLost(sampledPartitionId, sampledSequence).join();
    }

    private synchronized void recordLoss(State sampledState) throws IOException {
        if (state.equals(sampledState)) {
            LOGGER.error("Accepted data is lost; `stageflow cluster list-lost` lists it");
            storeState(new State(true, state.acknowledgedPositions()));
        }
    }

    private void storeState(State newState) throws IOException {
        state = newState;
        file.writePayload(Json.encodeCompactly(newState));
    }
}

package io.stageflow.simulation.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.io.PeerDirectory;
import io.stageflow.cluster.io.Transport;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.simulation.SimulatedCluster;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent queries whose results exceed the transport's backlog. */
class DroppedResponseTest {
    private static final int RESULT_SIZE_BYTES = 100_000;
    private static final int QUERY_COUNT_PER_NODE = 40;

    private int executionCount;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersABurstOfQueriesWithoutATimeout(boolean dropsSmallFrames) {
        SimulatedCluster<ClusterNode<String>> cluster = new SimulatedCluster<>(1, 3, environment -> {
            ClusterNode<String> node = new ClusterNode<>(
                    replaceTransport(environment, new BoundedTransport(environment, dropsSmallFrames)),
                    SimulatedCluster.createMap(3),
                    createGraph());
            node.start();
            return node;
        });
        cluster.startNodes();
        cluster.getSimulation().advanceTime(Duration.ofSeconds(10));

        List<CompletableFuture<byte[]>> results = IntStream.range(0, 3 * QUERY_COUNT_PER_NODE)
                .mapToObj(index -> cluster.getNode(index % 3).getKeyedClient().runQuery("key", new byte[0]))
                .toList();
        cluster.getSimulation().advanceTime(Duration.ofSeconds(1));

        assertThat(results.stream()
                        .filter(result -> result.isDone() && result.join().length == RESULT_SIZE_BYTES)
                        .count())
                .as("answered queries")
                .isEqualTo(results.size());
        assertThat(executionCount).isBetween(results.size() + 1, 3 * results.size());
    }

    private Graph<String> createGraph() {
        return Graph.fromSource("source", Codec.TEXT).addKeyedStage("end", new RecordingStage("end") {
            @Override
            public byte[] runQuery(KeyedView state, byte[] query) {
                executionCount++;
                return new byte[RESULT_SIZE_BYTES];
            }
        });
    }

    private static NodeEnvironment replaceTransport(NodeEnvironment environment, Transport transport) {
        return (NodeEnvironment) Proxy.newProxyInstance(
                NodeEnvironment.class.getClassLoader(),
                new Class<?>[] {NodeEnvironment.class},
                (_, method, arguments) ->
                        method.getName().equals("getTransport") ? transport : method.invoke(environment, arguments));
    }

    /**
     * Accepts three results per peer in 10 ms. With {@code dropsSmallFrames}, other frames share that backlog, as they
     * do in production with results below the size of bulk frames.
     */
    private static final class BoundedTransport implements Transport {
        private final NodeEnvironment environment;
        private final boolean dropsSmallFrames;
        private final Map<Integer, Integer> resultCountsByNodeId = new HashMap<>();

        BoundedTransport(NodeEnvironment environment, boolean dropsSmallFrames) {
            this.environment = environment;
            this.dropsSmallFrames = dropsSmallFrames;
        }

        @Override
        public void setReceiver(Receiver receiver) {
            environment.getTransport().setReceiver(receiver);
        }

        @Override
        public void setPeers(PeerDirectory peers) {
            environment.getTransport().setPeers(peers);
        }

        @Override
        public boolean send(int nodeId, Frame frame) {
            boolean isResult = frame.attachments().stream().anyMatch(bytes -> bytes.length >= RESULT_SIZE_BYTES);
            if (resultCountsByNodeId.getOrDefault(nodeId, 0) >= 3 && (isResult || dropsSmallFrames)) {
                return false;
            }
            if (isResult) {
                resultCountsByNodeId.merge(nodeId, 1, Integer::sum);
                environment
                        .getEventLoop()
                        .schedule(
                                Duration.ofMillis(10).toNanos(),
                                () -> resultCountsByNodeId.merge(nodeId, -1, Integer::sum));
            }
            return environment.getTransport().send(nodeId, frame);
        }
    }
}

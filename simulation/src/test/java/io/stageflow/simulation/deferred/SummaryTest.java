package io.stageflow.simulation.deferred;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.BatchedDeferredStage;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.DeferredBatch;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedProcess;
import io.stageflow.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A body is its request's id, and its summary is the negated id. */
class SummaryTest {
    private static final int NODE_COUNT = 6;
    private static final int KEY_COUNT_PER_REQUEST = 3;

    private record Result(String key, int requestId) {}

    private final Set<Result> acknowledgedResults = new HashSet<>();
    private final Set<Result> results = new HashSet<>();
    private final ClusterMap map = SimulatedCluster.createMap(NODE_COUNT);
    private SimulatedCluster<ClusterNode<Integer>> cluster;
    private Simulation simulation;
    private boolean acceptsSummaries = true;
    private int slowStageNodeId = -1;
    private int lastRequestId;
    private int readCount;
    private int summarizedCount;

    @Test
    void everyKeyOfARequestIsProcessedWithoutARead() {
        startCluster(1, _ -> {});
        submitRequests(600);
        awaitResults();

        assertThat(summarizedCount).isEqualTo(600 * KEY_COUNT_PER_REQUEST);
        assertThat(readCount).isZero();
    }

    @Test
    void stageThatRunsOnAnotherNodeReturnsItsSummary() {
        slowStageNodeId = 0;
        startCluster(1, _ -> {});
        submitRequests(600);
        awaitResults();

        assertThat(cluster.sumMetric("stage_remote_items")).isGreaterThan(50);
        assertThat(readCount).isZero();
    }

    @Test
    void theBodyIsReadIfTheStageRejectsItsSummary() {
        acceptsSummaries = false;
        startCluster(1, _ -> {});
        submitRequests(100);
        awaitResults();

        assertThat(summarizedCount).isZero();
    }

    @Test
    void disabledMechanismLeavesNoSummary() {
        startCluster(1, machine -> machine.disableMechanism(Mechanism.SUMMARIES));
        submitRequests(100);
        awaitResults();

        assertThat(summarizedCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void faultsLoseSummariesButNoResult(long seed) {
        startCluster(seed, _ -> {});
        for (int round = 0; round < 4; round++) {
            SimulatedMachine<?> machine =
                    cluster.getMachine(simulation.getRandom().nextInt(NODE_COUNT));
            submitRequests(150);
            if (round % 2 == 0) {
                machine.cutPower();
                submitRequests(300);
                machine.start();
            } else {
                machine.pause();
                submitRequests(300);
                machine.resume();
            }
            simulation.advanceTime(Duration.ofSeconds(10));
        }
        awaitResults();

        assertThat(summarizedCount).isPositive();
        assertThat(readCount).isPositive();
    }

    @Test
    void overloadDefersOnlyTheOutputsWithoutSummaries() {
        DeferredFixture fixture = new DeferredFixture(1);
        fixture.isOverloaded = true;
        fixture.pushesSummaries = true;
        fixture.emitOutputs(100, 5);
        assertThat(fixture.sumProcessedCounts()).as("a short overload").isZero();

        fixture.emitOutputs(100, 65);
        assertThat(fixture.sumProcessedCounts()).as("a long overload").isGreaterThan(6800);

        fixture.pushesSummaries = false;
        fixture.emitOutputs(100, 20);
        fixture.simulation.advanceTime(Duration.ofSeconds(10));
        // One range may have outputs of both kinds.
        assertThat(fixture.sumProcessedCounts()).isBetween(7000L - 64, 7000L + 64);
        assertThat(fixture.processedCounts[fixture.leaderId]).isEqualTo(fixture.sumProcessedCounts());
        assertThat(fixture.getLeaderMetric("deferred_backlog_items")).isBetween(2000.0 - 64, 2000.0 + 64);

        fixture.isOverloaded = false;
        fixture.simulation.runUntil(
                () -> fixture.getLeaderMetric("deferred_backlog_items") == 0, Duration.ofSeconds(20));
    }

    @Test
    void leaderThatStaysOverloadedProcessesWhatItsPredecessorLeft() {
        DeferredFixture fixture = new DeferredFixture(1, /* keepsResults= */ true);
        fixture.isOverloaded = true;
        fixture.pushesSummaries = true;
        fixture.emitOutputs(100, 20);
        fixture.leaderId = 1;
        fixture.emitOutputs(100, 38);

        assertThat(fixture.getLeaderMetric("deferred_backlog_age_seconds")).isBetween(1.0, 15.0);
    }

    @Test
    void overloadedLeaderProcessesAFewOutputsWithoutSummariesWithin25Seconds() {
        DeferredFixture fixture = createSummarizingFixture(/* isOverloaded= */ true);
        fixture.emitOutputs(100, 20);
        fixture.lastSequence += 300;
        for (int second = 0; second < 40; second++) {
            fixture.emitOutputs(100, 1);
            assertThat(fixture.getLeaderMetric("deferred_backlog_age_seconds")).isLessThan(25);
        }
        // One range may have outputs of both kinds.
        assertThat(fixture.readCount).isBetween(300, 300 + 64);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerLeaderProcessesItsSummaries(boolean isOverloaded) {
        DeferredFixture fixture = createSummarizingFixture(isOverloaded);
        fixture.emitOutputs(100, 20);
        fixture.leaderId = 1;
        fixture.emitOutputs(100, 20);
        fixture.isOverloaded = false;
        fixture.awaitTwoCopies(Duration.ofSeconds(5));

        // Both leaders notice the change with their next tick.
        assertThat(fixture.readCount).isLessThanOrEqualTo(40);
        assertThat(fixture.sumProcessedCounts()).isBetween(4000L, 4040L);
    }

    @Test
    void successorProcessesTheOutputsOfAKilledLeader() {
        DeferredFixture fixture = createSummarizingFixture(/* isOverloaded= */ true);
        fixture.emitOutputs(100, 10);
        fixture.cluster.getMachine(0).kill();
        fixture.leaderId = 1;
        fixture.isOverloaded = false;

        fixture.awaitTwoCopies(Duration.ofSeconds(8));
        assertThat(fixture.readCount).isEqualTo(1000);
    }

    @Test
    void newLeaderDoesNotReportProcessedOutputsAsItsBacklog() {
        DeferredFixture fixture = createSummarizingFixture(/* isOverloaded= */ false);
        fixture.emitOutputs(100, 10);
        fixture.awaitTwoCopies(Duration.ofSeconds(5));
        fixture.leaderId = 1;

        assertThat(fixture.getLeaderMetric("deferred_backlog_items")).isEqualTo(1);
        fixture.awaitTwoCopies(Duration.ofSeconds(1));
    }

    @Test
    void queryFindsTheSummariesOfTheLeader() {
        DeferredFixture fixture = createSummarizingFixture(/* isOverloaded= */ true);
        fixture.emitOutputs(100, 1);
        fixture.lastSequence += 10;
        assertThat(fixture.querySummaries(2, 51)).isEqualTo(SequenceSets.createRange(51, 101));

        fixture.cluster.getMachine(fixture.leaderId).pause();
        assertThat(fixture.querySummaries(2, 51).isEmpty()).isTrue();
    }

    @Test
    void queryOfManySummariesEndsTheirWait() {
        DeferredFixture fixture = createSummarizingFixture(/* isOverloaded= */ true);
        fixture.emitOutputs(100, 5);
        fixture.querySummaries(2, 491);
        fixture.simulation.advanceTime(Duration.ofSeconds(1));
        assertThat(fixture.sumProcessedCounts()).isZero();

        fixture.querySummaries(2, 1);
        fixture.simulation.advanceTime(Duration.ofSeconds(3));
        assertThat(fixture.sumProcessedCounts()).isEqualTo(500);
        assertThat(fixture.readCount).isZero();
    }

    private static DeferredFixture createSummarizingFixture(boolean isOverloaded) {
        DeferredFixture fixture = new DeferredFixture(1, /* keepsResults= */ true);
        fixture.isOverloaded = isOverloaded;
        fixture.pushesSummaries = true;
        return fixture;
    }

    private void startCluster(long seed, Consumer<SimulatedMachine<?>> configureMachine) {
        cluster = new SimulatedCluster<>(seed, NODE_COUNT, environment -> {
            ClusterNode<Integer> node = new ClusterNode<>(environment, map, createGraph(environment));
            node.getDeliveryForwarder().setMinRelayNodeCount(3);
            node.start();
            return node;
        });
        simulation = cluster.getSimulation();
        cluster.listMachines().forEach(configureMachine);
        cluster.startNodes();
        simulation.advanceTime(Duration.ofSeconds(10));
    }

    private void submitRequests(int count) {
        for (int index = 0; index < count; index++) {
            SimulatedMachine<ClusterNode<Integer>> machine = cluster.getMachine(index % NODE_COUNT);
            int requestId = ++lastRequestId;
            List<String> keys = IntStream.range(0, KEY_COUNT_PER_REQUEST)
                    .mapToObj(number -> "key" + (requestId + 1000 * number))
                    .toList();
            if (machine.isRunning()
                    && machine.getNode().getSource().openSession().admitRequest(0, 1)
                            instanceof Admission.Admitted<Integer>(var upload)) {
                upload.writeBody(ByteBuffer.wrap(encodeNumber(requestId)));
                upload.commit(keys, requestId)
                        .thenRun(() -> keys.forEach(key -> acknowledgedResults.add(new Result(key, requestId))));
            }
            simulation.advanceTime(Duration.ofMillis(10));
        }
    }

    private void awaitResults() {
        simulation.advanceTime(Duration.ofSeconds(5));
        simulation.runUntil(() -> results.containsAll(acknowledgedResults), Duration.ofSeconds(60));
        assertThat(acknowledgedResults.size()).isGreaterThan(lastRequestId * KEY_COUNT_PER_REQUEST / 2);
        assertThat(results)
                .allMatch(result -> (Integer.parseInt(result.key().substring(3)) - result.requestId()) % 1000 == 0);
    }

    private static byte[] encodeNumber(int number) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
    }

    private Graph<Integer> createGraph(NodeEnvironment environment) {
        StatelessStage<Integer, Integer> summarizer = new StatelessStage<>() {
            @Override
            public Integer processItem(Integer requestId, Body body) {
                if (environment.getNodeId() == slowStageNodeId) {
                    SimulatedProcess.consumeCpu(
                            environment, Duration.ofMillis(40).toNanos());
                }
                Consumer<byte[]> summaryConsumer = body.getSummaryConsumer();
                if (summaryConsumer != null) {
                    summaryConsumer.accept(encodeNumber(-requestId));
                }
                return requestId;
            }

            @Override
            public Integer createFallback(Integer requestId) {
                return requestId;
            }
        };
        return Graph.fromSource("submit", SimulatedCluster.INTEGER_CODEC)
                .addStatelessStage("summarize", summarizer, SimulatedCluster.INTEGER_CODEC)
                .addKeyedStage("record", new KeyedStage<Integer>() {
                    @Override
                    public void applyItem(KeyedState state, Integer item, BodyReference body) {
                        state.emitOutput(new byte[0], body);
                    }

                    @Override
                    public byte[] runQuery(KeyedView state, byte[] query) {
                        return query;
                    }
                })
                .addDeferredStage("collect", new Collector());
    }

    private final class Collector implements BatchedDeferredStage, DeferredBatch {
        @Override
        public DeferredBatch startBatch(int partitionId) {
            return this;
        }

        @Override
        public boolean acceptsSummary(KeyedOutput output, ByteBuffer summary) {
            return acceptsSummaries;
        }

        @Override
        public boolean isBlocking() {
            return false;
        }

        @Override
        public void addOutput(KeyedOutput output, Body body) throws IOException {
            readCount++;
            results.add(new Result(
                    output.key(),
                    ByteBuffer.wrap(body.openStream().readAllBytes()).getInt()));
        }

        @Override
        public void addSummary(KeyedOutput output, ByteBuffer summary) {
            summarizedCount++;
            results.add(new Result(output.key(), -summary.getInt(0)));
        }

        @Override
        public void addFallback(KeyedOutput output) {}

        @Override
        public double getFillRatio() {
            return 0;
        }

        @Override
        public List<DeferredStore.Result> finishBatch() {
            return List.of();
        }
    }
}

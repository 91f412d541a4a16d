package io.stageflow.simulation.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.partition.FailedItemClient;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Flow;
import io.stageflow.core.graph.GraphBuilder;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.RequestOutcome;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.TrackingOptions;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.GraphSimulation;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GraphExecutionTest {
    private final AtomicInteger callCount = new AtomicInteger();
    private final AtomicBoolean hasOldCode = new AtomicBoolean(true);
    private final AtomicReference<GraphSimulation<String>> started = new AtomicReference<>();

    @Test
    void appliesAnItemOnceAlthoughEachAttemptComputesAnotherKey() {
        var cluster = startCluster((_, flow) -> flow.keyBy(_ -> "key" + callCount.incrementAndGet() % 7)
                .addKeyedStage("end", new RecordingStage("end")));
        List<String> acknowledged = new ArrayList<>();
        Duration duration = Duration.ofSeconds(20);
        IntStream.range(0, 1500)
                .mapToObj(Integer::toString)
                .forEach(input -> cluster.scheduleClient(
                        duration,
                        runtime -> admitRequest(runtime)
                                .ifPresent(upload ->
                                        upload.commit(List.of(input), input).thenRun(() -> acknowledged.add(input)))));
        cluster.runFaults(duration, 8);
        cluster.waitUntilIdle();

        List<String> applied = IntStream.range(0, 7)
                .boxed()
                .flatMap(index -> listItems("end", "key" + index).stream())
                .map(item -> item.substring(0, item.indexOf(' ')))
                .toList();
        assertThat(applied).doesNotHaveDuplicates().containsAll(acknowledged).hasSizeLessThan(callCount.get());
    }

    @Test
    void keepsTheOutputsOnWhichAnEdgeThrowsUntilARetry() {
        Predicate<String> filter = item -> {
            if (hasOldCode.get() && (item.equals("early") || item.startsWith("late "))) {
                throw new ArithmeticException();
            }
            return true;
        };
        var cluster = startCluster((_, flow) -> flow.filter(filter)
                .addKeyedStage("first", new RecordingStage.Emitting("first", _ -> "a"))
                .filter(filter)
                .addKeyedStage("end", new RecordingStage("end")));
        sendRequests("early", "late", "good");
        int partitionId = SimulatedCluster.createMap(3).findPartitionId("a");
        var failed = cluster.runCall(
                        node -> node.getFailedItemClient().readPage(partitionId, FailedItemClient.LOWEST_ID, 0))
                .items();
        assertThat(failed).extracting(FailedItemClient.Item::vertexName).containsExactly("source", "first");

        for (boolean throwsAgain : List.of(true, false, false)) {
            hasOldCode.set(throwsAgain);
            cluster.runCall(node -> node.getFailedItemClient().retryItems(partitionId, failed));
            cluster.waitUntilIdle();
        }
        assertThat(listItems("end", "a"))
                .containsExactlyInAnyOrder(
                        "good first@a to a end@a", "early first@a to a end@a", "late first@a to a end@a");
    }

    @Test
    void returnsTheResultOfALaterStageAndAppliesAnIdempotencyKeyOncePerDay() {
        var cluster =
                startCluster((_, flow) -> flow.addKeyedStage("first", new RecordingStage.Emitting("first", _ -> "b"))
                        .addKeyedStage("end", new RecordingStage("end") {
                            @Override
                            public void applyItem(KeyedState state, String item, BodyReference body) {
                                super.applyItem(state, item, body);
                                state.setResult(Codec.TEXT, item);
                            }
                        }));
        RequestOutcome first = sendTracked("one", "token");
        RequestOutcome repeated = sendTracked("one", "token");

        assertThat(repeated.requestId()).isEqualTo(first.requestId());
        assertThat(repeated.result()).isEqualTo(first.result()).asString().isEqualTo("one first@a to b");
        assertThat(sendTracked("two", "token").isConflict()).isTrue();
        assertThat(listItems("end", "b")).hasSize(1);

        cluster.getMachines().listMachines().forEach(machine -> machine.shiftWallClock(Duration.ofHours(25)));
        sendTracked("three", "other token");
        assertThat(sendTracked("two", "token").result()).asString().isEqualTo("two first@a to b");
    }

    @Test
    void admitsOnlyWhatAStageAfterTwoKeyedStagesCanProcess() {
        int capacityPerSecond = 150;
        var cluster = startCluster((environment, flow) -> flow.addKeyedStage(
                        "first", new RecordingStage.Emitting("first", _ -> "b"))
                .addKeyedStage("second", new RecordingStage.Emitting("second", item -> item))
                .addStatelessStage(
                        "slow",
                        StatelessStage.of(
                                item -> {
                                    SimulatedProcess.consumeCpu(environment, 3_000_000_000L / capacityPerSecond);
                                    return item;
                                },
                                item -> item),
                        Codec.TEXT)
                .addKeyedStage("end", new RecordingStage("end")));
        Duration duration = Duration.ofSeconds(60);
        IntStream.range(0, 5 * capacityPerSecond * 60)
                .mapToObj(Integer::toString)
                .forEach(input -> cluster.scheduleClient(duration, runtime -> {
                    if (runtime.getSource().checkKey(input) == null) {
                        admitRequest(runtime)
                                .ifPresent(upload ->
                                        upload.commit(List.of(input), input).thenRun(callCount::incrementAndGet));
                    }
                }));
        cluster.getSimulation().advanceTime(duration);

        double processedCount = cluster.getMachines().sumMetric("stage_processed_items");

        assertThat(processedCount).isGreaterThan(0.8 * capacityPerSecond * 60);
        assertThat(callCount.get() - processedCount).as("backlog").isLessThan(30.0 * capacityPerSecond);
    }

    @Test
    void holdsItemsForANewStageUntilEveryReplicaHasIt() {
        var cluster = startCluster((_, flow) -> {
            if (!hasOldCode.get()) {
                flow.addKeyedStage("added", new RecordingStage("added"));
            }
            flow.addKeyedStage("end", new RecordingStage("end"));
        });
        sendRequests("old");
        hasOldCode.set(false);
        for (var machine : cluster.getMachines().listMachines()) {
            machine.kill();
            machine.start();
            cluster.getSimulation().advanceTime(Duration.ofSeconds(3));
            if (machine.getNodeId() == 1) {
                cluster.runCall(node -> admitRequest(node).orElseThrow().commit(List.of("a"), "new"));
                cluster.getSimulation().advanceTime(Duration.ofSeconds(1));
                assertThat(listItems("end", "a")).hasSize(1);
            }
        }
        cluster.waitUntilIdle();

        assertThat(listItems("end", "a")).containsExactly("old end@a", "new end@a");
        assertThat(listItems("added", "a")).containsExactly("new added@a");
    }

    @Test
    void retriesAFailedItemOfALaterStageAfterItsUpgradeAndRefusesTheOldCode() {
        var cluster = startCluster((_, flow) -> {
            int version = hasOldCode.get() ? 1 : 2;
            flow.addKeyedStage("first", new RecordingStage.Emitting("first", _ -> "b"))
                    .addKeyedStage("end", new RecordingStage("end") {
                        @Override
                        public int getVersion() {
                            return version;
                        }

                        @Override
                        public int getOldestVersion() {
                            return 1;
                        }

                        @Override
                        public void applyItem(KeyedState state, String item, BodyReference body) {
                            super.applyItem(state, item, body);
                            if (state.getStageVersion() == 1) {
                                throw new ArithmeticException();
                            }
                        }
                    });
        });
        sendRequests("one");
        hasOldCode.set(false);
        var machines = cluster.getMachines();
        machines.listMachines().forEach(SimulatedMachine::kill);
        machines.startNodes();
        cluster.waitUntilIdle();
        assertThat(listItems("end", "b")).isEmpty();

        int partitionId = SimulatedCluster.createMap(3).findPartitionId("b");
        cluster.runCall(node -> node.getFailedItemClient()
                .readPage(partitionId, FailedItemClient.LOWEST_ID, 0)
                .thenCompose(page -> node.getFailedItemClient().retryItems(partitionId, page.items())));
        assertThat(listItems("end", "b")).containsExactly("one first@a to b end@b");

        List<Throwable> haltCauses = new ArrayList<>();
        hasOldCode.set(true);
        machines.getMachine(2).setHaltHandler(haltCauses::add);
        machines.getMachine(2).kill();
        machines.startNodes();
        cluster.getSimulation().advanceTime(Duration.ofSeconds(5));
        assertThat(haltCauses).singleElement().asString().contains("version=2 of stage=end");
    }

    @Test
    void takesTheFallbackForAnEmittedItemThatKillsProcesses() {
        startCluster((environment, flow) -> flow.addKeyedStage("first", new RecordingStage.Emitting("first", _ -> "b"))
                .addStatelessStage(
                        "killer",
                        StatelessStage.of(item -> killIfFatal(environment, item), item -> item + " fallback"),
                        Codec.TEXT)
                .addKeyedStage("end", new RecordingStage("end")));
        sendRequests("before", "fatal", "after");

        assertThat(listItems("end", "b"))
                .containsExactly(
                        "before first@a to b end@b", "fatal first@a to b fallback end@b", "after first@a to b end@b");
    }

    @Test
    void takesTheFallbackForADeferredOutputThatKillsProcesses() {
        Set<String> exported = new TreeSet<>();
        var cluster = startCluster((environment, flow) -> flow.addKeyedStage("end", new RecordingStage("end"))
                .addDeferredStage("export", (output, _) -> {
                    exported.add(killIfFatal(environment, output.decodeValue(Codec.TEXT)));
                    return new byte[0];
                }));
        sendRequests("before", "fatal", "after");

        assertThat(exported).contains("before end@a", "after end@a");
        assertThat(cluster.getMachines().sumMetric("deferred_failed_items")).isEqualTo(1);
        assertThat(callCount.get()).as("kills of three nodes").isBetween(3, 9);
    }

    private String killIfFatal(NodeEnvironment environment, String item) {
        if (item.startsWith("fatal")) {
            callCount.incrementAndGet();
            var machines = getCluster().getMachines();
            machines.getSimulation().schedule(Duration.ZERO, machines.getMachine(environment.getNodeId())::kill);
            machines.getSimulation().schedule(Duration.ofSeconds(1), machines::startNodes);
            SimulatedProcess.consumeCpu(environment, 1_000_000);
        }
        return item;
    }

    private GraphSimulation<String> startCluster(BiConsumer<NodeEnvironment, Flow<String>> definition) {
        started.set(new GraphSimulation<>(1, 3, environment -> {
            GraphBuilder builder = new GraphBuilder();
            var source = builder.addSource("source", Codec.TEXT);
            definition.accept(environment, source);
            return builder.build(source);
        }));
        return getCluster();
    }

    private GraphSimulation<String> getCluster() {
        return Objects.requireNonNull(started.get());
    }

    private static Optional<Upload<String>> admitRequest(GraphRuntime<String> runtime) {
        return runtime.getSource().openSession().admitRequest(0, 1) instanceof Admission.Admitted<String>(var upload)
                ? Optional.of(upload)
                : Optional.empty();
    }

    private void sendRequests(String... inputs) {
        getCluster().runCall(node -> {
            SourceSession<String> session = node.getSource().openSession();
            return Futures.awaitAll(Stream.of(inputs)
                    .map(input -> ((Admission.Admitted<String>) session.admitRequest(0, 1))
                            .upload()
                            .commit(List.of("a"), input))
                    .toList());
        });
        getCluster().waitUntilIdle();
    }

    private RequestOutcome sendTracked(String input, String idempotencyKey) {
        return getCluster()
                .runCall(node -> admitRequest(node)
                        .orElseThrow()
                        .commitTracked("a", input, new TrackingOptions(idempotencyKey, input.hashCode(), true)));
    }

    private List<String> listItems(String stageName, String key) {
        return getCluster()
                .runCall(node -> node.getKeyedClient(stageName).runQuery(key, RecordingStage.LIST, ""))
                .lines()
                .toList();
    }
}

package io.stageflow.simulation.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.AttemptJournal;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.partition.FailedItemClient;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.DeferredStage;
import io.stageflow.core.graph.EmittingStage;
import io.stageflow.core.graph.Flow;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphBuilder;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.simulation.GraphSimulation;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Application code that throws, exceeds a limit, waits for a service or differs between nodes. */
class GraphFailureTest {
    private static final String KEY = "a";

    @Test
    void holdsItemsForANewStageDuringASlowRollingRestart() {
        AtomicBoolean hasNewCode = new AtomicBoolean();
        var cluster = startCluster((_, flow) -> {
            if (hasNewCode.get()) {
                flow.addKeyedStage("added", new RecordingStage("added"));
            }
            flow.addKeyedStage("end", new RecordingStage("end"));
        });
        hasNewCode.set(true);
        for (var machine : cluster.getMachines().listMachines()) {
            machine.kill();
            machine.start();
            cluster.getSimulation().advanceTime(Duration.ofSeconds(5));
            if (machine.getNodeId() == 0) {
                sendRequest(cluster, "new");
                cluster.getSimulation().advanceTime(Duration.ofSeconds(15));
            }
        }
        cluster.waitUntilIdle();

        assertThat(listItems(cluster, "end")).containsExactly("new end@a");
        assertThat(listItems(cluster, "added")).as("items of the added stage").containsExactly("new added@a");
    }

    @Test
    void boundsTheMemoryOfEmittedItemsThatAnEdgeExpands() {
        int expandedSizeBytes = 400_000;
        AtomicLong routedBytes = new AtomicLong();
        AtomicBoolean isApplied = new AtomicBoolean();
        var cluster = startCluster((_, flow) -> flow.addKeyedStage("first", new RepeatingStage(64))
                .map(
                        _ -> {
                            routedBytes.addAndGet(expandedSizeBytes);
                            return "x".repeat(expandedSizeBytes);
                        },
                        Codec.TEXT)
                .addKeyedStage("end", new RecordingStage("end") {
                    @Override
                    public void applyItem(KeyedState state, String item, BodyReference body) {
                        isApplied.set(true);
                    }
                }));
        sendRequest(cluster, "one");
        cluster.getSimulation().runUntil(isApplied::get, Duration.ofSeconds(10));

        // Twice the limit of an outbox queue.
        assertThat(routedBytes.get())
                .as("bytes that were routed and not applied")
                .isLessThan(4L << 20);
    }

    @Test
    void countsTheExpandedItemsOfARequestUntilTheyAreApplied() {
        var cluster = startCluster((_, flow) ->
                flow.map(_ -> "x".repeat(400_000), Codec.TEXT).addKeyedStage("end", new RecordingStage("end")));
        sendRequest(cluster, "one");
        cluster.getSimulation()
                .runUntil(() -> cluster.getMachines().sumMetric("delivery_queued_items") > 0, Duration.ofSeconds(1));
        assertThat(cluster.getMachines().sumMetric("source_memory_bytes")).isGreaterThan(400_000);

        cluster.getSimulation().advanceTime(Duration.ofSeconds(2));
        assertThat(cluster.getMachines().sumMetric("source_memory_bytes")).isZero();
    }

    @Test
    void keepsARequestWhoseStatelessOutputIsTooLarge() {
        AtomicInteger outputSizeBytes = new AtomicInteger(2 * Graph.MAX_ITEM_SIZE_BYTES);
        var cluster = startCluster((_, flow) -> flow.addStatelessStage(
                        "render",
                        StatelessStage.of(_ -> "x".repeat(outputSizeBytes.get()), _ -> "fallback"),
                        Codec.TEXT)
                .addKeyedStage("end", new RecordingStage("end")));
        sendRequest(cluster, "one");
        cluster.waitUntilIdle();

        assertThat(listItems(cluster, "end")).isEmpty();
        List<FailedItemClient.Item> failedItems = listFailedItems(cluster);
        assertThat(failedItems).extracting(FailedItemClient.Item::vertexName).containsExactly("source");

        outputSizeBytes.set(3);
        cluster.runCall(node -> node.getFailedItemClient().retryItems(findPartitionId(), failedItems));
        cluster.waitUntilIdle();
        assertThat(listItems(cluster, "end")).containsExactly("xxx end@a");
    }

    @Test
    void retryReturnsTheItemsThatFailAgainInAnEdge() {
        AtomicBoolean isDefective = new AtomicBoolean(true);
        var cluster = startCluster((_, flow) -> flow.map(
                        item -> {
                            if (isDefective.get()) {
                                throw new IllegalStateException("defect");
                            }
                            return item;
                        },
                        Codec.TEXT)
                .addKeyedStage("end", new RecordingStage("end")));
        sendRequest(cluster, "one");
        cluster.waitUntilIdle();
        List<FailedItemClient.Item> failedItems = listFailedItems(cluster);
        Supplier<FailedItemClient.Page> retryItems =
                () -> cluster.runCall(node -> node.getFailedItemClient().retryItems(findPartitionId(), failedItems));

        assertThat(retryItems.get().items()).hasSize(1).isEqualTo(failedItems);

        isDefective.set(false);
        assertThat(retryItems.get().items()).isEmpty();
        assertThat(listItems(cluster, "end")).hasSize(1);
    }

    static Stream<Error> listRecoverableErrors() {
        return Stream.of(
                new AssertionError("unexpected value"),
                new NoClassDefFoundError("optional/Library"),
                new Error("unexpected kind"));
    }

    @ParameterizedTest
    @MethodSource("listRecoverableErrors")
    void takesTheFallbackForADeferredOutputThatThrowsAnError(Error error) {
        Set<String> exportedItems = new TreeSet<>();
        var cluster = startCluster((_, flow) -> flow.addKeyedStage("end", new RecordingStage("end"))
                .addDeferredStage("export", (output, _) -> {
                    String item = output.decodeValue(Codec.TEXT);
                    if (item.startsWith("fatal")) {
                        throw error;
                    }
                    exportedItems.add(item);
                    return new byte[0];
                }));
        Stream.of("before", "fatal", "after").forEach(input -> sendRequest(cluster, input));
        cluster.waitUntilIdle();

        assertThat(exportedItems).containsExactlyInAnyOrder("before end@a", "after end@a");
        assertThat(cluster.getMachines().sumMetric("deferred_failed_items")).isEqualTo(1);
    }

    @Test
    void keepsTheItemsForWhichApplicationCodeThrowsAPlainError() {
        var cluster = startCluster((_, flow) -> flow.map(item -> throwIfEqual(item, "edge"), Codec.TEXT)
                .addStatelessStage(
                        "check",
                        StatelessStage.of(
                                item -> throwIfEqual(item, "fallback"), item -> throwIfEqual(item, "fallback")),
                        Codec.TEXT)
                .addKeyedStage("end", new RecordingStage("end") {
                    @Override
                    public void applyItem(KeyedState state, String item, BodyReference body) {
                        super.applyItem(state, throwIfEqual(item, "keyed"), body);
                    }
                }));
        Stream.of("keyed", "edge", "fallback", "valid").forEach(input -> sendRequest(cluster, input));
        cluster.waitUntilIdle();

        assertThat(listItems(cluster, "end")).containsExactly("valid end@a");
        assertThat(listFailedItems(cluster))
                .extracting(FailedItemClient.Item::vertexName)
                .containsExactly("end", "source", "source");
    }

    /** A repetition on a larger stack would multiply the heap that the frames retain. */
    @Test
    void runsAnEndlessRecursionOncePerReplica() {
        List<Integer> callingNodeIds = new ArrayList<>();
        var cluster = startCluster((environment, flow) -> flow.addKeyedStage("end", new RecordingStage("end") {
            @Override
            public void applyItem(KeyedState state, String item, BodyReference body) {
                super.applyItem(state, item, body);
                if (item.equals("endless")) {
                    callingNodeIds.add(environment.getNodeId());
                    countFrames(Integer.MAX_VALUE);
                }
            }
        }));
        Stream.of("endless", "valid").forEach(input -> sendRequest(cluster, input));
        cluster.waitUntilIdle();

        assertThat(callingNodeIds).containsExactlyInAnyOrder(0, 1, 2);
        assertThat(listItems(cluster, "end")).containsExactly("valid end@a");
        assertThat(listFailedItems(cluster))
                .extracting(FailedItemClient.Item::exceptionClass)
                .containsExactly("java.lang.StackOverflowError");
    }

    /** The first replica's call overflows the stack, as one with interpreted frames can when the others do not. */
    @Test
    void appliesAnItemWhoseCallOverflowsTheStackOfOneReplica() {
        AtomicInteger overflowingNodeId = new AtomicInteger(-1);
        var cluster = startCluster((environment, flow) -> flow.addKeyedStage("end", new RecordingStage("end") {
            @Override
            public void applyItem(KeyedState state, String item, BodyReference body) {
                super.applyItem(state, item, body);
                overflowingNodeId.compareAndSet(-1, environment.getNodeId());
                if (item.equals("endless")) {
                    countFrames(Integer.MAX_VALUE);
                } else if (overflowingNodeId.get() == environment.getNodeId()) {
                    throw new StackOverflowError();
                }
            }
        }));
        Stream.of("deep", "endless").forEach(input -> sendRequest(cluster, input));
        cluster.getSimulation().advanceTime(Duration.ofSeconds(10));

        assertThat(cluster.getMachines().sumMetric("keyed_applied_items"))
                .as("replicas that applied the item, and did not copy its result")
                .isEqualTo(2);
        assertThat(cluster.getMachines().listRunningNodes())
                .allMatch(node -> node.listStateMismatches().isEmpty());
        assertThat(listItems(cluster, "end")).containsExactly("deep end@a");
        assertThat(listFailedItems(cluster))
                .extracting(FailedItemClient.Item::exceptionClass)
                .containsExactly("java.lang.StackOverflowError");
    }

    @ParameterizedTest
    @ValueSource(strings = {"processOutput", "createFallback", "flushOutputs"})
    void processesLaterOutputsAfterAnUncheckedExceptionOfADeferredStage(String methodName) {
        Set<String> flushedItems = new TreeSet<>();
        AtomicBoolean failsFlush = new AtomicBoolean(methodName.equals("flushOutputs"));
        var cluster = startCluster((_, flow) -> flow.addKeyedStage("end", new RecordingStage("end"))
                .addDeferredStage("export", new DeferredStage() {
                    private final List<String> bufferedItems = new ArrayList<>();

                    @Override
                    public byte[] processOutput(KeyedOutput output, Body body) {
                        String item = output.decodeValue(Codec.TEXT);
                        if (item.startsWith("malformed")) {
                            throw methodName.equals("processOutput")
                                    ? new UncheckedIOException(new IOException(item))
                                    : new IllegalArgumentException(item);
                        }
                        bufferedItems.add(item);
                        return new byte[0];
                    }

                    @Override
                    public byte[] createFallback(KeyedOutput output) {
                        if (methodName.equals("createFallback")) {
                            throw new IllegalArgumentException("the output is malformed");
                        }
                        return new byte[0];
                    }

                    @Override
                    public void flushOutputs() {
                        List<String> items = List.copyOf(bufferedItems);
                        bufferedItems.clear();
                        if (!items.isEmpty() && failsFlush.getAndSet(false)) {
                            throw new IllegalStateException("the connection is closed");
                        }
                        flushedItems.addAll(items);
                    }
                }));
        Stream.of("malformed", "valid").forEach(input -> sendRequest(cluster, input));
        cluster.waitUntilIdle();

        assertThat(flushedItems).containsExactly("valid end@a");
        assertThat(cluster.getMachines().sumMetric("deferred_failed_items")).isPositive();
    }

    /** A real process needs some time to halt, in which the journal's thread can still write. */
    @Test
    void countsAnAttemptThatFailsWithAnError() {
        var machines = new SimulatedCluster<>(1, 1, AttemptJournal::new);
        machines.startNodes();
        for (int attemptCount = 0; attemptCount < 3; attemptCount++) {
            AttemptJournal journal = machines.getNode(0);
            assertThat(journal.isFatal("scope", 1)).isFalse();
            var attempt = journal.runAttempt("scope", 1, 2, _ -> CompletableFuture.failedFuture(new InternalError()));
            machines.getSimulation().advanceTime(Duration.ofSeconds(1));
            assertThat(attempt).isCompletedExceptionally();
            machines.getMachine(0).kill();
            machines.startNodes();
        }

        assertThat(machines.getNode(0).isFatal("scope", 1)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsAnItemWhoseOutputCodecThrowsAfterARemoteAttempt(boolean throwsInEncode) {
        var cluster = startRemoteAttempt(Codec.TEXT, createThrowingCodec(throwsInEncode));

        assertThat(listItems(cluster, "end")).isEmpty();
        assertThat(listFailedItems(cluster)).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void runsAnItemLocallyIfItsInputCodecThrows(boolean throwsInEncode) {
        var cluster = startRemoteAttempt(createThrowingCodec(throwsInEncode), Codec.TEXT);

        assertThat(listItems(cluster, "end")).containsExactly("one end@a");
    }

    @Test
    void takesNoFallbackAfterRestartsDuringAServiceOutage() {
        AtomicBoolean isServiceUp = new AtomicBoolean();
        var cluster = startCluster((_, flow) -> flow.addKeyedStage("first", new RepeatingStage(1))
                .addStatelessStage("approve", new ApprovalStage(isServiceUp), Codec.TEXT)
                .addKeyedStage("end", new RecordingStage("end")));
        sendRequest(cluster, "one");
        // After 7 restarts of 3 nodes, one node has been stopped 3 times as the leader of the partition.
        for (int restartCount = 0; restartCount < 7; restartCount++) {
            cluster.getSimulation().advanceTime(Duration.ofSeconds(10));
            cluster.getMachines().listMachines().forEach(SimulatedMachine::kill);
            cluster.getMachines().startNodes();
        }
        cluster.getSimulation().advanceTime(Duration.ofSeconds(10));
        isServiceUp.set(true);
        cluster.waitUntilIdle();

        assertThat(listItems(cluster, "end")).as("result after the outage").containsExactly("approved end@a");
    }

    @Test
    void takesTheFallbackForAnItemThatKillsProcessesDuringAnOutageOfAnotherStage() {
        AtomicBoolean isServiceUp = new AtomicBoolean();
        List<Integer> executingNodeIds = new ArrayList<>();
        var cluster = startCluster((environment, flow) -> {
            var emitted = flow.addKeyedStage("first", new RepeatingStage(1));
            StatelessStage<String, String> killer = StatelessStage.of(
                    item -> {
                        executingNodeIds.add(environment.getNodeId());
                        SimulatedProcess.blockTask(
                                environment, Duration.ofSeconds(5).toNanos());
                        return item;
                    },
                    _ -> "fallback");
            emitted.addStatelessStage("approve", new ApprovalStage(isServiceUp), Codec.TEXT)
                    .merge(emitted.addStatelessStage("killer", killer, Codec.TEXT))
                    .addKeyedStage("end", new RecordingStage("end"));
        });
        sendRequest(cluster, "one");
        for (int stepCount = 0; stepCount < 60; stepCount++) {
            List<Integer> killedNodeIds = List.copyOf(executingNodeIds);
            executingNodeIds.clear();
            cluster.getSimulation().advanceTime(Duration.ofSeconds(1));
            killedNodeIds.forEach(
                    nodeId -> cluster.getMachines().getMachine(nodeId).kill());
            cluster.getMachines().startNodes();
        }

        assertThat(listItems(cluster, "end")).contains("fallback end@a");
    }

    /** Sends one item to a stage whose first attempt fails, so that the second one goes to a partner. */
    private static GraphSimulation<String> startRemoteAttempt(Codec<String> inputCodec, Codec<String> outputCodec) {
        AtomicInteger attemptCount = new AtomicInteger();
        StatelessStage<String, String> stage = StatelessStage.of(
                item -> {
                    if (attemptCount.incrementAndGet() == 1) {
                        throw new IllegalStateException("the first attempt fails");
                    }
                    return item;
                },
                _ -> "fallback");
        var cluster = startCluster((_, flow) -> flow.map(item -> item, inputCodec)
                .addStatelessStage("price", stage, outputCodec)
                .addKeyedStage("end", new RecordingStage("end")));
        sendRequest(cluster, "one");
        cluster.waitUntilIdle();
        assertThat(cluster.getMachines().sumMetric("stage_remote_items")).isPositive();
        return cluster;
    }

    private static String throwIfEqual(String item, String rejectedItem) {
        if (item.equals(rejectedItem)) {
            throw new Error("unexpected item");
        }
        return item;
    }

    private static int countFrames(int depth) {
        return depth == 0 ? 0 : 1 + countFrames(depth - 1);
    }

    private static Codec<String> createThrowingCodec(boolean throwsInEncode) {
        return Codec.of(
                item -> {
                    if (throwsInEncode) {
                        throw new IllegalArgumentException("cannot encode the item");
                    }
                    return Codec.TEXT.encode(item);
                },
                _ -> {
                    throw new IOException("cannot decode the item");
                });
    }

    private static GraphSimulation<String> startCluster(BiConsumer<NodeEnvironment, Flow<String>> definition) {
        return new GraphSimulation<>(1, 3, environment -> {
            GraphBuilder builder = new GraphBuilder();
            var source = builder.addSource("source", Codec.TEXT);
            definition.accept(environment, source);
            return builder.build(source);
        });
    }

    private static void sendRequest(GraphSimulation<String> cluster, String input) {
        cluster.runCall(node -> ((Admission.Admitted<String>)
                        node.getSource().openSession().admitRequest(0, 1))
                .upload()
                .commit(List.of(KEY), input));
    }

    private static List<String> listItems(GraphSimulation<String> cluster, String stageName) {
        return cluster.runCall(node -> node.getKeyedClient(stageName).runQuery(KEY, RecordingStage.LIST, ""))
                .lines()
                .toList();
    }

    private static List<FailedItemClient.Item> listFailedItems(GraphSimulation<String> cluster) {
        return cluster.runCall(
                        node -> node.getFailedItemClient().readPage(findPartitionId(), FailedItemClient.LOWEST_ID, 0))
                .items();
    }

    private static int findPartitionId() {
        return SimulatedCluster.createMap(3).findPartitionId(KEY);
    }

    /** Emits each item {@code itemCount} times. */
    private record RepeatingStage(int itemCount) implements EmittingStage<String, String> {
        @Override
        public Codec<String> getOutputCodec() {
            return Codec.TEXT;
        }

        @Override
        public void applyItem(KeyedState state, String item, BodyReference body) {
            IntStream.range(0, itemCount).forEach(_ -> emitItem(state, KEY, item));
        }
    }

    /** Learns of an outage of its service from a call. */
    private static final class ApprovalStage implements StatelessStage<String, String> {
        private final AtomicBoolean isServiceUp;
        private boolean hasSeenOutage;

        ApprovalStage(AtomicBoolean isServiceUp) {
            this.isServiceUp = isServiceUp;
        }

        @Override
        public String processItem(String input, Body body) {
            hasSeenOutage = !isServiceUp.get();
            if (hasSeenOutage) {
                throw new UnavailableException("the approval service is down");
            }
            return "approved";
        }

        @Override
        public String createFallback(String input) {
            return "rejected";
        }

        @Override
        public boolean isBlocking() {
            return true;
        }

        @Override
        public boolean isAvailable() {
            return !hasSeenOutage || isServiceUp.get();
        }
    }
}

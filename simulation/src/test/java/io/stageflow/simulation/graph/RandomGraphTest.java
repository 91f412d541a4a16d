package io.stageflow.simulation.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Futures;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Flow;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphBuilder;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.Upload;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.simulation.GraphSimulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares random graphs under faults with {@link InMemoryRuntime}. An item is its session, its index in the session,
 * and its path so far. The property {@code graphSeedCount} runs more seeds.
 */
class RandomGraphTest {
    private static final Duration FAULT_PHASE_DURATION = Duration.ofSeconds(20);
    private static final int KEY_COUNT = 5;
    private static final int SOURCE_COUNT = 2;
    private static final int SESSION_COUNT = 60;
    private static final int SESSION_LENGTH = 5;

    private record Request(
            String sourceName, List<String> keys, String input, CompletableFuture<String> acknowledgment) {}

    @Test
    void appliesEachItemOnceAndInOrderOnEveryPath() {
        assertThat(LongStream.range(0, Long.getLong("graphSeedCount", 6))
                        .parallel()
                        .mapToObj(RandomGraphTest::findFailure)
                        .flatMap(Optional::stream)
                        .toList())
                .isEmpty();
    }

    private static Optional<Throwable> findFailure(long seed) {
        try {
            runSeed(seed);
            return Optional.empty();
        } catch (AssertionError | IOException | RuntimeException failure) {
            return Optional.of(new AssertionError("seed=" + seed + ": " + failure, failure));
        }
    }

    private static void runSeed(long seed) throws IOException {
        Set<String> exported = new TreeSet<>();
        Map<BodyReference, Integer> sessionIdsByBody = new LinkedHashMap<>();
        GraphSimulation<String> cluster =
                new GraphSimulation<>(seed, 3 + (int) (seed % 3), _ -> createGraph(seed, exported, sessionIdsByBody));
        List<Request> requests = new ArrayList<>();
        IntStream.range(0, SESSION_COUNT)
                .forEach(sessionId -> cluster.scheduleClient(
                        FAULT_PHASE_DURATION, runtime -> runSession(runtime, sessionId, requests)));
        if (seed % 2 == 1) {
            cluster.getMachines()
                    .listRunningNodes()
                    .forEach(node -> node.getAdministration().setMinPartitionsPerNode(9));
        }
        cluster.runFaults(FAULT_PHASE_DURATION, 6);
        cluster.scheduleClient(Duration.ofMillis(1), runtime -> runSession(runtime, SESSION_COUNT, requests));
        cluster.waitUntilIdle();

        Set<String> expectedExports = new TreeSet<>();
        Graph<String> graph = createGraph(seed, expectedExports, new HashMap<>());
        List<String> items = listItems(
                graph,
                (stageName, key) ->
                        cluster.runCall(node -> node.getKeyedClient(stageName).runQuery(key, RecordingStage.LIST, "")));
        InMemoryRuntime<String> reference = new InMemoryRuntime<>(graph);
        for (Request request : requests) {
            // A request without an acknowledgment is applied on all its paths or on none.
            if (request.acknowledgment().state() == Future.State.SUCCESS
                    || items.stream().anyMatch(item -> item.startsWith(request.input() + " "))) {
                reference
                        .getSource(request.sourceName(), Codec.TEXT)
                        .submitRequest(request.keys(), request.input(), new byte[1]);
            }
        }
        assertThat(groupByPath(items))
                .isEqualTo(groupByPath(listItems(
                        graph,
                        (stageName, key) -> reference
                                .getKeyedClient(stageName)
                                .runQuery(key, RecordingStage.LIST, "")
                                .join())));
        reference.getDeferredClient("export").processBacklog();
        assertThat(exported).isEqualTo(expectedExports);

        sessionIdsByBody.remove(BodyReference.EMPTY);
        removeReclaimedBodies(cluster, sessionIdsByBody.keySet());
        // After a takeover, two keys may refer to different copies of a body, which only a sweep reclaims.
        assertThat(sessionIdsByBody.values())
                .as("sessions of bodies that were not reclaimed")
                .allMatch(RandomGraphTest::hasTwoKeys);
        for (var machine : cluster.getMachines().listMachines()) {
            machine.setErasurePeriod(Duration.ofSeconds(30));
            machine.kill();
            machine.start();
        }
        removeReclaimedBodies(cluster, sessionIdsByBody.keySet());
        assertThat(sessionIdsByBody).as("bodies that no sweep reclaimed").isEmpty();
    }

    private static void removeReclaimedBodies(GraphSimulation<String> cluster, Set<BodyReference> bodies) {
        for (int attempt = 0; attempt < 10 && !bodies.isEmpty(); attempt++) {
            cluster.getSimulation().advanceTime(Duration.ofSeconds(15));
            bodies.removeIf(body -> cluster.runCall(node -> node.getBodyReader()
                    .openBody(body, Priority.ACCEPTED)
                    .handle((_, failure) ->
                            failure != null && Futures.unwrapFailure(failure) instanceof BodyReclaimedException)));
        }
    }

    private static void runSession(GraphRuntime<String> runtime, int sessionId, List<Request> requests) {
        String sourceName = "source" + sessionId % SOURCE_COUNT;
        List<String> keys = Stream.of("key" + sessionId % KEY_COUNT, selectKey("", sessionId))
                .limit(hasTwoKeys(sessionId) ? 2 : 1)
                .distinct()
                .toList();
        SourceSession<String> session =
                runtime.getSource(sourceName, Codec.TEXT).openSession();
        for (int index = 0; index < SESSION_LENGTH; index++) {
            if (session.admitRequest(1, 1) instanceof Admission.Admitted<String>(Upload<String> upload)) {
                String input = index + " session" + sessionId;

                upload.writeBody(ByteBuffer.allocate(1));
                requests.add(new Request(sourceName, keys, input, upload.commit(keys, input)));
            }
        }
    }

    private static List<String> listItems(Graph<String> graph, BiFunction<String, String, String> reader) {
        return graph.keyedVertices().stream()
                .flatMap(vertex -> IntStream.range(0, KEY_COUNT)
                        .boxed()
                        .flatMap(keyIndex ->
                                reader.apply(vertex.name(), "key" + keyIndex).lines())
                        .map(item -> item + " in " + vertex.name()))
                .toList();
    }

    /**
     * Returns, for each session and path, the indexes in the order of their application. The copies of a request with
     * two keys are two paths.
     */
    private static Map<String, List<String>> groupByPath(List<String> items) {
        Map<String, Integer> copyCounts = new HashMap<>();
        return items.stream()
                .collect(Collectors.groupingBy(
                        item -> item.substring(2) + " copy" + copyCounts.merge(item, 1, Integer::sum),
                        TreeMap::new,
                        Collectors.mapping(item -> item.substring(0, 1), Collectors.toList())));
    }

    private static Graph<String> createGraph(
            long seed, Set<String> exported, Map<BodyReference, Integer> sessionIdsByBody) {
        SplittableRandom random = new SplittableRandom(seed);
        GraphBuilder builder = new GraphBuilder();
        var sources = IntStream.range(0, SOURCE_COUNT)
                .mapToObj(index -> builder.addSource("source" + index, Codec.TEXT))
                .toList();
        List<Flow<String>> openFlows = new ArrayList<>(sources);
        List<GraphBuilder.KeyedFlow<?>> keyedFlows = new ArrayList<>();
        for (int step = 1, stepCount = random.nextInt(4, 14); step <= stepCount; step++) {
            Flow<String> flow = openFlows.remove(random.nextInt(openFlows.size()));
            String name = "v" + step;
            int salt = step;
            switch (random.nextInt(10)) {
                case 0 -> openFlows.add(flow.filter(item -> computeHash(item, salt) % 4 != 0));
                case 1 ->
                    openFlows.add(flow.flatMap(
                            item -> List.of(item + " a", item + " b").subList(0, computeHash(item, salt) % 3),
                            Codec.TEXT));
                case 2 -> openFlows.add(flow.keyBy(item -> selectKey(item, salt)));
                case 3 -> {
                    var branches = flow.branch(item -> computeHash(item, salt) % 2 == 0);
                    openFlows.addAll(List.of(markPath(branches.matching(), name), branches.others()));
                }
                case 4 -> openFlows.addAll(List.of(markPath(flow, name), flow));
                case 5 -> openFlows.add(openFlows.isEmpty() ? flow : flow.merge(openFlows.removeLast()));
                case 6, 7 ->
                    openFlows.add(flow.addStatelessStage(
                            name,
                            StatelessStage.of(item -> item + " " + name, item -> item + " fallback"),
                            Codec.TEXT));
                default -> {
                    var keyed =
                            flow.addKeyedStage(name, new RecordingStage.Emitting(name, item -> selectKey(item, salt)));
                    keyedFlows.add(keyed);
                    openFlows.add(keyed);
                }
            }
        }
        for (Flow<String> flow : openFlows) {
            String name = "end" + keyedFlows.size();
            keyedFlows.add(
                    keyedFlows.isEmpty() || random.nextBoolean()
                            ? flow.addKeyedStage(name, new RecordingStage(name))
                            : flow.addKeyedStage(
                                    name, new RecordingStage(name), keyedFlows.get(random.nextInt(keyedFlows.size()))));
        }
        keyedFlows.get(random.nextInt(keyedFlows.size())).addDeferredStage("export", (output, body) -> {
            exported.add(output.decodeValue(Codec.TEXT) + " bodySizeBytes=" + body.getSizeBytes());
            sessionIdsByBody.put(
                    output.body(),
                    Integer.parseInt(output.decodeValue(Codec.TEXT).split(" session| ", -1)[1]));
            return new byte[0];
        });
        return builder.build(sources.getFirst());
    }

    private static Flow<String> markPath(Flow<String> flow, String name) {
        return flow.map(item -> item + " " + name, Codec.TEXT);
    }

    private static boolean hasTwoKeys(int sessionId) {
        return sessionId % 3 == 0;
    }

    private static String selectKey(String item, int salt) {
        return "key" + computeHash(item, salt) % KEY_COUNT;
    }

    private static int computeHash(String item, int salt) {
        return new SplittableRandom(31L * item.hashCode() + salt).nextInt(1 << 20);
    }
}

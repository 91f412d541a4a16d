package io.stageflow.core.testing;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.FeedbackStage;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.RequestOutcome;
import io.stageflow.core.graph.TrackingOptions;
import io.stageflow.core.graph.Upload;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.stage.GraphTraversal;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link GraphRuntime} that runs every stage on the calling thread: when a commit returns, its request has been
 * applied. Items pass through the codec of each edge. Thread-safe: all state is guarded by this object's monitor.
 */
public final class InMemoryRuntime<I> implements GraphRuntime<I> {
    /** A request that has been committed and applied. */
    public record Request<I>(List<String> keys, I input, byte[] body) {}

    private record FirstRequest(RequestOutcome outcome, long contentHash) {}

    private final Graph<I> graph;
    private final Map<String, InMemorySource<?>> sources = new ConcurrentHashMap<>();
    private final Map<String, InMemoryPartition<?>> keyedStages = new HashMap<>();
    private final Map<List<String>, FirstRequest> firstRequestsByIdempotencyKey = new HashMap<>();
    private final Queue<Runnable> pendingSteps = new ArrayDeque<>();
    private final List<Body> bodies = new ArrayList<>();
    private final Map<BodyReference, Request<byte[]>> encodedRequests = new HashMap<>();
    private final Queue<Runnable> heldFeedback = new ArrayDeque<>();
    private boolean holdsFeedback;
    private final Map<Integer, RuntimeException> readFailures = new ConcurrentHashMap<>();

    private final Map<String, BiConsumer<Object, Object>> outputListeners = new HashMap<>();
    private final Map<String, InMemoryDeferredStage> deferredStages = new HashMap<>();
    private final Map<String, Supplier<byte[]>> stateProducers = new TreeMap<>();
    private final Map<String, Consumer<byte[]>> stateConsumers = new TreeMap<>();

    public InMemoryRuntime(Graph<I> graph) {
        this.graph = graph;
        Map<String, Map<String, InMemoryPartition.KeyEntries>> states = new HashMap<>();
        for (Graph.KeyedVertex<?> vertex : graph.keyedVertices()) {
            keyedStages.put(
                    vertex.name(),
                    new InMemoryPartition<>(
                            this, vertex, states.computeIfAbsent(vertex.stateName(), _ -> new HashMap<>())));
        }
        for (Graph.DeferredVertex vertex : graph.deferredVertices()) {
            deferredStages.put(
                    vertex.name(),
                    new InMemoryDeferredStage(
                            vertex.stage(), getKeyedClient(vertex.keyedStageName())::listOutputs, getBodyReader()));
        }
    }

    /** Calls {@link InMemorySource#submitRequest} of the main source. */
    public void submitRequest(List<String> keys, I input, byte[] body) {
        getSource().submitRequest(keys, input, body);
    }

    /** Calls {@link InMemorySource#uploadBody} of the main source. */
    public Upload<I> uploadBody(byte[] body) {
        return getSource().uploadBody(body);
    }

    @Override
    public InMemorySource<I> getSource() {
        return getSource(graph.source().name(), graph.source().codec());
    }

    @Override
    @SuppressWarnings("unchecked") // Graph.getSourceVertex has compared the codec.
    public <T> InMemorySource<T> getSource(String sourceName, Codec<T> codec) {
        Graph.SourceVertex<T> vertex = graph.getSourceVertex(sourceName, codec);
        return (InMemorySource<T>) sources.computeIfAbsent(sourceName, _ -> new InMemorySource<>(this, vertex));
    }

    @Override
    public InMemoryPartition<?> getKeyedClient() {
        return getKeyedClient(graph.keyedVertices().getFirst().name());
    }

    @Override
    public InMemoryPartition<?> getKeyedClient(String stageName) {
        return Objects.requireNonNull(
                keyedStages.get(graph.getKeyedVertex(stageName).name()));
    }

    @Override
    public BodyReader getBodyReader() {
        return new BodyReader() {
            // Returns no more than it must, so that a test finds code that reads further.
            @Override
            public CompletableFuture<Body> openPrefix(BodyReference reference, int prefixBytes, Priority priority) {
                return openBody(reference, priority)
                        .thenCompose(body -> prefixBytes > Body.CHUNK_SIZE_BYTES
                                ? CompletableFuture.completedFuture(body)
                                : body.readRange(0, prefixBytes).thenApply(Body::wrap));
            }

            @Override
            public CompletableFuture<Body> openBody(BodyReference reference, Priority priority) {
                RuntimeException failure = reference.equals(BodyReference.EMPTY)
                        ? null
                        : readFailures.get(ByteBuffer.wrap(reference.encoded()).getInt());
                return failure == null
                        ? CompletableFuture.completedFuture(getBody(reference))
                        : CompletableFuture.failedFuture(failure);
            }
        };
    }

    /** Replaces the body of the request at {@code requestIndex}, for example with one that is partly unreadable. */
    public synchronized void replaceBody(int requestIndex, Body body) {
        bodies.set(requestIndex, body);
    }

    /**
     * Fails later reads of the body of the request at {@code requestIndex} among those of all sources. Null ends that.
     */
    public void setReadFailure(int requestIndex, @Nullable RuntimeException failure) {
        readFailures.compute(requestIndex, (_, _) -> failure);
    }

    @Override
    public InMemoryDeferredStage getDeferredClient(String stageName) {
        InMemoryDeferredStage stage = deferredStages.get(stageName);
        if (stage == null) {
            throw new IllegalArgumentException("stageName=" + stageName + " is not one of " + deferredStages.keySet());
        }
        return stage;
    }

    @Override
    public <S, O> CompletableFuture<O> callStage(String stageName, S input, BodyReference body) {
        return getBodyReader()
                .openBody(body, Priority.ACCEPTED)
                .thenCompose(opened -> runNamedStage(stageName, input, opened));
    }

    @SuppressWarnings("unchecked") // The caller names the stage and therefore its types.
    synchronized <S, O> CompletableFuture<O> runNamedStage(String stageName, S input, Body body) {
        return CompletableFuture.completedFuture(
                runStage((Graph.StatelessVertex<S, O>) graph.getStatelessVertex(stageName), input, body));
    }

    @Override
    @SuppressWarnings("unchecked") // The caller names a stage whose input and output have these types.
    public synchronized <S, O> void addOutputListener(String stageName, BiConsumer<S, O> listener) {
        outputListeners.merge(stageName, (BiConsumer<Object, Object>) listener, BiConsumer::andThen);
    }

    @Override
    public synchronized void shareState(String name, Supplier<byte[]> producer, Consumer<byte[]> consumer) {
        stateProducers.put(name, producer);
        stateConsumers.put(name, consumer);
    }

    /** Runs one round of gossip from this runtime to {@code partner}. */
    public synchronized void sendStateTo(InMemoryRuntime<?> partner) {
        stateProducers.forEach((name, producer) ->
                partner.stateConsumers.getOrDefault(name, _ -> {}).accept(producer.get()));
    }

    /** Returns the main source's applied requests in commit order. */
    public List<Request<I>> listRequests() {
        return getSource().listRequests();
    }

    private BodyReference storeBody(byte[] body) {
        bodies.add(Body.wrap(body));
        return new BodyReference(
                ByteBuffer.allocate(Integer.BYTES).putInt(bodies.size() - 1).array());
    }

    /** Runs {@code request} through the graph, unless it repeats an idempotency key. Those never expire here. */
    synchronized <T> RequestOutcome applyRequest(
            Graph.SourceVertex<T> source, Request<T> request, @Nullable TrackingOptions options) {
        BodyReference reference = storeBody(request.body());
        String requestId = getRequestId(reference);
        String idempotencyKey = options == null ? null : options.idempotencyKey();
        long contentHash = options == null ? 0 : options.contentHash();
        List<String> scope = idempotencyKey == null
                ? List.of()
                : List.of(source.name(), request.keys().getFirst(), idempotencyKey);
        FirstRequest first = firstRequestsByIdempotencyKey.get(scope);
        if (first != null) {
            return first.contentHash() == contentHash
                    ? first.outcome()
                    : new RequestOutcome(first.outcome().requestId(), null, true);
        }
        List<byte[]> results = new ArrayList<>();
        Consumer<byte[]> resultConsumer = options != null && options.awaitsResult() ? results::add : _ -> {};
        byte[] input = source.codec().encode(request.input());
        encodedRequests.put(reference, new Request<>(request.keys(), input, request.body()));
        routeOutput(source.name(), input, request.keys(), reference, resultConsumer);
        runPendingSteps();
        RequestOutcome outcome = new RequestOutcome(requestId, results.isEmpty() ? null : results.getFirst(), false);
        if (idempotencyKey != null) {
            firstRequestsByIdempotencyKey.put(scope, new FirstRequest(outcome, contentHash));
        }
        return outcome;
    }

    /** The item of a stage without successors, as in a {@link KeyedStageHarness}, goes no further. */
    void queueEmittedItem(String stageName, String key, byte[] item, Consumer<byte[]> resultConsumer) {
        if (!graph.listEdgesFrom(stageName).isEmpty()) {
            pendingSteps.add(() -> routeOutput(stageName, item, List.of(key), BodyReference.EMPTY, resultConsumer));
        }
    }

    /** While {@code holdsFeedback}, items wait before their {@link FeedbackStage}, as they do briefly in a cluster. */
    public synchronized void setHoldsFeedback(boolean holdsFeedback) {
        this.holdsFeedback = holdsFeedback;
        while (!holdsFeedback && !heldFeedback.isEmpty()) {
            pendingSteps.add(heldFeedback.remove());
        }
        runPendingSteps();
    }

    @SuppressWarnings("unchecked") // Flow has matched the type of the feedback stage to that of its keyed stage.
    <T> void queueFeedback(
            Graph.KeyedVertex<T> vertex, String key, byte[] item, BodyReference body, Consumer<byte[]> resultConsumer) {
        graph.findFeedbackStage(vertex.name())
                .ifPresent(stage -> (holdsFeedback ? heldFeedback : pendingSteps).add(() -> {
                    Request<byte[]> request =
                            encodedRequests.getOrDefault(body, new Request<>(List.of(), new byte[0], new byte[0]));
                    byte[] queryResult = getKeyedClient(vertex.name()).answerQuery(key, stage.createQuery());
                    T completed = ((FeedbackStage<T>) stage)
                            .completeItem(
                                    Codec.decodeTrusted(vertex.inputCodec()::decode, item),
                                    new FeedbackStage.Context(key, queryResult, request.keys(), request.input()));
                    routeOutput(
                            vertex.name(), vertex.inputCodec().encode(completed), List.of(key), body, resultConsumer);
                }));
    }

    void runPendingSteps() {
        while (!pendingSteps.isEmpty()) {
            pendingSteps.remove().run();
        }
    }

    /** As in a cluster, the items that keep their key are applied before those that move to a computed one. */
    private void routeOutput(
            String vertexName, byte[] output, List<String> keys, BodyReference body, Consumer<byte[]> resultConsumer) {
        Codec<?> codec = graph.findOutputCodec(vertexName).orElseThrow();
        List<GraphTraversal.KeyedInput> inputs = GraphTraversal.computeKeyedInputs(
                        graph,
                        vertexName,
                        Codec.decodeTrusted(codec::decode, output),
                        (vertex, input) -> CompletableFuture.completedFuture(
                                runStage(vertex, addRequestId(vertex, input, body), getBody(body))))
                .join();
        for (String key : keys) {
            for (GraphTraversal.KeyedInput input : inputs) {
                String targetKey = Objects.requireNonNullElse(input.key(), key);
                Runnable step = () ->
                        getKeyedClient(input.stageName()).applyItem(targetKey, input.value(), body, resultConsumer);
                if (targetKey.equals(key)) {
                    step.run();
                } else {
                    pendingSteps.add(step);
                }
            }
        }
    }

    private static <S> S addRequestId(Graph.StatelessVertex<S, ?> vertex, S input, BodyReference body) {
        return body.equals(BodyReference.EMPTY) ? input : vertex.stage().addRequestId(input, () -> getRequestId(body));
    }

    private static String getRequestId(BodyReference body) {
        return "0-0-" + (ByteBuffer.wrap(body.encoded()).getInt() + 1);
    }

    private <S, O> O runStage(Graph.StatelessVertex<S, O> vertex, S item, Body body) {
        S input = copyItem(vertex.inputCodec(), item);
        O output;
        try {
            output = vertex.stage().processItem(input, body);
        } catch (Exception _) {
            return copyItem(vertex.outputCodec(), vertex.stage().createFallback(input));
        }
        outputListeners.getOrDefault(vertex.name(), (_, _) -> {}).accept(input, output);
        return copyItem(vertex.outputCodec(), output);
    }

    private static <T> T copyItem(Codec<T> codec, T item) {
        return Codec.decodeTrusted(codec::decode, codec.encode(item));
    }

    private synchronized Body getBody(BodyReference reference) {
        return reference.equals(BodyReference.EMPTY)
                ? Body.wrap(new byte[0])
                : bodies.get(ByteBuffer.wrap(reference.encoded()).getInt());
    }
}

package io.stageflow.core.testing;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.Upload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A {@link GraphRuntime} that runs every stage on the calling thread: when a commit returns, its request has been
 * applied. Items pass through the codec of each edge. Thread-safe: all state is guarded by this object's monitor.
 */
public final class InMemoryRuntime<I> implements GraphRuntime<I> {
    /** A request that has been committed and applied. */
    public record Request<I>(List<String> keys, I input, byte[] body) {}

    private final Graph<I> graph;
    private final InMemorySource<I> source = new InMemorySource<>(this);
    private final InMemoryPartition<?> partition;
    private final List<Body> bodies = new ArrayList<>();
    private final Map<Integer, RuntimeException> readFailures = new ConcurrentHashMap<>();
    private final List<Request<I>> requests = new ArrayList<>();
    private final Map<String, BiConsumer<Object, Object>> outputListeners = new HashMap<>();
    private final Map<String, InMemoryDeferredStage> deferredStages = new HashMap<>();
    private final Map<String, Supplier<byte[]>> stateProducers = new TreeMap<>();
    private final Map<String, Consumer<byte[]>> stateConsumers = new TreeMap<>();

    public InMemoryRuntime(Graph<I> graph) {
        this.graph = graph;
        this.partition = new InMemoryPartition<>(this, graph.keyedVertex());
        for (Graph.DeferredVertex vertex : graph.deferredVertices()) {
            deferredStages.put(
                    vertex.name(), new InMemoryDeferredStage(vertex.stage(), partition::listOutputs, getBodyReader()));
        }
    }

    /** Uploads and commits one request, as a front end does. The source must admit it and not hold commits. */
    public void submitRequest(List<String> keys, I input, byte[] body) {
        uploadBody(body).commit(keys, input).join();
    }

    /** Uploads a body and leaves the commit to the caller. The source must admit the request. */
    public Upload<I> uploadBody(byte[] body) {
        Admission<I> admission = getSource().openSession().admitRequest(body.length, 1);
        if (!(admission instanceof Admission.Admitted<I>(Upload<I> upload))) {
            throw new IllegalStateException("The source refused the request: admission=" + admission);
        }
        upload.writeBody(ByteBuffer.wrap(body)).join();
        return upload;
    }

    @Override
    public InMemorySource<I> getSource() {
        return source;
    }

    @Override
    public InMemoryPartition<?> getKeyedClient() {
        return partition;
    }

    @Override
    public BodyReader getBodyReader() {
        return (reference, _) -> {
            RuntimeException failure =
                    readFailures.get(ByteBuffer.wrap(reference.encoded()).getInt());
            return failure == null
                    ? CompletableFuture.completedFuture(getBody(reference))
                    : CompletableFuture.failedFuture(failure);
        };
    }

    /** Replaces the body of the request at {@code requestIndex}, for example with one that is partly unreadable. */
    public synchronized void replaceBody(int requestIndex, Body body) {
        bodies.set(requestIndex, body);
    }

    /** Fails later reads of the body of the request at {@code requestIndex} of {@link #listRequests}. */
    public void setReadFailure(int requestIndex, RuntimeException failure) {
        readFailures.put(requestIndex, failure);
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

    /** Returns the applied requests in commit order. */
    public synchronized List<Request<I>> listRequests() {
        return List.copyOf(requests);
    }

    private BodyReference storeBody(byte[] body) {
        bodies.add(Body.wrap(body));
        return new BodyReference(
                ByteBuffer.allocate(Integer.BYTES).putInt(bodies.size() - 1).array());
    }

    /** Runs {@code request} through the graph and returns its id. */
    synchronized String applyRequest(Request<I> request) {
        BodyReference reference = storeBody(request.body());
        try {
            byte[] item = graph.source().codec().encode(request.input());
            for (Graph.StatelessVertex<?, ?> vertex : graph.statelessVertices()) {
                item = runStage(vertex, item, getBody(reference));
            }
            for (String key : request.keys()) {
                partition.applyItem(key, item, reference);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException("a codec cannot decode its own output", failure);
        }
        requests.add(request);
        return "0-0-" + requests.size();
    }

    private <S, O> byte[] runStage(Graph.StatelessVertex<S, O> vertex, byte[] item, Body body) throws IOException {
        S input = vertex.inputCodec().decode(item);
        O output;
        try {
            output = vertex.stage().processItem(input, body);
        } catch (Exception _) {
            return vertex.outputCodec().encode(vertex.stage().createFallback(input));
        }
        outputListeners.getOrDefault(vertex.name(), (_, _) -> {}).accept(input, output);
        return vertex.outputCodec().encode(output);
    }

    private synchronized Body getBody(BodyReference reference) {
        return bodies.get(ByteBuffer.wrap(reference.encoded()).getInt());
    }
}

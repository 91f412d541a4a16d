package io.stageflow.core.graph;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An acyclic graph of sources and stages. {@link GraphBuilder} builds any such graph, and {@link #fromSource} a chain:
 *
 * <pre>{@code
 * Graph<Envelope> graph = Graph.fromSource("receive", envelopeCodec)
 *         .addStatelessStage("score", scoreStage, deliveryCodec)
 *         .addKeyedStage("mailbox-write", mailboxStage)
 *         .addDeferredStage("index", indexStage);
 * }</pre>
 *
 * @param <I> the input of the main source, which {@link GraphRuntime#getSource()} returns
 */
public final class Graph<I> {
    /** The longest key, in UTF-16 code units. */
    public static final int MAX_KEY_LENGTH = 512;

    /** The largest encoded item, and the largest total of the items that one request or emitted item becomes. */
    public static final int MAX_ITEM_SIZE_BYTES = 448 * 1024;

    /** A source or a stage. Stored items refer to its name. */
    public sealed interface Vertex {
        String name();
    }

    /** A durable source and the codec of its inputs. */
    public record SourceVertex<I>(String name, Codec<I> codec) implements Vertex {}

    /** A stateless stage with the codecs of its input and output. */
    public record StatelessVertex<I, O>(
            String name, StatelessStage<I, O> stage, Codec<I> inputCodec, Codec<O> outputCodec) implements Vertex {}

    /** A keyed stage. Stages with the same {@code stateName} share the state of each key. */
    public record KeyedVertex<I>(String name, KeyedStage<I> stage, Codec<I> inputCodec, String stateName)
            implements Vertex {}

    /** A deferred stage that follows the outputs of {@code keyedStageName}. */
    public record DeferredVertex(String name, BatchedDeferredStage stage, String keyedStageName) implements Vertex {
        public boolean receivesOutput(KeyedOutput output) {
            return output.stageName().equals(keyedStageName);
        }
    }

    /** A value on an edge. Without a computed {@code key}, it has the keys of its request or emitted item. */
    public record Item(@Nullable String key, Object value) {}

    /** Passes each output of {@code fromName} through {@code transform} to the stateless or keyed stage {@code to}. */
    public record Edge(String fromName, Vertex to, BiConsumer<Item, Consumer<Item>> transform) {}

    private final SourceVertex<I> source;
    private final Map<String, Vertex> vertices = new LinkedHashMap<>();
    private final List<Edge> edges;
    private final Map<String, List<Edge>> edgesByOrigin;
    private final Function<I, String> sourceSelector;

    Graph(SourceVertex<I> source, List<Vertex> vertexList, List<Edge> edges, Function<I, String> sourceSelector) {
        this.source = source;
        this.edges = List.copyOf(edges);
        this.edgesByOrigin = edges.stream().collect(Collectors.groupingBy(Edge::fromName));
        this.sourceSelector = sourceSelector;
        for (Vertex vertex : vertexList) {
            checkVertex(vertex, vertices.put(vertex.name(), vertex) == null, "has the name of another vertex");
        }
        for (Vertex vertex : vertexList) {
            checkVertex(
                    vertex,
                    !vertex.name().isBlank() && vertex.name().length() <= MAX_KEY_LENGTH,
                    "needs a name of 1 to " + MAX_KEY_LENGTH + " characters");
            checkVertex(
                    vertex,
                    findOutputCodec(vertex.name()).isEmpty() || edgesByOrigin.containsKey(vertex.name()),
                    "has no successor, so its items would be lost");
            checkVertex(
                    vertex,
                    !(vertex instanceof KeyedVertex<?> keyed
                            && keyed.stage().getClass().isHidden()),
                    "is a lambda, whose changes cannot be detected; write a class");
        }
    }

    public static <I> Builder<I, I> fromSource(String name, Codec<I> codec) {
        SourceVertex<I> source = new SourceVertex<>(name, codec);
        return new Builder<>(source, List.of(source), codec);
    }

    /** Returns {@code key}, or throws if it fails {@link #checkKeyLength} or {@link #checkUnicode}. */
    public static String checkKey(String key) {
        return checkUnicode(checkKeyLength(key));
    }

    /** Returns {@code text}, or throws if it has an unpaired surrogate, which UTF-8 would store as {@code ?}. */
    public static String checkUnicode(String text) {
        for (int index = 0; index < text.length(); index += Character.charCount(text.codePointAt(index))) {
            if (Character.getType(text.codePointAt(index)) == Character.SURROGATE) {
                throw new IllegalArgumentException("a key or name has an unpaired surrogate at index=" + index);
            }
        }
        return text;
    }

    /** Returns {@code key}, or throws if it is longer than {@link #MAX_KEY_LENGTH}. */
    public static String checkKeyLength(String key) {
        if (key.length() > MAX_KEY_LENGTH) {
            throw new IllegalArgumentException("keyLength=%d exceeds %d".formatted(key.length(), MAX_KEY_LENGTH));
        }
        return key;
    }

    /** Returns {@code item}, or throws if it is larger than {@link #MAX_ITEM_SIZE_BYTES}. */
    public static byte[] checkItemSize(byte[] item) {
        if (item.length > MAX_ITEM_SIZE_BYTES) {
            throw new IllegalArgumentException(
                    "itemSizeBytes=%d exceeds %d".formatted(item.length, MAX_ITEM_SIZE_BYTES));
        }
        return item;
    }

    /** Returns this graph with one more stage that follows the outputs of its last keyed stage. */
    public Graph<I> addDeferredStage(String name, DeferredStage stage) {
        return addDeferredStage(name, (BatchedDeferredStage) stage);
    }

    public Graph<I> addDeferredStage(String name, BatchedDeferredStage stage) {
        Vertex vertex =
                new DeferredVertex(name, stage, keyedVertices().getLast().name());
        return new Graph<>(source, appendElement(vertices(), vertex), edges, sourceSelector);
    }

    /**
     * Stageflow 0.1.0 stored requests without the name of a source, and they enter at the main one. Returns a graph in
     * which they enter at the source that {@code selector} names, which must have the same input type.
     */
    public Graph<I> withSourceSelector(Function<I, String> selector) {
        return new Graph<>(source, vertices(), edges, selector);
    }

    /** Returns the source of a request that was stored without one. */
    public String selectSourceName(byte[] input) throws IOException {
        return sourceSelector.apply(source.codec().decode(input));
    }

    /** Returns the main source. */
    public SourceVertex<I> source() {
        return source;
    }

    /** Returns the source {@code name}, which must have been added with {@code codec}. */
    public <T> SourceVertex<T> getSourceVertex(String name, Codec<T> codec) {
        SourceVertex<T> expected = new SourceVertex<>(name, codec);
        checkVertex(expected, expected.equals(vertices.get(name)), "is not a source with this codec");
        return expected;
    }

    public StatelessVertex<?, ?> getStatelessVertex(String name) {
        if (vertices.get(name) instanceof StatelessVertex<?, ?> vertex) {
            return vertex;
        }
        throw new IllegalArgumentException("vertex=" + name + " is not a stateless stage");
    }

    public KeyedVertex<?> getKeyedVertex(String name) {
        if (vertices.get(name) instanceof KeyedVertex<?> vertex) {
            return vertex;
        }
        throw new IllegalArgumentException("vertex=" + name + " is not a keyed stage");
    }

    /** Returns all vertices in the order of their addition, which is a topological order. */
    public List<Vertex> vertices() {
        return List.copyOf(vertices.values());
    }

    public List<StatelessVertex<?, ?>> statelessVertices() {
        return vertices.values().stream()
                .filter(StatelessVertex.class::isInstance)
                .<StatelessVertex<?, ?>>map(vertex -> (StatelessVertex<?, ?>) vertex)
                .toList();
    }

    /** Returns at least one vertex. */
    public List<KeyedVertex<?>> keyedVertices() {
        return vertices.values().stream()
                .filter(KeyedVertex.class::isInstance)
                .<KeyedVertex<?>>map(vertex -> (KeyedVertex<?>) vertex)
                .toList();
    }

    public List<DeferredVertex> deferredVertices() {
        return vertices.values().stream()
                .filter(DeferredVertex.class::isInstance)
                .map(DeferredVertex.class::cast)
                .toList();
    }

    public List<Edge> listEdgesFrom(String vertexName) {
        return edgesByOrigin.getOrDefault(vertexName, List.of());
    }

    /** Returns the stage through which the keyed stage {@code vertexName} passes items to itself. */
    public Optional<FeedbackStage<?>> findFeedbackStage(String vertexName) {
        for (Edge edge : listEdgesFrom(vertexName)) {
            if (edge.to() instanceof StatelessVertex<?, ?> vertex && vertex.stage() instanceof FeedbackStage<?> stage) {
                return Optional.of(stage);
            }
        }
        return Optional.empty();
    }

    /** Whether {@code vertexName} is a {@link FeedbackStage}. Its edge leads back to an earlier vertex. */
    public boolean isFeedbackVertex(String vertexName) {
        return vertices.get(vertexName) instanceof StatelessVertex<?, ?> vertex
                && vertex.stage() instanceof FeedbackStage;
    }

    /** Returns the names of the earlier vertices that feed {@code vertex}. */
    public List<String> listPredecessorNames(Vertex vertex) {
        return vertex instanceof DeferredVertex deferred
                ? List.of(deferred.keyedStageName())
                : edges.stream()
                        .filter(edge -> edge.to().name().equals(vertex.name()))
                        .map(Edge::fromName)
                        .filter(name -> !isFeedbackVertex(name))
                        .distinct()
                        .toList();
    }

    /** Returns the codec of the items that leave a vertex on its edges, if it exists and has any. */
    public Optional<Codec<?>> findOutputCodec(String vertexName) {
        return switch (vertices.get(vertexName)) {
            case SourceVertex<?> vertex -> Optional.of(vertex.codec());
            case StatelessVertex<?, ?> vertex -> Optional.of(vertex.outputCodec());
            case KeyedVertex<?> vertex
            when vertex.stage() instanceof EmittingStage<?, ?> stage -> Optional.of(stage.getOutputCodec());
            case KeyedVertex<?> vertex
            when findFeedbackStage(vertexName).isPresent() -> Optional.of(vertex.inputCodec());
            case null, default -> Optional.empty();
        };
    }

    private static void checkVertex(Vertex vertex, boolean isValid, String problem) {
        if (!isValid) {
            throw new IllegalArgumentException("vertex=" + vertex.name() + " " + problem);
        }
    }

    private static <T> List<T> appendElement(List<T> list, T element) {
        return Stream.concat(list.stream(), Stream.of(element)).toList();
    }

    /** A chain without its keyed stage, whose last vertex produces items of type {@code T}. */
    public record Builder<I, T>(SourceVertex<I> source, List<Vertex> vertices, Codec<T> codec) {
        public <O> Builder<I, O> addStatelessStage(String name, StatelessStage<T, O> stage, Codec<O> outputCodec) {
            return new Builder<>(
                    source,
                    appendElement(vertices, new StatelessVertex<>(name, stage, codec, outputCodec)),
                    outputCodec);
        }

        public Graph<I> addKeyedStage(String name, KeyedStage<T> stage) {
            List<Vertex> chain = appendElement(vertices, new KeyedVertex<>(name, stage, codec, name));
            List<Edge> edges = IntStream.range(1, chain.size())
                    .mapToObj(index -> new Edge(chain.get(index - 1).name(), chain.get(index), Flow.IDENTITY))
                    .toList();
            return new Graph<>(source, chain, edges, _ -> source.name());
        }
    }
}

package io.stageflow.core.graph;

import io.stageflow.core.graph.Graph.Item;
import io.stageflow.core.graph.GraphBuilder.KeyedFlow;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Items of one type on their way from vertices of a {@link GraphBuilder} to further stages. Each stage that is added to
 * a flow gets all its items.
 *
 * <p>The functions of a flow run on the event loop, possibly more than once for an item, so they are short and do not
 * block. If one throws, the whole request or emitted item is kept as a failed item.
 */
public sealed class Flow<T> permits GraphBuilder.SourceFlow, KeyedFlow {
    /** The items that satisfy a predicate, and the others. */
    public record Branches<T>(Flow<T> matching, Flow<T> others) {}

    /** An edge without its target. */
    private record Origin(String vertexName, BiConsumer<Item, Consumer<Item>> transform) {}

    static final BiConsumer<Item, Consumer<Item>> IDENTITY = Flow::passItem;

    final GraphBuilder builder;
    private final List<Origin> origins;
    private final @Nullable Codec<T> codec;

    Flow(GraphBuilder builder, String vertexName, @Nullable Codec<T> codec) {
        this(builder, List.of(new Origin(vertexName, IDENTITY)), codec);
    }

    private Flow(GraphBuilder builder, List<Origin> origins, @Nullable Codec<T> codec) {
        this.builder = builder;
        this.origins = origins;
        this.codec = codec;
    }

    public Flow<T> filter(Predicate<? super T> predicate) {
        return addTransform(getCodec(), (item, next) -> {
            if (predicate.test(getValue(item))) {
                next.accept(item);
            }
        });
    }

    /** Routes each item to one of two flows. The result of {@code predicate} must depend on the item alone. */
    public Branches<T> branch(Predicate<? super T> predicate) {
        return new Branches<>(filter(predicate), filter(predicate.negate()));
    }

    public <O> Flow<O> map(Function<? super T, O> function, Codec<O> outputCodec) {
        return flatMap(value -> List.of(function.apply(value)), outputCodec);
    }

    public <O> Flow<O> flatMap(Function<? super T, ? extends Iterable<O>> function, Codec<O> outputCodec) {
        return addTransform(
                outputCodec,
                (item, next) ->
                        function.apply(getValue(item)).forEach(value -> next.accept(new Item(item.key(), value))));
    }

    /** Sets the key under which the next keyed stages apply each item. */
    public Flow<T> keyBy(Function<? super T, String> function) {
        return addTransform(
                getCodec(),
                (item, next) -> next.accept(new Item(Graph.checkKey(function.apply(getValue(item))), item.value())));
    }

    /** Returns the items of both flows, with this flow's codec. */
    public Flow<T> merge(Flow<T> other) {
        other.checkBuilder(builder);
        other.getCodec();
        return new Flow<>(
                builder, Stream.concat(origins.stream(), other.origins.stream()).toList(), getCodec());
    }

    public <O> Flow<O> addStatelessStage(String name, StatelessStage<T, O> stage, Codec<O> outputCodec) {
        addVertex(new Graph.StatelessVertex<>(name, stage, getCodec(), outputCodec));
        return new Flow<>(builder, name, outputCodec);
    }

    /** Adds a keyed stage with a state of its own. */
    public KeyedFlow<Void> addKeyedStage(String name, KeyedStage<T> stage) {
        return addKeyedVertex(name, stage, name, null);
    }

    public <O> KeyedFlow<O> addKeyedStage(String name, EmittingStage<T, O> stage) {
        return addKeyedVertex(name, stage, name, stage.getOutputCodec());
    }

    /** Adds a keyed stage whose calls of {@link KeyedState#emitFeedback} return to it through {@code feedbackStage}. */
    public KeyedFlow<Void> addKeyedStage(
            String name, KeyedStage<T> stage, String feedbackName, FeedbackStage<T> feedbackStage) {
        if (stage instanceof EmittingStage) {
            throw new IllegalArgumentException("vertex=" + name + " is an EmittingStage, so it cannot have feedback");
        }
        KeyedFlow<Void> keyed = addKeyedStage(name, stage);
        new Flow<>(builder, name, getCodec()).addStatelessStage(feedbackName, feedbackStage, getCodec());
        builder.edges.add(new Graph.Edge(feedbackName, keyed.vertex, IDENTITY));
        return keyed;
    }

    /** Adds a keyed stage that reads and writes the state of the keyed stage {@code stateOwner}. */
    public KeyedFlow<Void> addKeyedStage(String name, KeyedStage<T> stage, KeyedFlow<?> stateOwner) {
        stateOwner.checkBuilder(builder);
        return addKeyedVertex(name, stage, stateOwner.vertex.stateName(), null);
    }

    public <O> KeyedFlow<O> addKeyedStage(String name, EmittingStage<T, O> stage, KeyedFlow<?> stateOwner) {
        stateOwner.checkBuilder(builder);
        return addKeyedVertex(name, stage, stateOwner.vertex.stateName(), stage.getOutputCodec());
    }

    @SuppressWarnings("ReferenceEquality") // A builder has no value equality.
    void checkBuilder(GraphBuilder expected) {
        if (builder != expected) {
            throw new IllegalArgumentException(
                    "vertex=" + origins.getFirst().vertexName() + " belongs to another GraphBuilder");
        }
    }

    private <O> KeyedFlow<O> addKeyedVertex(
            String name, KeyedStage<T> stage, String stateName, @Nullable Codec<O> outputCodec) {
        Graph.KeyedVertex<T> vertex = new Graph.KeyedVertex<>(name, stage, getCodec(), stateName);
        addVertex(vertex);
        return new KeyedFlow<>(builder, vertex, outputCodec);
    }

    private void addVertex(Graph.Vertex vertex) {
        builder.vertices.add(vertex);
        origins.forEach(origin -> builder.edges.add(new Graph.Edge(origin.vertexName(), vertex, origin.transform())));
    }

    private <O> Flow<O> addTransform(Codec<O> outputCodec, BiConsumer<Item, Consumer<Item>> transform) {
        getCodec();
        return new Flow<>(
                builder,
                origins.stream()
                        .map(origin -> new Origin(
                                origin.vertexName(),
                                (item, next) ->
                                        origin.transform().accept(item, output -> transform.accept(output, next))))
                        .toList(),
                outputCodec);
    }

    private Codec<T> getCodec() {
        if (codec == null) {
            throw new IllegalArgumentException("vertex=" + origins.getFirst().vertexName()
                    + " is not an EmittingStage, so it has no items to pass on");
        }
        return codec;
    }

    @SuppressWarnings("unchecked") // The transform of each origin produces values of type T.
    private T getValue(Item item) {
        return (T) item.value();
    }

    private static void passItem(Item item, Consumer<Item> next) {
        next.accept(item);
    }
}

package io.stageflow.core.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Takes one output of a source or keyed stage through edges and stateless stages to the next keyed stages. Not
 * thread-safe.
 */
public final class GraphTraversal {
    /** The most inputs that one output may become: of all keyed stages together, and of each stateless stage. */
    public static final int MAX_ITEM_COUNT = 4096;

    /** An encoded input of a keyed stage. {@code key} is null unless an edge has computed one. */
    public record KeyedInput(String stageName, @Nullable String key, byte[] value) {}

    /** Returns the output or the fallback of a stateless stage. */
    public interface StageCaller {
        CompletableFuture<Object> callStage(Graph.StatelessVertex<Object, Object> vertex, Object input);
    }

    private final Graph<?> graph;
    private final StageCaller caller;
    private final Map<String, Integer> inputCountsByStatelessVertex = new HashMap<>();
    private int keyedInputCount;

    private GraphTraversal(Graph<?> graph, StageCaller caller) {
        this.graph = graph;
        this.caller = caller;
    }

    /**
     * Returns the inputs that {@code output} of {@code vertexName} becomes, in depth-first order, whichever stage
     * completes first. Fails with the exception of an edge's function or of a codec.
     */
    public static CompletableFuture<List<KeyedInput>> computeKeyedInputs(
            Graph<?> graph, String vertexName, Object output, StageCaller caller) {
        return new GraphTraversal(graph, caller).followEdges(vertexName, new Graph.Item(null, output));
    }

    private CompletableFuture<List<KeyedInput>> followEdges(String vertexName, Graph.Item output) {
        List<CompletableFuture<List<KeyedInput>>> parts = new ArrayList<>(1);
        try {
            for (Graph.Edge edge : graph.listEdgesFrom(vertexName)) {
                edge.transform().accept(output, item -> parts.add(enterVertex(edge.to(), item)));
            }
        } catch (Throwable failure) {
            ApplicationFailures.rethrowIfFatal(failure);
            return CompletableFuture.failedFuture(failure);
        }
        return parts.size() == 1
                ? parts.getFirst()
                : CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                        .thenApply(_ -> parts.stream()
                                .flatMap(part -> part.join().stream())
                                .toList());
    }

    @SuppressWarnings("unchecked") // Flow has matched the type of each edge to the input of its stage.
    private CompletableFuture<List<KeyedInput>> enterVertex(Graph.Vertex vertex, Graph.Item item) {
        int itemCount = vertex instanceof Graph.KeyedVertex<?>
                ? ++keyedInputCount
                : inputCountsByStatelessVertex.merge(vertex.name(), 1, Integer::sum);
        if (itemCount > MAX_ITEM_COUNT) {
            throw new IllegalArgumentException(
                    "one output became more than %d items at vertex=%s".formatted(MAX_ITEM_COUNT, vertex.name()));
        }
        if (vertex instanceof Graph.KeyedVertex<?> keyed) {
            byte[] value = ((Codec<Object>) keyed.inputCodec()).encode(item.value());
            return CompletableFuture.completedFuture(List.of(new KeyedInput(vertex.name(), item.key(), value)));
        }
        return caller.callStage((Graph.StatelessVertex<Object, Object>) vertex, item.value())
                .thenCompose(output -> followEdges(vertex.name(), new Graph.Item(item.key(), output)));
    }
}

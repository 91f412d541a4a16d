package io.stageflow.core.graph;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link Graph}. A stage is added to a {@link Flow} of earlier vertices, so the only cycles are those of
 * {@link FeedbackStage}s. Not thread-safe.
 */
public final class GraphBuilder {
    final List<Graph.Vertex> vertices = new ArrayList<>();
    final List<Graph.Edge> edges = new ArrayList<>();

    /** Adds a durable source, and returns its inputs. */
    public <I> SourceFlow<I> addSource(String name, Codec<I> codec) {
        Graph.SourceVertex<I> vertex = new Graph.SourceVertex<>(name, codec);
        vertices.add(vertex);
        return new SourceFlow<>(this, vertex);
    }

    /** Throws an {@code IllegalArgumentException} that names the vertex, if the graph is invalid. */
    public <I> Graph<I> build(SourceFlow<I> mainSource) {
        mainSource.checkBuilder(this);
        return new Graph<>(mainSource.vertex, vertices, edges, _ -> mainSource.vertex.name());
    }

    /** The inputs of one source. */
    public static final class SourceFlow<I> extends Flow<I> {
        private final Graph.SourceVertex<I> vertex;

        private SourceFlow(GraphBuilder builder, Graph.SourceVertex<I> vertex) {
            super(builder, vertex.name(), vertex.codec());
            this.vertex = vertex;
        }
    }

    /** A keyed stage, and the items that it emits if it is an {@link EmittingStage}. */
    public static final class KeyedFlow<O> extends Flow<O> {
        final Graph.KeyedVertex<?> vertex;

        KeyedFlow(GraphBuilder builder, Graph.KeyedVertex<?> vertex, @Nullable Codec<O> outputCodec) {
            super(builder, vertex.name(), outputCodec);
            this.vertex = vertex;
        }

        /** Adds a stage that follows this stage's calls of {@link KeyedState#emitOutput}, and returns this flow. */
        public KeyedFlow<O> addDeferredStage(String name, DeferredStage stage) {
            return addDeferredStage(name, (BatchedDeferredStage) stage);
        }

        public KeyedFlow<O> addDeferredStage(String name, BatchedDeferredStage stage) {
            builder.vertices.add(new Graph.DeferredVertex(name, stage, vertex.name()));
            return this;
        }
    }
}

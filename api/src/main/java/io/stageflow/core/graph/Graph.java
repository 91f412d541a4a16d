package io.stageflow.core.graph;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A durable source, any number of stateless stages, one keyed stage, and the deferred stages that follow it.
 *
 * <pre>{@code
 * Graph<Envelope> graph = Graph.fromSource("receive", envelopeCodec)
 *         .addStatelessStage("score", scoreStage, deliveryCodec)
 *         .addKeyedStage("mailbox-write", mailboxStage)
 *         .addDeferredStage("index", indexStage);
 * }</pre>
 */
public record Graph<I>(
        SourceVertex<I> source,
        List<StatelessVertex<?, ?>> statelessVertices,
        KeyedVertex<?> keyedVertex,
        List<DeferredVertex> deferredVertices) {

    /** The durable source and the codec of its inputs. */
    public record SourceVertex<I>(String name, Codec<I> codec) {}

    /** A stateless stage with the codecs of its two edges. */
    public record StatelessVertex<I, O>(
            String name, StatelessStage<I, O> stage, Codec<I> inputCodec, Codec<O> outputCodec) {}

    /** The keyed stage and the codec of its inputs. */
    public record KeyedVertex<I>(String name, KeyedStage<I> stage, Codec<I> inputCodec) {}

    /** A deferred stage. */
    public record DeferredVertex(String name, BatchedDeferredStage stage) {}

    public Graph {
        List<String> names = new ArrayList<>(List.of(source.name(), keyedVertex.name()));
        statelessVertices.forEach(vertex -> names.add(vertex.name()));
        deferredVertices.forEach(vertex -> names.add(vertex.name()));
        if (Set.copyOf(names).size() != names.size()) {
            throw new IllegalArgumentException("stage names must be distinct: names=" + names);
        }
    }

    public static <I> Builder<I, I> fromSource(String name, Codec<I> codec) {
        return new Builder<>(new SourceVertex<>(name, codec), List.of(), codec);
    }

    /** Returns this graph with one more stage that follows the keyed stage's output. */
    public Graph<I> addDeferredStage(String name, DeferredStage stage) {
        return addDeferredStage(name, (BatchedDeferredStage) stage);
    }

    public Graph<I> addDeferredStage(String name, BatchedDeferredStage stage) {
        return new Graph<>(
                source,
                statelessVertices,
                keyedVertex,
                appendElement(deferredVertices, new DeferredVertex(name, stage)));
    }

    private static <T> List<T> appendElement(List<T> list, T element) {
        return Stream.concat(list.stream(), Stream.of(element)).toList();
    }

    /** A graph without its keyed stage, whose last vertex produces items of type {@code T}. */
    public record Builder<I, T>(SourceVertex<I> source, List<StatelessVertex<?, ?>> vertices, Codec<T> codec) {
        public <O> Builder<I, O> addStatelessStage(String name, StatelessStage<T, O> stage, Codec<O> outputCodec) {
            return new Builder<>(
                    source,
                    appendElement(vertices, new StatelessVertex<>(name, stage, codec, outputCodec)),
                    outputCodec);
        }

        public Graph<I> addKeyedStage(String name, KeyedStage<T> stage) {
            return new Graph<>(source, vertices, new KeyedVertex<>(name, stage, codec), List.of());
        }
    }
}

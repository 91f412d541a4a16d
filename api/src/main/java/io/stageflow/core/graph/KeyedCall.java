package io.stageflow.core.graph;

import java.util.function.BiFunction;

/**
 * A typed command or query, with an argument of type {@code A} and a result of type {@code R}. A stage returns it from
 * {@link KeyedStage#listCalls}, and front ends pass it to a {@link KeyedClient}. The name of a command is stored.
 */
public sealed interface KeyedCall<A, R> {
    String name();

    Codec<A> argumentCodec();

    Codec<R> resultCodec();

    /** A call that may change the state of its key. */
    record Command<A, R>(
            String name, Codec<A> argumentCodec, Codec<R> resultCodec, BiFunction<KeyedState, A, R> handler)
            implements KeyedCall<A, R> {}

    /** A call that reads the state of its key. */
    record Query<A, R>(String name, Codec<A> argumentCodec, Codec<R> resultCodec, BiFunction<KeyedView, A, R> handler)
            implements KeyedCall<A, R> {}
}

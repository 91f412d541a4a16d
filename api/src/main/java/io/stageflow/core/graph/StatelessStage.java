package io.stageflow.core.graph;

import java.time.Duration;
import java.util.function.Function;
import java.util.function.Supplier;

/** A stage that runs on any node, possibly more than once for one item. Worker threads call it concurrently. */
public interface StatelessStage<I, O> {
    Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

    O processItem(I input, Body body) throws Exception;

    /**
     * Returns the output for an item on which {@link #processItem} failed or hung repeatedly. Must not fail or block.
     */
    O createFallback(I input);

    /**
     * Returns the input for {@link #processItem} of an item that comes from a source, given the id that the commit of
     * its request returned. Runs on the event loop, and must not block.
     */
    default I addRequestId(I input, Supplier<String> requestId) {
        return input;
    }

    /** Whether {@link #processItem} waits for an external service, and therefore needs threads of its own. */
    default boolean isBlocking() {
        return false;
    }

    /**
     * Returns how long {@link #processItem} may run without reading more of its body, before the attempt fails. The
     * runtime adds 0.5 s per MiB of the body.
     */
    default Duration getTimeout() {
        return DEFAULT_TIMEOUT;
    }

    /**
     * Whether the external services of this stage answer. While they do not, {@link #processItem} throws
     * {@link UnavailableException}, which moves the item to another node and does not count as a failed attempt. A call
     * during which a service stopped throws {@link ServiceCrashException}.
     */
    default boolean isAvailable() {
        return true;
    }

    /** Returns a stage that neither reads the body nor blocks. */
    static <I, O> StatelessStage<I, O> of(Function<I, O> function, Function<I, O> fallback) {
        return new StatelessStage<>() {
            @Override
            public O processItem(I input, Body body) {
                return function.apply(input);
            }

            @Override
            public O createFallback(I input) {
                return fallback.apply(input);
            }
        };
    }
}

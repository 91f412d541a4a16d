package io.stageflow.cluster.io;

import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reuses contexts whose native memory the garbage collector does not free. It has one per concurrent call, whereas a
 * thread-local variable would leak one with every thread that ends. Thread-safe.
 */
final class ContextPool<T> {
    private final Supplier<T> factory;
    private final ConcurrentLinkedDeque<T> idleContexts = new ConcurrentLinkedDeque<>();

    ContextPool(Supplier<T> factory) {
        this.factory = factory;
    }

    <R> R callWithContext(Function<T, R> function) {
        T idleContext = idleContexts.pollFirst();
        T context = idleContext != null ? idleContext : factory.get();
        try {
            return function.apply(context);
        } finally {
            idleContexts.addFirst(context);
        }
    }
}

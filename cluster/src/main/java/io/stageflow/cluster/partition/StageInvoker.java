package io.stageflow.cluster.partition;

import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.stage.ApplicationFailures;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Calls application code that reads a partition through this object, and separates the code's own exceptions, which
 * occur on every replica, from failures of this node's store. The type does not tell them apart, and the code may wrap
 * or ignore either.
 */
final class StageInvoker implements KeyValueReader {
    /** A call of the stage or of its codec. */
    interface Call {
        void run() throws Exception;
    }

    private static final long LARGE_STACK_SIZE_BYTES = 64 << 20;
    private static final int MAX_CAUSE_COUNT = 16;

    private final KeyValueReader partition;
    private @Nullable RuntimeException storeFailure;
    private boolean hasVisitorThrown;

    StageInvoker(KeyValueReader partition) {
        this.partition = partition;
    }

    /**
     * Returns what {@code call} threw, or null. Throws a failure of the store, and errors that depend on the JVM, such
     * as a lack of memory.
     *
     * <p>The depth at which a stack overflows depends on the thread and on JIT compilation, so it differs between
     * replicas. A call that overflows runs again on a large stack if {@code prepareRepetition} returns true.
     */
    @Nullable
    Throwable invokeStage(Call call, BooleanSupplier prepareRepetition) {
        Throwable failure = runCall(call);
        if (isStackOverflow(failure) && prepareRepetition.getAsBoolean()) {
            failure = CompletableFuture.supplyAsync(
                            () -> Optional.ofNullable(runCall(call)),
                            Thread.ofPlatform().name("large-stack").stackSize(LARGE_STACK_SIZE_BYTES)::start)
                    .join()
                    .orElse(null);
        }
        if (failure instanceof LinkageError error) {
            throw error;
        }
        if (failure != null) {
            ApplicationFailures.rethrowIfFatal(failure);
        }
        if (storeFailure != null) {
            throw storeFailure;
        }
        return failure;
    }

    private static @Nullable Throwable runCall(Call call) {
        try {
            call.run();
            return null;
        } catch (Throwable failure) {
            return failure;
        }
    }

    /** A codec or the stage may have wrapped the error. */
    private static boolean isStackOverflow(@Nullable Throwable failure) {
        return failure != null
                && Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                        .limit(MAX_CAUSE_COUNT)
                        .anyMatch(StackOverflowError.class::isInstance);
    }

    @Override
    public byte @Nullable [] get(byte[] entryKey) {
        try {
            return partition.get(entryKey);
        } catch (RuntimeException failure) {
            storeFailure = failure;
            throw failure;
        }
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
        hasVisitorThrown = false;
        try {
            partition.scan(startKey, endKey, (entryKey, value) -> {
                boolean hasReturned = false;
                try {
                    boolean continues = visitor.visitEntry(entryKey, value);
                    hasReturned = true;
                    return continues;
                } finally {
                    hasVisitorThrown = !hasReturned;
                }
            });
        } catch (RuntimeException failure) {
            if (!hasVisitorThrown) {
                storeFailure = failure;
            }
            throw failure;
        }
    }
}

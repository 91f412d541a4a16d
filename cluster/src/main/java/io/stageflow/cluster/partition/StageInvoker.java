package io.stageflow.cluster.partition;

import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.stage.ApplicationFailures;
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

    private final KeyValueReader partition;
    private @Nullable RuntimeException storeFailure;
    private boolean hasVisitorThrown;

    StageInvoker(KeyValueReader partition) {
        this.partition = partition;
    }

    /**
     * Returns what {@code call} threw, or null. Throws a failure of the store, and errors that depend on the JVM, such
     * as a lack of memory.
     */
    @Nullable
    Throwable invokeStage(Call call) {
        Throwable stageFailure = null;
        try {
            call.run();
        } catch (LinkageError error) {
            throw error;
        } catch (Throwable failure) {
            ApplicationFailures.rethrowIfFatal(failure);
            stageFailure = failure;
        }
        if (storeFailure != null) {
            throw storeFailure;
        }
        return stageFailure;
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

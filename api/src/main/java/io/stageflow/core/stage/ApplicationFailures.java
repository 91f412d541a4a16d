package io.stageflow.core.stage;

/** Separates what application code throws for one item from the failures of the JVM, which stop the node. */
public final class ApplicationFailures {
    private ApplicationFailures() {}

    /** Throws {@code failure} if it is a {@link VirtualMachineError} other than a {@link StackOverflowError}. */
    public static void rethrowIfFatal(Throwable failure) {
        if (failure instanceof VirtualMachineError error && !(failure instanceof StackOverflowError)) {
            throw error;
        }
    }
}

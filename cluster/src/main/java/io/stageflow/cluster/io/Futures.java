package io.stageflow.cluster.io;

import io.stageflow.core.graph.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/**
 * Ends future chains so that no defect is lost: a {@link CompletableFuture} otherwise swallows a callback's exception.
 */
public final class Futures {
    private Futures() {}

    /**
     * Calls {@code onSuccess} with the result or {@code onFailure} with an operating error. Any other failure, and any
     * exception from a callback, stops the node.
     */
    public static <T> void handleResult(
            NodeEnvironment environment,
            CompletableFuture<T> future,
            Consumer<T> onSuccess,
            Consumer<Throwable> onFailure) {
        future.whenComplete((result, failure) -> {
            try {
                if (failure == null) {
                    onSuccess.accept(result);
                } else if (isOperatingError(unwrapFailure(failure))) {
                    onFailure.accept(unwrapFailure(failure));
                } else {
                    environment.halt(unwrapFailure(failure));
                }
            } catch (RuntimeException | Error defect) {
                environment.halt(defect);
            }
        });
    }

    public static Throwable unwrapFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure instanceof CompletionException && cause != null ? cause : failure;
    }

    /** Whether {@code cause} is an unavailable peer or an I/O failure, as opposed to a defect. */
    public static boolean isOperatingError(Throwable cause) {
        return cause instanceof UnavailableException
                || cause instanceof IOException
                || cause instanceof UncheckedIOException;
    }
}

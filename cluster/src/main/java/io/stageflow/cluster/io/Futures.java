package io.stageflow.cluster.io;

import io.stageflow.core.graph.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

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

    /** Completes once all {@code futures} have, and fails if any of them did. */
    public static CompletableFuture<Void> awaitAll(Collection<? extends CompletableFuture<?>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
    }

    /** Returns the results of {@code futures} in order, once all have completed. */
    public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        return awaitAll(futures)
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Runs {@code step}, each time in a new event loop task, until it returns false or fails. */
    public static CompletableFuture<Void> repeatWhileTrue(
            NodeEnvironment environment, Supplier<CompletableFuture<Boolean>> step) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        runStep(environment, step, done);
        return done;
    }

    /** Completes on the event loop after {@code delay}. */
    public static CompletableFuture<Void> awaitDelay(NodeEnvironment environment, Duration delay) {
        CompletableFuture<Void> elapsed = new CompletableFuture<>();
        environment.getEventLoop().schedule(delay.toNanos(), () -> elapsed.complete(null));
        return elapsed;
    }

    private static void runStep(
            NodeEnvironment environment, Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Void> done) {
        handleResult(
                environment,
                CompletableFuture.supplyAsync(step, environment.getEventLoop()).thenCompose(Function.identity()),
                hasNext -> {
                    if (hasNext) {
                        runStep(environment, step, done);
                    } else {
                        done.complete(null);
                    }
                },
                done::completeExceptionally);
    }

    /** Runs {@code task} for one element at a time, and stops at the first failure. */
    public static <T> CompletableFuture<Void> runSequentially(
            NodeEnvironment environment, List<T> elements, Function<T, CompletableFuture<?>> task) {
        Iterator<T> iterator = elements.iterator();
        return elements.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : repeatWhileTrue(environment, () -> task.apply(iterator.next()).thenApply(_ -> iterator.hasNext()));
    }

    /**
     * Completes normally after {@code future}, running {@code onError} first if that failed with an operating error.
     */
    public static CompletableFuture<Void> recoverFromOperatingError(CompletableFuture<Void> future, Runnable onError) {
        return future.exceptionallyCompose(failure -> {
            if (!isOperatingError(unwrapFailure(failure))) {
                return CompletableFuture.failedFuture(failure);
            }
            onError.run();
            return CompletableFuture.completedFuture(null);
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

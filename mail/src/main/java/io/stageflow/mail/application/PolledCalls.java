package io.stageflow.mail.application;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs calls that can outlast an admin request. The repeated request waits for the same call. Thread-safe. */
final class PolledCalls<T> {
    private final Duration pollTimeout;
    private final Cache<String, FutureTask<T>> tasksByKey;

    PolledCalls(Duration pollTimeout) {
        this.pollTimeout = pollTimeout;
        this.tasksByKey = Caffeine.newBuilder()
                .expireAfterAccess(pollTimeout.plusMinutes(2))
                .build();
    }

    /**
     * Starts {@code call} unless {@code key} has one whose outcome was not returned. Returns nothing if it still runs.
     */
    Optional<T> pollCall(String key, Callable<T> call) throws Exception {
        FutureTask<T> task = tasksByKey.get(key, _ -> {
            FutureTask<T> newTask = new FutureTask<>(call);
            Thread.ofPlatform().daemon().name("polled-call").start(newTask);
            return newTask;
        });
        try {
            T result = task.get(pollTimeout.toNanos(), TimeUnit.NANOSECONDS);
            tasksByKey.invalidate(key);
            return Optional.of(result);
        } catch (TimeoutException _) {
            return Optional.empty();
        } catch (ExecutionException failure) {
            tasksByKey.invalidate(key);
            throw failure.getCause() instanceof Exception cause ? cause : failure;
        }
    }
}

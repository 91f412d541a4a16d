package io.stageflow.cluster.io;

import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link KeyValueStore} is unusable, and a new start of the node repairs it. It must not be handled by a retry. */
public final class RestartRequiredException extends IllegalStateException {
    public RestartRequiredException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }

    /**
     * Whether a node that halts with {@code cause} has met a storage failure, as opposed to a defect that would recur.
     */
    public static boolean isResolvedByRestart(Throwable cause) {
        return Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
                .anyMatch(each -> each instanceof RestartRequiredException || each instanceof UncheckedIOException);
    }
}

package io.stageflow.simulation;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.helpers.MessageFormatter;

/**
 * Fails the running simulation if MicroRaft catches an exception and logs it as an error. A warning with an exception
 * is normal: a leader that steps down logs one for its pending operations.
 */
public final class RaftExceptionFilter extends TurboFilter {
    @Override
    public FilterReply decide(
            @Nullable Marker marker,
            Logger logger,
            Level level,
            @Nullable String format,
            Object @Nullable [] arguments,
            @Nullable Throwable throwable) {
        Throwable cause = throwable != null ? throwable : MessageFormatter.getThrowableCandidate(arguments);
        if (level.isGreaterOrEqual(Level.ERROR)
                && cause != null
                && !(cause instanceof ProcessTerminatedError)
                && logger.getName().startsWith("io.microraft.")) {
            // An exception from here would only fail the future of the RPC handler that called MicroRaft.
            Simulation.RUNNING
                    .get()
                    .reportFailure("logger=%s logged exception=%s".formatted(logger.getName(), cause), cause);
        }
        return FilterReply.NEUTRAL;
    }
}

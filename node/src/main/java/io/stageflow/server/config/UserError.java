package io.stageflow.server.config;

import io.stageflow.core.graph.UnavailableException;
import java.io.IOException;
import java.net.BindException;
import java.net.UnknownHostException;
import java.nio.file.NoSuchFileException;

/** A failure that the user can correct. The command prints its message without a stack trace. */
public final class UserError extends RuntimeException {
    public UserError(String message) {
        super(message);
    }

    public UserError(String message, Throwable cause) {
        super(message, cause);
    }

    /** Whether the same request or start can succeed later, without a correction. */
    public boolean isTemporary() {
        return getCause() instanceof UnavailableException
                || getCause() instanceof BindException
                || getCause() instanceof UnknownHostException;
    }

    /**
     * Returns the message, preceded by the exception's class if that names the cause, as AccessDeniedException does.
     */
    public static String describeFailure(Exception failure) {
        if (failure instanceof NoSuchFileException) {
            return "no such file: " + failure.getMessage();
        }
        boolean isSelfExplanatory = failure instanceof UserError
                || failure instanceof IllegalArgumentException
                || failure.getClass() == IOException.class;
        return (isSelfExplanatory ? "" : failure.getClass().getSimpleName() + ": ") + failure.getMessage();
    }
}

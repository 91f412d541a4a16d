package io.stageflow.server.config;

import java.io.IOException;

/** A failure that the user can correct. The command prints its message without a stack trace. */
public final class UserError extends RuntimeException {
    public UserError(String message) {
        super(message);
    }

    public UserError(String message, Throwable cause) {
        super(message, cause);
    }

    /** Returns the message, preceded by the exception's class if that names the cause, as NoSuchFileException does. */
    public static String describeFailure(Exception failure) {
        boolean isSelfExplanatory = failure instanceof UserError
                || failure instanceof IllegalArgumentException
                || failure.getClass() == IOException.class;
        return (isSelfExplanatory ? "" : failure.getClass().getSimpleName() + ": ") + failure.getMessage();
    }
}

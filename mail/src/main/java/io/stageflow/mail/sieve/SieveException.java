package io.stageflow.mail.sieve;

/** A script is invalid, or has failed for one message. The message is meant for the script's author. */
public final class SieveException extends RuntimeException {
    private static final int MAX_LENGTH = 300;

    public SieveException(String message) {
        super(message.length() > MAX_LENGTH ? message.substring(0, MAX_LENGTH) + "..." : message, null, false, false);
    }

    SieveException(int lineNumber, String message) {
        this("line " + lineNumber + ": " + message);
    }
}

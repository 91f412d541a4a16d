package io.stageflow.mail.imap;

/** Ends a command with the tagged NO or BAD response that is its message. */
final class ImapException extends RuntimeException {
    private ImapException(String response) {
        super(response, null, false, false);
    }

    static ImapException createBad(String text) {
        return new ImapException("BAD " + text);
    }

    static ImapException createNo(String text) {
        return new ImapException("NO " + text);
    }
}

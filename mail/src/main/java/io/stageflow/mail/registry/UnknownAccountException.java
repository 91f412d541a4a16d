package io.stageflow.mail.registry;

import org.jspecify.annotations.Nullable;

/** The directory does not identify the account of a user. Clients get a temporary error until the operator decides. */
public final class UnknownAccountException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String candidateMailbox;

    UnknownAccountException(String address, String candidateMailbox) {
        this(describeDecision(address, candidateMailbox), null, candidateMailbox);
    }

    private UnknownAccountException(String message, @Nullable Throwable cause, String candidateMailbox) {
        super(message, cause, false, false);
        this.candidateMailbox = candidateMailbox;
    }

    static UnknownAccountException createForEntry(String address, String candidateMailbox, String reason) {
        return new UnknownAccountException(
                "the LDAP entry of address=%s has a new id, and %2$s. For the same person, run 'directory attach %1$s %3$s'; for a new one, run 'directory detach %1$s'"
                        .formatted(address, reason, candidateMailbox),
                null,
                candidateMailbox);
    }

    /** Returns the mailbox that the user has if it is the same person, or an empty string if that is unknown. */
    public String getCandidateMailbox() {
        return candidateMailbox;
    }

    public static String describeDecision(String address, String candidateMailbox) {
        return ("address=%s has no id, and its password hash has changed or returned. For the same person, run"
                        + " 'directory attach %1$s %s'; for a new one, run 'directory detach %1$s'")
                .formatted(address, candidateMailbox.isEmpty() ? "MAILBOX" : candidateMailbox);
    }
}

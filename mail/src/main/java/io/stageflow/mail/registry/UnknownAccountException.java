package io.stageflow.mail.registry;

/** A line without an id does not identify its account. Clients get a temporary error until the operator decides. */
public final class UnknownAccountException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String candidateMailbox;

    UnknownAccountException(String address, String candidateMailbox) {
        super(describeDecision(address, candidateMailbox), null, false, false);
        this.candidateMailbox = candidateMailbox;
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

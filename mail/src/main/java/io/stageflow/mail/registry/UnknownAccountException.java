package io.stageflow.mail.registry;

/** This node's user file does not identify the account of a user. Clients get a temporary error. */
public final class UnknownAccountException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnknownAccountException(String address) {
        super(("the account of address=%s has changed in a version of the user file that this node lacks, or"
                        + " a double loss has removed its record; give all nodes the newest file, and if they have it,"
                        + " run 'directory attach' or 'directory detach'")
                .formatted(address));
    }
}

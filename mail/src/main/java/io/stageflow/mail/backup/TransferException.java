package io.stageflow.mail.backup;

/** A failure that the operator can correct, or a refusal by the cluster. */
public final class TransferException extends RuntimeException {
    private final boolean isClusterUnavailable;

    TransferException(String message) {
        super(message);
        this.isClusterUnavailable = false;
    }

    public TransferException(Exception cause, boolean isClusterUnavailable) {
        super(cause.getMessage(), cause);
        this.isClusterUnavailable = isClusterUnavailable;
    }

    boolean isClusterUnavailable() {
        return isClusterUnavailable;
    }
}

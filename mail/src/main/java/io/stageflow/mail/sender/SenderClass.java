package io.stageflow.mail.sender;

/**
 * A sender's priority under overload, as the loads below which it is admitted.
 *
 * <p>A class's {@code messageLoad} is above its {@code connectLoad}, so open connections come before new ones, and
 * below the next class's {@code connectLoad}, so its open connections cannot exclude that class.
 */
public enum SenderClass {
    BLOCKED(0, 0),
    /** Batching alone, without any queue, causes a load of up to 0.6. */
    SPAM(0.75, 0.8),
    UNKNOWN(0.85, 0.97),
    GOOD(1.05, 1.3),
    /** A configured relay or an allowed range; exempt from reputation and fair shares. */
    TRUSTED(1.8, 2);

    final double connectLoad;
    final double messageLoad;

    SenderClass(double connectLoad, double messageLoad) {
        this.connectLoad = connectLoad;
        this.messageLoad = messageLoad;
    }

    boolean isPreferred() {
        return this == GOOD || this == TRUSTED;
    }
}

package io.stageflow.mail.sender;

/** A sender's priority under overload. The priorities are far enough apart that each class excludes those below it. */
public enum SenderClass {
    BLOCKED(0),
    SPAM(0.5),
    /** Most verdicts on the address or its network are spam, but they are too few to be sure. */
    SUSPECTED(0.75),
    UNKNOWN(1),
    /** Has too few ham verdicts to be good, or has returned after a refusal as a mail queue does. */
    PROBATIONARY(1.25),
    /** Far above the others, so that a short stall in a storm refuses no good sender. */
    GOOD(2),
    /** A configured relay or an allowed range; exempt from reputation and fair shares. */
    TRUSTED(2.5);

    final double priority;

    SenderClass(double priority) {
        this.priority = priority;
    }
}

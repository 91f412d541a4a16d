package io.stageflow.mail.sender;

import java.time.Duration;

/**
 * Divides an overloaded node between the preferred classes, good and trusted, and the lower ones. Not thread-safe.
 *
 * <p>Preferred senders come first while their mail fits, and in a storm. In a surge of the whole mix most of their mail
 * is refused anyway. It is also larger, so admitting nothing else would lower goodput by a third, and the lower classes
 * then keep nearly their offered share.
 */
final class ClassShares {
    private static final Duration SUSTAINED_TIME_CONSTANT = Duration.ofSeconds(10);
    private static final Duration CURRENT_TIME_CONSTANT = Duration.ofMillis(300);

    /** The mail of preferred senders fits while they offer less than this share of the admitted rate. */
    private static final double MAX_FITTING_SHARE = 0.75;

    /** In a storm it fits while the lower classes get more than their guaranteed share. */
    private static final double MAX_FITTING_SHARE_IN_STORM = 0.9;

    /** The messages that the lower classes are guaranteed per preferred message: always, and at most in a surge. */
    private static final double MIN_CREDIT_PER_MESSAGE = 0.1;

    private static final double MAX_CREDIT_PER_MESSAGE = 0.96;

    /** In a storm, the lower classes open more connections than this per message that preferred senders offer. */
    private static final double STORM_RATIO = 4;

    /** A surge starts with this many connections of preferred senders, at this multiple of their sustained rate. */
    private static final int MIN_SURGE_ATTEMPT_COUNT = 20;

    private static final double MIN_SURGE_RATIO = 2;

    /** The credit of this many preferred messages may be saved or overdrawn. */
    private static final int CREDIT_MESSAGE_COUNT = 40;

    /** Spam sources get only the credit that unknown senders leave unused in a surge. */
    private static final double MIN_SPAM_CREDIT = 24;

    private final boolean hasStrictPriority;
    private final RateEstimate messages;
    private final RateEstimate preferredMessages;
    private final RateEstimate currentPreferredMessages;
    private final RateEstimate connections;
    private final RateEstimate preferredConnections;
    private final RateEstimate preferredAttempts;
    private final RateEstimate currentPreferredAttempts;
    private final RateEstimate lowerAttempts;
    private double credit;
    private double creditPerMessage = MIN_CREDIT_PER_MESSAGE;

    ClassShares(boolean hasStrictPriority, long nowNanos) {
        this.hasStrictPriority = hasStrictPriority;
        messages = new RateEstimate(SUSTAINED_TIME_CONSTANT, nowNanos);
        preferredMessages = new RateEstimate(SUSTAINED_TIME_CONSTANT, nowNanos);
        currentPreferredMessages = new RateEstimate(CURRENT_TIME_CONSTANT, nowNanos);
        connections = new RateEstimate(SUSTAINED_TIME_CONSTANT, nowNanos);
        preferredConnections = new RateEstimate(SUSTAINED_TIME_CONSTANT, nowNanos);
        preferredAttempts = new RateEstimate(SUSTAINED_TIME_CONSTANT, nowNanos);
        currentPreferredAttempts = new RateEstimate(CURRENT_TIME_CONSTANT, nowNanos);
        lowerAttempts = new RateEstimate(SUSTAINED_TIME_CONSTANT, nowNanos);
    }

    void recordConnection(SenderClass senderClass, boolean isAdmitted, long nowNanos) {
        if (senderClass.isPreferred()) {
            preferredAttempts.recordEvent(nowNanos);
            currentPreferredAttempts.recordEvent(nowNanos);
        } else {
            lowerAttempts.recordEvent(nowNanos);
        }
        if (!isAdmitted) {
            return;
        }
        connections.recordEvent(nowNanos);
        if (senderClass.isPreferred()) {
            preferredConnections.recordEvent(nowNanos);
        } else {
            addCredit(-1);
        }
    }

    /** Records a committed message. The connection has paid for its first one. */
    void recordMessage(SenderClass senderClass, boolean isFirst, long nowNanos) {
        messages.recordEvent(nowNanos);
        if (senderClass.isPreferred()) {
            preferredMessages.recordEvent(nowNanos);
            currentPreferredMessages.recordEvent(nowNanos);
            creditPerMessage = computeCreditPerMessage(nowNanos);
            addCredit(creditPerMessage);
        } else if (!isFirst) {
            addCredit(-1);
        }
    }

    /** Whether a connection of {@code senderClass} is within the guaranteed share of the lower classes. */
    boolean isGuaranteed(SenderClass senderClass) {
        return (senderClass == SenderClass.UNKNOWN && credit >= 1)
                || (senderClass == SenderClass.SPAM && credit >= MIN_SPAM_CREDIT);
    }

    /**
     * Whether preferred senders offer less than the node has been admitting, so that refusing the others removes any
     * load.
     */
    boolean hasCapacityForPreferred(long nowNanos) {
        double admittedRate = messages.getEventsPerSecond(nowNanos);
        double offeredRate = estimatePreferredOfferedRate(nowNanos);
        if (lowerAttempts.getEventsPerSecond(nowNanos) > STORM_RATIO * offeredRate && !isSurgeStarting(nowNanos)) {
            return offeredRate < MAX_FITTING_SHARE_IN_STORM * admittedRate;
        }
        return offeredRate < MAX_FITTING_SHARE * admittedRate
                && currentPreferredMessages.getEventsPerSecond(nowNanos) < admittedRate;
    }

    /** Whether preferred senders suddenly open far more connections, which neither a stall nor a storm causes. */
    private boolean isSurgeStarting(long nowNanos) {
        return currentPreferredAttempts.getRecentCount(nowNanos) > MIN_SURGE_ATTEMPT_COUNT
                && currentPreferredAttempts.getEventsPerSecond(nowNanos)
                        > MIN_SURGE_RATIO * preferredAttempts.getEventsPerSecond(nowNanos);
    }

    double getMessagesPerConnection(long nowNanos) {
        return messages.getRecentCount(nowNanos) / (connections.getRecentCount(nowNanos) + 1);
    }

    private double computeCreditPerMessage(long nowNanos) {
        boolean hasPreferredRefusals =
                preferredAttempts.getRecentCount(nowNanos) > preferredConnections.getRecentCount(nowNanos) + 1;
        if (hasStrictPriority || !hasPreferredRefusals || hasCapacityForPreferred(nowNanos)) {
            return MIN_CREDIT_PER_MESSAGE;
        }
        double offeredRatio = lowerAttempts.getEventsPerSecond(nowNanos) / estimatePreferredOfferedRate(nowNanos);
        return offeredRatio > STORM_RATIO
                ? MIN_CREDIT_PER_MESSAGE
                : Math.clamp(MAX_CREDIT_PER_MESSAGE * offeredRatio, MIN_CREDIT_PER_MESSAGE, MAX_CREDIT_PER_MESSAGE);
    }

    /** Assumes that a refused connection had as many messages as an admitted one. */
    private double estimatePreferredOfferedRate(long nowNanos) {
        return preferredMessages.getEventsPerSecond(nowNanos)
                * (preferredAttempts.getRecentCount(nowNanos) + 1)
                / (preferredConnections.getRecentCount(nowNanos) + 1);
    }

    private void addCredit(double amount) {
        double maxCredit = CREDIT_MESSAGE_COUNT * creditPerMessage;
        credit = Math.clamp(credit + amount, -maxCredit, maxCredit);
    }
}

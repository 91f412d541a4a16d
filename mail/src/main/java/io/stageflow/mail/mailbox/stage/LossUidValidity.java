package io.stageflow.mail.mailbox.stage;

import java.time.Instant;

/** Computes UIDVALIDITY after a loss. Restores of one copy have the same state, so only the time can separate them. */
final class LossUidValidity {
    /** Each reuse of a name adds 1 to its value, so lost commands may have run this far ahead of the clock. */
    static final long MAX_LOST_LEAD_SECONDS = 3600;

    /** Precedes the first release that records the time of a loss. */
    private static final long START_EPOCH_SECONDS =
            Instant.parse("2027-01-01T00:00:00Z").getEpochSecond();

    /** Leaves room within 32 bits for the loss number. */
    private static final long MAX_TIMED_UID_VALIDITY = 0xffffffffL - (1 << 26);

    private LossUidValidity() {}

    /** {@code value} was {@code leadSeconds} ahead of the clock when it was stored. */
    static long raiseWithLead(long value, long lossSeconds, long leadSeconds) {
        return Math.max(value, Math.min(lossSeconds + leadSeconds, MAX_TIMED_UID_VALIDITY));
    }

    /**
     * For values from before stage version 3. Returns {@code lossSeconds} if {@code value} is far enough behind it, and
     * otherwise more than both. The result increases with each minute of {@code lossSeconds} before {@code value}, and
     * with every two seconds after it.
     */
    static long raiseWithoutLead(long value, long lossSeconds) {
        long minuteCount = Math.max(0, lossSeconds - START_EPOCH_SECONDS) / 60;
        return Math.max(lossSeconds, value + Math.max(0, lossSeconds - value) / 2 + minuteCount);
    }
}

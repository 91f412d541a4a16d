package io.stageflow.mail.sender;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClassSharesTest {
    /**
     * Good connections have 10 messages each, and one in {@code goodAdmissionInterval} is admitted. Returns the
     * guaranteed connections per good message.
     */
    private static double measureShare(
            boolean hasStrictPriority, int goodAdmissionInterval, SenderClass lowerClass, int lowerCountPerConnection) {
        ClassShares shares = new ClassShares(hasStrictPriority, 0);
        int goodCount = 0;
        int lowerCount = 0;
        for (int index = 0; index < 3000; index++) {
            long nowNanos = index * 10_000_000L;
            boolean isAdmitted = index % goodAdmissionInterval == 0;
            shares.recordConnection(SenderClass.GOOD, isAdmitted, nowNanos);
            for (int count = 0; isAdmitted && count < 10; count++, goodCount++) {
                shares.recordMessage(SenderClass.GOOD, count == 0, nowNanos);
            }
            for (int count = 0; count < lowerCountPerConnection; count++) {
                boolean isGuaranteed = shares.isGuaranteed(lowerClass);
                shares.recordConnection(lowerClass, isGuaranteed, nowNanos);
                if (isGuaranteed) {
                    shares.recordMessage(lowerClass, true, nowNanos);
                    lowerCount++;
                }
            }
        }
        return (double) lowerCount / goodCount;
    }

    @Test
    void keepsNearlyTheOfferedMixInASurge() {
        assertThat(measureShare(false, 10, SenderClass.UNKNOWN, 10)).isBetween(0.88, 1.0);
        assertThat(measureShare(false, 10, SenderClass.UNKNOWN, 5)).isBetween(0.44, 0.5);
        assertThat(measureShare(false, 10, SenderClass.SPAM, 10)).isBetween(0.88, 1.0);
    }

    @Test
    void prefersGoodSendersInAStormAndWithStrictPriority() {
        assertThat(measureShare(false, 2, SenderClass.UNKNOWN, 190)).isBetween(0.09, 0.11);
        assertThat(measureShare(false, 2, SenderClass.SPAM, 190)).isZero();
        assertThat(measureShare(true, 10, SenderClass.UNKNOWN, 10)).isBetween(0.09, 0.11);
    }
}

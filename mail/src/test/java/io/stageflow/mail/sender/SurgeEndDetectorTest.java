package io.stageflow.mail.sender;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SurgeEndDetectorTest {
    private final SurgeEndDetector detector = new SurgeEndDetector(0);
    private long nowNanos;

    @Test
    void marksTheConnectionsOfASurgeUntilTheRecoveryExpires() {
        sendAttempts(2000, 10_000, true);
        assertThat(isFirstConnectionLeftFromSurge()).isFalse();
        sendAttempts(100, 50, true);
        assertThat(isFirstConnectionLeftFromSurge()).isTrue();
        assertThat(detector.isLeftFromSurge(nowNanos - 1, nowNanos)).isFalse();
        sendAttempts(100, 100 * (int) SurgeEndDetector.MAX_RECOVERY_DURATION.toSeconds(), true);
        assertThat(isFirstConnectionLeftFromSurge()).isFalse();
    }

    @Test
    void endsTheRecoveryWhenTheSurgeReturns() {
        sendAttempts(2000, 10_000, true);
        sendAttempts(100, 100, false);
        sendAttempts(2000, 400, false);
        assertThat(isFirstConnectionLeftFromSurge()).isFalse();
    }

    @Test
    void ignoresAStormInWhichNoGoodSenderWasRefused() {
        sendAttempts(2000, 10_000, false);
        sendAttempts(100, 100, false);
        assertThat(isFirstConnectionLeftFromSurge()).isFalse();
    }

    @Test
    void ignoresOneBurstOfConnections() {
        sendAttempts(10_000, 3000, true);
        sendAttempts(10, 10, true);
        assertThat(isFirstConnectionLeftFromSurge()).isFalse();
    }

    @Test
    void ignoresPausesOfTheProcess() {
        sendAttempts(2000, 10_000, true);
        for (int pause = 0; pause < 5; pause++) {
            nowNanos += Duration.ofSeconds(2).toNanos();
            for (int attempt = 0; attempt < 4000; attempt++) {
                sendAttempts(50_000, 1, true);
                assertThat(isFirstConnectionLeftFromSurge()).isFalse();
            }
        }
    }

    private boolean isFirstConnectionLeftFromSurge() {
        return detector.isLeftFromSurge(0, nowNanos);
    }

    private void sendAttempts(int attemptsPerSecond, int attemptCount, boolean isGoodSenderRefused) {
        for (int attempt = 0; attempt < attemptCount; attempt++) {
            nowNanos += 1_000_000_000 / attemptsPerSecond;
            detector.recordAttempt(nowNanos);
            if (isGoodSenderRefused) {
                detector.recordGoodSenderRefusal();
            }
        }
    }
}

package io.stageflow.mail.sender;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConnectionShedderTest {
    private final ConnectionShedder shedder = new ConnectionShedder(0);
    private int connectionCount = 1000;

    @Test
    void halvesTheConnectionsInTheEleventhSecondOfRefusals() {
        refuseMessages(0, 10);
        assertThat(connectionCount).isEqualTo(1000);
        refuseMessages(10, 11);
        assertThat(connectionCount).isBetween(480, 540);
    }

    @Test
    void closesNothingInRepeatedLatencySpikes() {
        for (int startSecond = 0; startSecond < 30; startSecond += 5) {
            refuseMessages(startSecond, startSecond + 3);
        }
        assertThat(connectionCount).isEqualTo(1000);
    }

    @Test
    void toleratesOneRefusalPerFourAdmissions() {
        for (long nowNanos = 0; nowNanos < 30_000_000_000L; nowNanos += 10_000_000) {
            for (int count = 0; count < 4; count++) {
                shedder.recordAdmission(nowNanos);
            }
            assertThat(shedder.recordRefusal(10, nowNanos)).isFalse();
        }
    }

    @Test
    void closesConnectionsWithinASecondOfASurgeButNotInAStall() {
        for (long nowNanos = 0; nowNanos < 30_000_000_000L; nowNanos += 200_000) {
            if (nowNanos / 1_000_000_000 / 5 == 4) {
                assertThat(shedder.recordRefusal(connectionCount, nowNanos)).isFalse();
            } else {
                shedder.recordAdmission(nowNanos);
            }
        }
        refuseMessages(30, 31);
        assertThat(connectionCount).isLessThan(750);
    }

    private void refuseMessages(int startSecond, int endSecond) {
        for (long nowNanos = startSecond * 1_000_000_000L; nowNanos < endSecond * 1_000_000_000L; nowNanos += 10_000) {
            connectionCount -= shedder.recordRefusal(connectionCount, nowNanos) ? 1 : 0;
        }
    }
}

package io.stageflow.mail.smtp;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BusyNodeTest {
    @AutoClose
    private final SmtpFixture fixture = new SmtpFixture(SmtpFixture.SETTINGS, SmtpFixture.DIRECTORY);

    BusyNodeTest() throws IOException {}

    @Test
    void greetsEverySenderAtTheNextPoll() throws IOException {
        fixture.source.setCpuBusy(true);
        long startNanos = System.nanoTime();

        for (int index = 0; index < 20; index++) {
            fixture.connectFrom("127.0.0.2").expectCodes(220).close();
        }

        // One of the two accept threads gets at least ten connections, and rarely two in one poll of 20 ms.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(5 * 20));
    }
}

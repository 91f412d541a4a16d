package io.stageflow.mail.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.net.IpRange;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MailEventLogTest {
    private static final InetAddress CLIENT = InetAddress.ofLiteral("192.0.2.7");

    @TempDir
    Path directory;

    @Test
    void findsEventsAfterARestartAndKeepsClientTextInItsField() {
        MailEventLog log = new MailEventLog(directory);
        log.recordEvent(
                MailEvent.Kind.REFUSED,
                CLIENT,
                "Shop@a.test\n1\tforged",
                List.of("ann@b.test", "bob@b.test"),
                "550 No\r\n");
        log.flushEvents();
        log.recordEvent(MailEvent.Kind.REFUSED, CLIENT, "other@a.test", List.of("bob@b.test"), "451 Busy");
        log.flushEvents();
        MailEventLog reopened = new MailEventLog(directory);
        assertThat(reopened.findEvents(new MailEventQuery(" SHOP@", "bob", "", 0, Long.MAX_VALUE))
                        .events())
                .singleElement()
                .extracting(MailEvent::sender, MailEvent::client, MailEvent::result)
                .containsExactly("Shop@a.test?1?forged", "192.0.2.7", "550 No");
        assertThat(reopened.findEvents(new MailEventQuery("", "bob", "", 0, Long.MAX_VALUE))
                        .events())
                .hasSize(2);
        assertThat(reopened.findEvents(new MailEventQuery("", "bob", "", 0, 1_000))
                        .events())
                .isEmpty();
    }

    @Test
    void countsTheRefusalsOfAStormAndStillRecordsAcceptedMail() {
        MailEventLog log = new MailEventLog(directory);
        IntStream.range(0, 100_000)
                .forEach(index -> log.recordRefusedConnection(0, IpRange.IPV4_MAPPED_PREFIX | index, "421 Busy"));
        log.recordEvent(MailEvent.Kind.ACCEPTED, CLIENT, "a@a.test", List.of("ann@b.test"), "Queued as 1");
        MailEventLog.Result result = log.findEvents(new MailEventQuery("", "ann", "", 0, Long.MAX_VALUE));
        assertThat(result.events()).hasSize(1);
        assertThat(result.omittedCount()).isEqualTo(99_900);
    }

    @Test
    void keepsNoFileBeyondTheErasurePeriod() throws Exception {
        Path oldFile = Files.writeString(directory.resolve("login-v1-1.gz"), "events");
        Path newFile = Files.writeString(directory.resolve("login-v1-2.gz"), "events");
        oldFile.toFile()
                .setLastModified(
                        System.currentTimeMillis() - Duration.ofHours(23).toMillis());
        try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
            new MailEventLog(directory).scheduleRotation(executor, Duration.ofDays(1));
            executor.submit(() -> {}).get();
        }
        assertThat(oldFile).doesNotExist();
        assertThat(newFile).exists();
    }

    @Test
    void reportsADamagedFileAndDeletesItAfterAWeek() throws IOException {
        Path file = Files.writeString(directory.resolve("login-v1-1.gz"), "damaged");
        MailEventLog log = new MailEventLog(directory);
        assertThat(log.findEvents(new MailEventQuery("", "", "", 0, Long.MAX_VALUE))
                        .unreadableFileCount())
                .isOne();
        file.toFile()
                .setLastModified(System.currentTimeMillis() - Duration.ofDays(8).toMillis());
        log.rotateFiles();
        assertThat(file).doesNotExist();
    }
}

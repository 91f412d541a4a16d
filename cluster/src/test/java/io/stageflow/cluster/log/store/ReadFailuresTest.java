package io.stageflow.cluster.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.io.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadFailuresTest {
    private static final int MAX_READ_COUNT = 1000;

    private long nowNanos;

    @Test
    void readsHoursApartMustFailRepeatedly(@TempDir Path directory) throws IOException {
        assertThat(countTransientFailures(directory, Duration.ofHours(3))).isEqualTo(5);
    }

    @Test
    void frequentReadsMustFailForTenSeconds(@TempDir Path directory) throws IOException {
        assertThat(countTransientFailures(directory, Duration.ofMillis(200))).isEqualTo(50);
    }

    private int countTransientFailures(Path directory, Duration readInterval) throws IOException {
        ReadFailures failures = new ReadFailures(() -> nowNanos);
        try (DiskFile file = new FileDisk(directory).openFile("segment")) {
            for (int failureCount = 0; failureCount < MAX_READ_COUNT; failureCount++) {
                try {
                    failures.requirePermanent(file, 0, new IOException("read error"));
                    return failureCount;
                } catch (IOException _) {
                    nowNanos += readInterval.toNanos();
                }
            }
        }
        return MAX_READ_COUNT;
    }
}

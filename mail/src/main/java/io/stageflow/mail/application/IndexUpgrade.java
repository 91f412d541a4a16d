package io.stageflow.mail.application;

import com.google.protobuf.ByteString;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexFileNames;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds this node's search index once if release 09183ccf, which misread some headers, may have contributed to it.
 * Each node reserves a period for that, so that searches can use the second copy.
 */
final class IndexUpgrade {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexUpgrade.class);
    private static final String MARKER_NAME = "index.current";
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);
    private static final long MIN_PERIOD_SECONDS = 20;

    /** A slower rebuild overlaps the next one, which costs only the speed of searches. */
    private static final long REBUILT_BYTES_PER_SECOND = 2 << 20;

    private final Path indexDirectory;
    private final Path markerFile;
    /** Holds the start of the reserved period, in epoch seconds. */
    private final Path scheduleFile;

    private long startEpochSeconds;
    private boolean needsRebuild;

    /** Must precede the opening of the index. */
    IndexUpgrade(Path indexDirectory) {
        this.indexDirectory = indexDirectory;
        markerFile = indexDirectory.resolveSibling(MARKER_NAME);
        scheduleFile = indexDirectory.resolveSibling("index.scheduled");
        needsRebuild = Stream.ofNullable(indexDirectory.toFile().list())
                .flatMap(Stream::of)
                .anyMatch(name -> name.startsWith(IndexFileNames.SEGMENTS));
    }

    void start(AccountRegistry registry, Supplier<CompletableFuture<Void>> discardIndex) {
        Thread.ofPlatform().name("index-upgrade").daemon().start(() -> {
            while (!advanceUpgrade(registry, discardIndex, Instant.now())) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
        });
    }

    /** Returns whether the upgrade is complete. */
    boolean advanceUpgrade(AccountRegistry registry, Supplier<CompletableFuture<Void>> discardIndex, Instant now) {
        try {
            if (!Files.exists(markerFile)) {
                if (needsRebuild && now.getEpochSecond() >= reservePeriod(registry, now)) {
                    discardIndex.get().join();
                    needsRebuild = false;
                }
                if (!needsRebuild) {
                    PrivateFiles.writeString(markerFile, "");
                    Files.deleteIfExists(scheduleFile);
                }
            }
        } catch (IOException | RuntimeException failure) {
            LOGGER.debug("Cannot upgrade the search index yet: {}", failure.toString());
        }
        return isComplete();
    }

    /** Whether this node's index has no results of the earlier release, so that other nodes may copy it. */
    boolean isComplete() {
        return Files.exists(markerFile);
    }

    /** Returns the start of this node's period. The registry holds the end of the last one. */
    private long reservePeriod(AccountRegistry registry, Instant now) throws IOException {
        if (startEpochSeconds == 0 && scheduleFile.toFile().length() == Long.BYTES) {
            startEpochSeconds =
                    ByteBuffer.wrap(Files.readAllBytes(scheduleFile)).getLong();
        }
        if (startEpochSeconds == 0) {
            long periodSeconds = MIN_PERIOD_SECONDS + measureIndexBytes() / REBUILT_BYTES_PER_SECOND;
            // Concurrent updates to one value would all succeed, so each has a random suffix.
            ByteString end = registry.updateNote(
                    "index-upgrade",
                    value -> ByteString.copyFromUtf8(
                            (Math.max(parseSeconds(value), now.getEpochSecond()) + periodSeconds) + " "
                                    + UUID.randomUUID()));
            startEpochSeconds = parseSeconds(end) - periodSeconds;
            LOGGER.info(
                    "The search index of the previous release is rebuilt at {}",
                    Instant.ofEpochSecond(startEpochSeconds));
            PrivateFiles.writeBytes(
                    scheduleFile,
                    ByteBuffer.allocate(Long.BYTES).putLong(startEpochSeconds).array());
        }
        return startEpochSeconds;
    }

    private static long parseSeconds(ByteString value) {
        return value.isEmpty() ? 0 : Long.parseLong(value.toStringUtf8().split(" ", 2)[0]);
    }

    private long measureIndexBytes() throws IOException {
        try (Stream<Path> files = Files.walk(indexDirectory)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}

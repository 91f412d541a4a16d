package io.stageflow.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.partition.PartitionClient;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the partitions when this node runs on a copy of its data directory, which may be out of date (I15).
 *
 * <p>The file {@code origin} holds its own inode number and creation time, which no copy has. It is replaced regularly,
 * so that a restore over the existing files changes it too.
 */
final class RestoreDetector {
    static final String FILE_NAME = "origin";

    private static final Logger LOGGER = LoggerFactory.getLogger(RestoreDetector.class);
    private static final Duration REPLACEMENT_INTERVAL = Duration.ofSeconds(5);

    private final NodeEnvironment environment;
    private final ClusterNode<?> node;
    private final PartitionClient partitions;
    private final Path file;
    private final TaskExecutor executor;
    private boolean isCopy;
    private boolean wasComplete;

    RestoreDetector(NodeEnvironment environment, ClusterNode<?> node, Path dataDirectory) {
        this.environment = environment;
        this.node = node;
        this.partitions = node.getKeyedClient();
        this.file = dataDirectory.resolve(FILE_NAME);
        this.executor = environment.createBlockingExecutor("restore-detector", 1);
    }

    /** Runs on the event loop, before the node starts. Blocks. */
    void start() {
        try {
            isCopy = file.toFile().length() > 0 && !Arrays.equals(Files.readAllBytes(file), describeFile(file));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        if (isCopy) {
            LOGGER.warn("The data directory is a copy. Partitions with two such members replay the message log");
            partitions.setCopyEpochMicros(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        }
        updateFile();
        environment.getEventLoop().scheduleRepeatedly(REPLACEMENT_INTERVAL, this::updateFile);
    }

    private void updateFile() {
        if (isCopy) {
            // One interval after the elections, the first operations of the leaders are committed.
            boolean isComplete = node.getMembership().getMap().listCopysets(environment.getNodeId()).stream()
                    .map(Copyset::copysetId)
                    .allMatch(node::isCopysetComplete);
            isCopy = !(isComplete && wasComplete);
            wasComplete = isComplete;
        }
        if (!isCopy) {
            partitions.setCopyEpochMicros(0);
            Futures.handleResult(
                    environment,
                    executor.submit(Priority.REPAIR, this::replaceFile),
                    _ -> {},
                    failure -> LOGGER.debug("Cannot replace file={}: {}", file, failure.toString()));
        }
    }

    private Path replaceFile() throws IOException {
        Path newFile = Files.write(file.resolveSibling("origin.new"), new byte[0]);
        FileTime modificationTime = Files.getLastModifiedTime(newFile);
        Files.write(newFile, describeFile(newFile), StandardOpenOption.SYNC);
        // A file system without creation times reports the modification time instead.
        Files.setLastModifiedTime(newFile, modificationTime);
        return Files.move(newFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private static byte[] describeFile(Path path) throws IOException {
        return "%s %s"
                .formatted(Files.getAttribute(path, "unix:ino"), Files.getAttribute(path, "creationTime"))
                .getBytes(UTF_8);
    }
}

package io.stageflow.server.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.log.store.LogIndex;
import io.stageflow.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * Recognizes a copy of a data directory of release 0.1.0, which lacks the file of {@link RestoreDetector}. The files of
 * a copy were created after their content was written.
 */
final class LegacyCopyDetector {
    /** Release 0.1.0 stored the time in seconds above this many bits of a stream's epoch. */
    private static final int EPOCH_TIME_SHIFT = 16;

    private LegacyCopyDetector() {}

    /** Gives such a copy a file that {@link RestoreDetector} rejects. Must precede the conversion of its identity. */
    static void markCopy(Path dataDirectory, KeyValueStore store) throws IOException {
        Path identityFile = dataDirectory.resolve("identity");
        if (hasTextIdentity(identityFile)
                && (hasPreservedTime(identityFile) || isStoreNewerThanStreams(dataDirectory, store))) {
            PrivateFiles.writeString(dataDirectory.resolve(RestoreDetector.FILE_NAME), "copy");
        }
    }

    private static boolean hasTextIdentity(Path identityFile) {
        try {
            return Files.readString(identityFile, ISO_8859_1).startsWith("node_id=");
        } catch (IOException _) {
            // The bootstrap replaces a missing or unreadable identity.
            return false;
        }
    }

    private static boolean hasPreservedTime(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        return attributes.creationTime().compareTo(attributes.lastModifiedTime()) > 0;
    }

    /** RocksDB writes its file {@code IDENTITY} once, before the node opens a stream. */
    private static boolean isStoreNewerThanStreams(Path dataDirectory, KeyValueStore store) throws IOException {
        long creationEpochSeconds = Files.readAttributes(
                        dataDirectory.resolve(ProductionEnvironment.STORE_DIRECTORY_NAME, "IDENTITY"),
                        BasicFileAttributes.class)
                .creationTime()
                .toInstant()
                .getEpochSecond();
        return creationEpochSeconds
                > LogIndex.readStreams(store).stream()
                        .mapToLong(stream -> stream.getEpoch() >> EPOCH_TIME_SHIFT)
                        .max()
                        .orElse(Long.MAX_VALUE);
    }
}

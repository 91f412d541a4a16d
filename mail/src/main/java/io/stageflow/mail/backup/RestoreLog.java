package io.stageflow.mail.backup;

import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.maildir.FileSystemSync;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import tools.jackson.core.JacksonException;

/**
 * The restores from one backup directory. Each skips the UIDs that the original cluster and the earlier restored ones
 * may have assigned, so folders can keep their UIDVALIDITY (I15).
 */
record RestoreLog(Snapshot snapshot, String restoreId) {
    /** The content of one file. */
    record Entry(long epochSeconds, long uidGap) {}

    /** Covers the gaps of seven replays after the snapshot. */
    private static final long MIN_UID_GAP = 8 * FolderUids.REPLAY_UID_GAP;

    private static final long SKIPPED_UIDS_PER_SECOND = 16;
    private static final String SUFFIX = ".json";

    /** Returns the number of UIDs that each folder skips, once it is recorded durably. */
    long reserveUidGap() throws IOException {
        Path file = getDirectory().resolve(restoreId + SUFFIX);
        if (Files.exists(file)) {
            return readEntry(file).uidGap();
        }
        Entry entry = new Entry(
                Math.max(Instant.now().getEpochSecond(), snapshot.header().epochSeconds()), computeUidGap());
        try {
            Path temporaryFile = Files.createDirectories(getDirectory()).resolve(restoreId);
            Files.write(temporaryFile, Snapshot.HEADER_MAPPER.writeValueAsBytes(entry));
            FileSystemSync.syncFileSystem(temporaryFile);
            FileSystemSync.syncFileSystem(Files.move(temporaryFile, file));
        } catch (IOException failure) {
            throw new IOException(
                    "cannot record the restore in directory=%s: %s. Make it writable, or pass --new-uid-validity."
                            .formatted(getDirectory(), failure),
                    failure);
        }
        return entry.uidGap();
    }

    long computeUidGap() throws IOException {
        long snapshotSeconds = snapshot.header().epochSeconds();
        long uidGap = MIN_UID_GAP
                + SKIPPED_UIDS_PER_SECOND * Math.max(0, Instant.now().getEpochSecond() - snapshotSeconds);
        if (Files.isDirectory(getDirectory())) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(getDirectory(), "*" + SUFFIX)) {
                for (Path file : files) {
                    Entry entry = readEntry(file);
                    // The snapshot's UIDs include the gaps of the restores before it.
                    uidGap += entry.epochSeconds() >= snapshotSeconds ? entry.uidGap() : 0;
                }
            }
        }
        return Math.min(uidGap, FolderUids.MAX_SKIPPED_UID + 1);
    }

    private Path getDirectory() throws IOException {
        return snapshot.directory().toRealPath().resolveSibling("restores");
    }

    private static Entry readEntry(Path file) throws IOException {
        try {
            return Snapshot.HEADER_MAPPER.readValue(Files.readAllBytes(file), Entry.class);
        } catch (JacksonException failure) {
            throw new IOException("file=" + file + " is damaged", failure);
        }
    }
}

package io.stageflow.mail.directory;

import io.stageflow.mail.registry.FileVersions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the user file, and accepts or holds each new version. An invalid or held file leaves the previous version in
 * use. Thread-safe.
 */
final class UserFileLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(UserFileLoader.class);
    private static final int CHECKS_PER_RETRY = 300;

    private final Path userFile;
    private final LocalDomains domains;
    private final UserFileVersions versions;
    /** The newest valid file, until it is accepted. */
    private volatile @Nullable UserIndex candidate;

    private volatile UserFileStatus.@Nullable Hold hold;
    private volatile @Nullable String error;
    /** The file of the last check. It is open until it has been loaded. */
    private volatile OpenUserFile observedFile;

    private long unchangedCheckCount;

    /** Throws {@link IllegalArgumentException}, naming the line, if {@code userFile} is invalid. */
    UserFileLoader(Path userFile, LocalDomains domains, UserFileVersions versions) throws IOException {
        this.userFile = userFile;
        this.domains = domains;
        this.versions = versions;
        UserIndex stored = versions.getCurrent();
        try (OpenUserFile file = OpenUserFile.openFile(userFile)) {
            observedFile = file;
            if (stored == null
                    || !stored.hasCurrentFormat()
                    || stored.getFingerprint() != file.computeFingerprint(domains)) {
                offerIndex(buildIndex(file), /* isReload= */ false);
            }
        }
    }

    static String formatVersion(UserIndex index) {
        return HexFormat.of().toHexDigits(index.getSummary().getDigest());
    }

    UserFileStatus.@Nullable Hold getHold() {
        return hold;
    }

    @Nullable
    String getError() {
        return error;
    }

    /**
     * Loads a new file at the next check, if it is unchanged or has been replaced by then, so that a file being written
     * is not loaded.
     */
    synchronized void checkForChange() {
        try {
            if (!observedFile.isCurrent()) {
                try (OpenUserFile previousFile = observedFile) {
                    boolean isPending = previousFile.channel().isOpen();
                    observedFile = OpenUserFile.openFile(userFile);
                    unchangedCheckCount = 0;
                    if (isPending && previousFile.isReplaced()) {
                        reloadIndex(previousFile);
                    }
                }
            } else if (observedFile.channel().isOpen()) {
                try (OpenUserFile file = observedFile) {
                    reloadIndex(file);
                }
            } else if (error != null && ++unchangedCheckCount % CHECKS_PER_RETRY == 0) {
                observedFile = OpenUserFile.openFile(userFile);
            }
        } catch (IOException | RuntimeException failure) {
            if (error == null || failure instanceof IllegalArgumentException) {
                LOGGER.warn("Keeping the previous user directory: {}", failure.toString());
            }
            error = failure.toString();
        }
    }

    boolean hasCandidate() {
        return candidate != null;
    }

    /**
     * Accepts the held file if its version is {@code version}, and returns whether that is now the newest file in use.
     */
    synchronized boolean confirmVersion(String version) throws IOException {
        UserIndex held = candidate;
        if (held != null && formatVersion(held).equalsIgnoreCase(version)) {
            acceptCandidate(held, /* isReload= */ true);
        }
        UserIndex current = versions.getCurrent();
        return candidate == null && current != null && formatVersion(current).equalsIgnoreCase(version);
    }

    /** Decides on the node's first file, and accepts a held file that another node has accepted after this version. */
    synchronized void reviewCandidate(FileVersions clusterVersions) throws IOException {
        UserIndex index = candidate;
        UserIndex current = versions.getCurrent();
        UserFileVersions.Recorded recorded = versions.getRecorded();
        if (index == null) {
            return;
        }
        if (current == null) {
            decideOnCandidate(
                    index, HoldReasons.findFirstVersionReason(index.getSummary(), clusterVersions), hold != null);
        } else if (recorded != null
                && recorded.index() == current
                && clusterVersions.isAcceptedAfter(index.getSummary().getDigest(), recorded.epoch())) {
            acceptCandidate(index, /* isReload= */ true);
        }
    }

    void close() throws IOException {
        observedFile.close();
    }

    private void reloadIndex(OpenUserFile file) throws IOException {
        UserIndex index = buildIndex(file);
        if (file.isCurrent() || file.isReplaced()) {
            offerIndex(index, /* isReload= */ true);
        } else {
            index.close();
        }
    }

    /** A held file has been replaced, so it can no longer be confirmed. */
    private UserIndex buildIndex(OpenUserFile file) throws IOException {
        UserIndex replaced = candidate;
        candidate = null;
        hold = null;
        if (replaced != null) {
            replaced.close();
        }
        return UserIndex.buildIndex(
                file,
                versions.getCandidateFile(),
                domains,
                new IndexSummarizer(versions.listPredecessors(), versions.readEarlierDigests()));
    }

    private void offerIndex(UserIndex index, boolean isReload) throws IOException {
        UserIndex current = versions.getCurrent();
        error = null;
        Optional<String> reason = current == null ? Optional.empty() : HoldReasons.findReason(index, current);
        candidate = index;
        if (current != null) {
            decideOnCandidate(index, reason, isReload);
        }
    }

    private void decideOnCandidate(UserIndex index, Optional<String> holdReason, boolean isReload) throws IOException {
        if (holdReason.isEmpty()) {
            acceptCandidate(index, isReload);
            return;
        }
        UserFileStatus.Hold newHold = new UserFileStatus.Hold(formatVersion(index), holdReason.get());
        if (!newHold.equals(hold)) {
            LOGGER.warn("Holding userFile={}: {}", userFile, newHold.describeDecision());
        }
        hold = newHold;
    }

    private void acceptCandidate(UserIndex index, boolean isReload) throws IOException {
        versions.acceptIndex(index);
        candidate = null;
        hold = null;
        if (isReload) {
            LOGGER.info("Loaded userFile={} with entryCount={}", userFile, index.getEntryCount());
        }
    }
}

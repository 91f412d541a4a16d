package io.stageflow.mail.directory;

import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.proto.DirectoryEntry;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.FileAccounts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.commons.codec.digest.MurmurHash2;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a user file through its {@link UserIndex}, and reloads it when it has changed. An invalid file leaves the
 * previous version in use. The registry has each version before the next one is loaded.
 */
public final class FileUserStore implements UserStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileUserStore.class);
    /** The pages of a larger index may not be cached, and a page fault must not stall an event loop. */
    private static final long MAX_IN_MEMORY_SIZE_BYTES = 32 << 20;

    private static final int CHECKS_PER_RETRY = 300;
    /** A lookup that still uses the previous index after this delay fails temporarily. */
    private static final int UNMAP_DELAY_SECONDS = 10;

    private final Path userFile;
    private final Path indexFile;
    private final LocalDomains domains;
    private final ScheduledExecutorService reloader = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("directory-reload").daemon().factory());
    private volatile UserFileVersion version;
    private volatile @Nullable FileAccounts accounts;
    private volatile boolean isStale;
    private volatile boolean isRecordingFailing;

    private long observedFingerprint;
    private long unchangedCheckCount = 1;

    /** Throws {@link IllegalArgumentException}, naming the line, if {@code userFile} is invalid. */
    public FileUserStore(Path userFile, Path indexFile, LocalDomains domains) throws IOException {
        this.userFile = userFile;
        this.indexFile = indexFile;
        this.domains = domains;
        this.observedFingerprint = computeFingerprint(userFile, domains);
        UserIndex stored = UserIndex.openIndex(indexFile);
        this.version = stored != null && stored.hasEpoch() && stored.getFingerprint() == observedFingerprint
                ? new UserFileVersion(stored, null, CompletableFuture.completedFuture(stored.getEpoch()))
                : new UserFileVersion(
                        UserIndex.buildIndex(userFile, indexFile, domains, observedFingerprint),
                        stored,
                        new CompletableFuture<>());
    }

    @Override
    public void startStore(AccountRegistry registry, Metrics metrics) {
        accounts = new FileAccounts(registry);
        metrics.registerGauge(
                "directory_entries", "Users and aliases in the user file", () -> (double) getEntryCount());
        metrics.registerGauge(
                "directory_stale",
                "1 while the user file cannot be loaded and its previous version is in use, or its changes cannot be recorded",
                () -> isStale || isRecordingFailing ? 1 : 0);
        reloader.scheduleWithFixedDelay(this::checkForChange, 0, 1, TimeUnit.SECONDS);
    }

    public long getEntryCount() {
        return version.index().getEntryCount();
    }

    @Override
    public List<User> findUsers(List<String> addresses) {
        UserFileVersion current = version;
        for (String address : addresses) {
            List<DirectoryEntry> entries = current.index().expandAddress(address);
            if (!entries.isEmpty()) {
                return entries.stream()
                        .<User>map(entry -> new FileUser(current, entry))
                        .toList();
            }
        }
        return List.of();
    }

    @Override
    public boolean isInMemory() {
        return version.index().getSizeBytes() <= MAX_IN_MEMORY_SIZE_BYTES;
    }

    @Override
    public void close() {
        reloader.shutdownNow();
    }

    /** Reloads at the second check that sees the same new version, so that a file being written is not loaded. */
    synchronized void checkForChange() {
        if (reloader.isShutdown() || !synchronizeRegistry()) {
            return;
        }
        try {
            long fingerprint = computeFingerprint(userFile, domains);
            unchangedCheckCount = fingerprint == observedFingerprint ? unchangedCheckCount + 1 : 0;
            observedFingerprint = fingerprint;
            if (unchangedCheckCount == 1 || (isStale && unchangedCheckCount % CHECKS_PER_RETRY == 1)) {
                reloadIndex(fingerprint);
            }
        } catch (IOException | RuntimeException failure) {
            if (!isStale || failure instanceof IllegalArgumentException) {
                LOGGER.warn("Keeping the previous user directory: {}", failure.toString());
            }
            isStale = true;
        }
    }

    private void reloadIndex(long fingerprint) throws IOException {
        UserIndex newIndex = UserIndex.buildIndex(userFile, indexFile, domains, fingerprint);
        if (computeFingerprint(userFile, domains) != fingerprint) {
            newIndex.close();
            return;
        }
        version = new UserFileVersion(newIndex, version.index(), new CompletableFuture<>());
        isStale = false;
        LOGGER.info("Loaded userFile={} with entryCount={}", userFile, getEntryCount());
        synchronizeRegistry();
    }

    /** Returns whether the registry has the current version. */
    private boolean synchronizeRegistry() {
        UserFileVersion current = version;
        try {
            getAccounts().registry().readChanges();
            if (!current.epoch().isDone()) {
                current.recordDifferences(getAccounts());
                long epoch = getAccounts().readEpoch();
                // Another node may have recorded a removal from a version that this node never had.
                getAccounts().registry().readChanges();
                current.index().commitIndex(indexFile, epoch, current.predatesRegistry());
                current.epoch().complete(epoch);
                UserIndex previousIndex = current.previousIndex();
                if (previousIndex != null) {
                    reloader.schedule(previousIndex::close, UNMAP_DELAY_SECONDS, TimeUnit.SECONDS);
                }
            }
            isRecordingFailing = false;
        } catch (IOException | RuntimeException failure) {
            if (!isRecordingFailing && !current.epoch().isDone()) {
                LOGGER.warn("Cannot record the changes of userFile={} yet: {}", userFile, failure.toString());
                isRecordingFailing = true;
            }
        }
        return current.epoch().isDone();
    }

    private FileAccounts getAccounts() {
        return Objects.requireNonNull(accounts, "the store is not started");
    }

    private static long computeFingerprint(Path userFile, LocalDomains domains) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(userFile, BasicFileAttributes.class);
        return MurmurHash2.hash64("%s %s %d %s %s"
                .formatted(
                        attributes.fileKey(),
                        attributes.lastModifiedTime(),
                        attributes.size(),
                        domains.getSortedNames(),
                        domains.getPostmasterAddress()));
    }

    private final class FileUser implements User {
        private final UserFileVersion source;
        private final DirectoryEntry entry;

        FileUser(UserFileVersion source, DirectoryEntry entry) {
            this.source = source;
            this.entry = entry;
        }

        @Override
        public List<String> getAddresses() {
            return List.of(entry.getAddress());
        }

        @Override
        public long getQuotaBytes() {
            return entry.getQuotaBytes();
        }

        @Override
        public long getCredentialVersion() {
            return MurmurHash2.hash64(entry.getPasswordHash());
        }

        @Override
        public boolean checkPassword(String password) {
            return PasswordHashes.verifyPassword(password, entry.getPasswordHash());
        }

        @Override
        public @Nullable String findCachedMailbox() {
            return source.isRecorded(entry) && getAccounts().hasDefaultMailbox(entry.getAddress())
                    ? entry.getAddress()
                    : null;
        }

        @Override
        public String resolveMailbox() {
            return getAccounts().resolveMailbox(source.awaitRecording(entry));
        }

        @Override
        public void attachMailbox(String mailbox) {
            getAccounts().attachMailbox(source.awaitRecording(entry), mailbox);
        }
    }
}

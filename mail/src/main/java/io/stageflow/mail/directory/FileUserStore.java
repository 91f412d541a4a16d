package io.stageflow.mail.directory;

import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.proto.DirectoryEntry;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.FileAccounts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a user file through its {@link UserIndex}, and reloads it when it has changed. An invalid file leaves the
 * previous version in use. A second thread records each version in the registry, so that a revoked password does not
 * wait for it.
 */
public final class FileUserStore implements UserStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileUserStore.class);
    /** The pages of a larger index may not be cached, and a page fault must not stall an event loop. */
    private static final long MAX_IN_MEMORY_SIZE_BYTES = 32 << 20;

    private static final int MAX_UNRECORDED_VERSION_COUNT = 8;
    private static final int CLOSE_TIMEOUT_SECONDS = 10;
    private static final int CHECKS_PER_RETRY = 300;
    /** A lookup that still uses the previous index after this delay fails temporarily. */
    private static final int UNMAP_DELAY_SECONDS = 10;

    private final Path userFile;
    private final Path indexFile;
    private final LocalDomains domains;
    private final LongSupplier nanoClock;
    private final ScheduledExecutorService reloader = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("directory-reload").daemon().factory());
    private final ScheduledExecutorService recorder = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("directory-registry").daemon().factory());
    private final ScheduledExecutorService changeReader = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("directory-registry").daemon().factory());
    private final Object recordingLock = new Object();
    private final Object versionLock = new Object();
    private volatile UserFileVersion version;
    /** The newest version that the recorder may get: {@link #version}, or its predecessor while the queue is full. */
    private volatile UserFileVersion queuedVersion;

    private volatile @Nullable FileAccounts accounts;
    private volatile boolean isStale;
    private volatile boolean isRecordingFailing;

    /** Guarded by {@link #versionLock}. */
    private boolean isRecordingLogged;

    private long nextVersionNumber;
    /** The file of the last check. It is open until it has been loaded. */
    private volatile OpenUserFile observedFile;

    private long unchangedCheckCount;

    /** Throws {@link IllegalArgumentException}, naming the line, if {@code userFile} is invalid. */
    public FileUserStore(Path userFile, Path indexFile, LocalDomains domains) throws IOException {
        this(userFile, indexFile, domains, System::nanoTime);
    }

    FileUserStore(Path userFile, Path indexFile, LocalDomains domains, LongSupplier nanoClock) throws IOException {
        this.nanoClock = nanoClock;
        this.userFile = userFile;
        this.indexFile = indexFile;
        this.domains = domains;
        UserFileVersion stored = openStoredVersions();
        try (OpenUserFile file = OpenUserFile.openFile(userFile)) {
            this.observedFile = file;
            this.version = stored != null
                            && stored.index.hasEpoch()
                            && stored.index.getFingerprint() == file.computeFingerprint(domains)
                    ? stored
                    : addVersion(UserIndex.buildIndex(file, getTemporaryFile(), domains), stored);
        }
        this.queuedVersion = version;
    }

    @Override
    public void startStore(AccountRegistry registry, Metrics metrics) {
        registry.openLocalNames(indexFile.resolveSibling(indexFile.getFileName() + ".names"));
        accounts = new FileAccounts(registry);
        metrics.registerGauge(
                "directory_entries", "Users and aliases in the user file", () -> (double) getEntryCount());
        metrics.registerGauge(
                "directory_stale",
                "1 while the user file cannot be loaded and its previous version is in use, or its changes cannot be recorded",
                () -> isStale || isRecordingFailing ? 1 : 0);
        reloader.scheduleWithFixedDelay(this::checkForChange, 1, 1, TimeUnit.SECONDS);
        recorder.scheduleWithFixedDelay(this::recordVersions, 0, 1, TimeUnit.SECONDS);
        // Recording a large change can take minutes.
        changeReader.scheduleWithFixedDelay(registry::tryReadChanges, 0, 1, TimeUnit.SECONDS);
    }

    public long getEntryCount() {
        return version.index.getEntryCount();
    }

    @Override
    public List<User> findUsers(List<String> addresses) {
        UserFileVersion current = version;
        for (String address : addresses) {
            List<DirectoryEntry> entries = current.index.expandAddress(address);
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
        return version.index.getSizeBytes() <= MAX_IN_MEMORY_SIZE_BYTES;
    }

    @Override
    public boolean hasAccountIds() {
        return false;
    }

    /** Waits until the background threads have stopped writing files, unless the registry blocks one of them. */
    @Override
    public void close() {
        reloader.shutdownNow();
        recorder.shutdownNow();
        changeReader.shutdownNow();
        try {
            reloader.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            recorder.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            observedFile.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    boolean hasUnrecordedVersion() {
        return !version.hasPosition();
    }

    /** Whether the next version will be recorded. Otherwise the one after it may replace it. */
    boolean canLoadVersion() {
        return queuedVersion.countUnrecordedVersions() < MAX_UNRECORDED_VERSION_COUNT;
    }

    /**
     * Loads a new file at the next check, if it is unchanged or has been replaced by then, so that a file being written
     * is not loaded.
     */
    synchronized void checkForChange() {
        if (reloader.isShutdown()) {
            return;
        }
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
            } else if (isStale && ++unchangedCheckCount % CHECKS_PER_RETRY == 0) {
                observedFile = OpenUserFile.openFile(userFile);
            }
        } catch (IOException | RuntimeException failure) {
            if (!isStale || failure instanceof IllegalArgumentException) {
                LOGGER.warn("Keeping the previous user directory: {}", failure.toString());
            }
            isStale = true;
        }
    }

    private void reloadIndex(OpenUserFile file) throws IOException {
        UserIndex newIndex = UserIndex.buildIndex(file, getTemporaryFile(), domains);
        if (!file.isCurrent() && !file.isReplaced()) {
            newIndex.close();
            return;
        }
        synchronized (versionLock) {
            UserFileVersion previous = version;
            if (previous != enqueueVersion() && !previous.isReplaceableBy(newIndex)) {
                queuedVersion = previous;
            }
            version = addVersion(newIndex, queuedVersion);
            if (previous != queuedVersion) {
                unmapLater(previous.index);
                previous.deleteTemporaryFile();
            }
            enqueueVersion();
            isStale = false;
            LOGGER.info("Loaded userFile={} with entryCount={}", userFile, getEntryCount());
            isRecordingLogged = false;
        }
        recorder.execute(this::recordVersions);
    }

    /** Queues the current version for recording unless the queue is full, and returns the newest queued version. */
    private UserFileVersion enqueueVersion() {
        synchronized (versionLock) {
            if (canLoadVersion()) {
                queuedVersion = version;
            }
            return queuedVersion;
        }
    }

    private void unmapLater(UserIndex index) {
        reloader.schedule(index::close, UNMAP_DELAY_SECONDS, TimeUnit.SECONDS);
    }

    /**
     * Reads the changes of other nodes, and records the versions that this node has loaded, without waiting for the
     * periodic tasks.
     */
    void synchronizeRegistry() {
        getAccounts().registry().tryReadChanges();
        recordVersions();
    }

    private void recordVersions() {
        synchronized (recordingLock) {
            try {
                do {
                    enqueueVersion()
                            .recordVersions(
                                    getAccounts().registry(), indexFile, nanoClock.getAsLong(), this::unmapLater);
                } while (queuedVersion != version);
                isRecordingFailing = false;
                logRecording();
            } catch (IOException | RuntimeException failure) {
                if (!isRecordingFailing && hasUnrecordedVersion()) {
                    LOGGER.info("Cannot record the changes of userFile={} yet: {}", userFile, failure.toString());
                    isRecordingFailing = true;
                }
            }
        }
    }

    /** Operators wait for this line before they reuse an address, so it covers every version loaded before it. */
    private void logRecording() {
        synchronized (versionLock) {
            if (!isRecordingLogged && !hasUnrecordedVersion()) {
                isRecordingLogged = true;
                LOGGER.info("Recorded userFile={} with entryCount={}", userFile, getEntryCount());
            }
        }
    }

    /**
     * Returns the version that this node loaded last. The unrecorded ones outlast a restart, because no other node may
     * have seen their removals.
     */
    private @Nullable UserFileVersion openStoredVersions() throws IOException {
        UserIndex recorded = UserIndex.openIndex(indexFile);
        UserFileVersion stored = recorded == null ? null : new UserFileVersion(recorded, null, null);
        Pattern namePattern = Pattern.compile(Pattern.quote(indexFile.getFileName() + ".") + "([0-9]{1,18})\\.tmp");
        SortedMap<Long, Path> filesByNumber = new TreeMap<>();
        try (Stream<Path> files = Files.list(indexFile.toAbsolutePath().getParent())) {
            files.forEach(file -> {
                Matcher name = namePattern.matcher(file.getFileName().toString());
                if (name.matches()) {
                    filesByNumber.put(Long.parseLong(name.group(1)), file);
                }
            });
        }
        for (Path file : filesByNumber.values()) {
            UserIndex index = UserIndex.openIndex(file);
            if (index == null) {
                Files.delete(file);
            } else {
                stored = new UserFileVersion(index, file, stored);
            }
        }
        nextVersionNumber = filesByNumber.isEmpty() ? 0 : filesByNumber.lastKey() + 1;
        return stored;
    }

    /** {@link #getTemporaryFile} holds {@code index}. */
    private UserFileVersion addVersion(UserIndex index, @Nullable UserFileVersion predecessor) {
        index.persistIndex();
        UserFileVersion added = new UserFileVersion(index, getTemporaryFile(), predecessor);
        nextVersionNumber++;
        return added;
    }

    private Path getTemporaryFile() {
        return indexFile.resolveSibling("%s.%d.tmp".formatted(indexFile.getFileName(), nextVersionNumber));
    }

    private FileAccounts getAccounts() {
        return Objects.requireNonNull(accounts, "the store is not started");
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
            return FileAccounts.computeFingerprint(entry.getPasswordHash());
        }

        @Override
        public boolean checkPassword(String password) {
            return PasswordHashes.verifyPassword(password, entry.getPasswordHash());
        }

        @Override
        public @Nullable String findCachedMailbox() {
            return !source.hasUnrecordedChange(entry)
                            && !source.mayBeRenamed(entry)
                            && getAccounts().hasDefaultMailbox(entry.getAddress())
                    ? entry.getAddress()
                    : null;
        }

        @Override
        public String resolveMailbox() {
            FileAccounts.User user = source.awaitRecording(entry);
            if (source.mayBeRenamed(entry)) {
                getAccounts().requireKnownAccount(user);
            }
            return getAccounts().resolveMailbox(user);
        }

        @Override
        public void attachMailbox(String mailbox) {
            getAccounts().attachMailbox(source.awaitRecording(entry), mailbox);
        }
    }
}

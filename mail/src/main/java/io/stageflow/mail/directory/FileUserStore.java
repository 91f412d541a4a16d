package io.stageflow.mail.directory;

import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.directory.UserFileVersions.Recorded;
import io.stageflow.mail.proto.DirectoryEntry;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.FileAccounts;
import io.stageflow.mail.registry.FileVersions;
import io.stageflow.mail.registry.UnknownAccountException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a user file through its {@link UserIndex}. One thread reloads the file, and another records its changes in the
 * registry, so that a revoked password does not wait for that. Only new lines without an id do.
 */
public final class FileUserStore implements UserStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(FileUserStore.class);
    /** The pages of a larger index may not be cached, and a page fault must not stall an event loop. */
    private static final long MAX_IN_MEMORY_SIZE_BYTES = 32 << 20;

    private static final int CLOSE_TIMEOUT_SECONDS = 10;
    private static final int RECORDING_TIMEOUT_SECONDS = 10;
    /** A lookup that still uses the previous index after this delay fails temporarily. */
    private static final int UNMAP_DELAY_SECONDS = 20;

    private final Path userFile;
    private final Path indexFile;
    private final ScheduledExecutorService reloader = createThread("directory-reload");
    private final ScheduledExecutorService recorder = createThread("directory-registry");
    private final ScheduledExecutorService changeReader = createThread("directory-registry");
    private final Object recordingLock = new Object();
    private final UserFileVersions versions;
    private final UserFileLoader loader;
    private final WaitingUsers waitingUsers = new WaitingUsers();
    /** Completes, and is replaced, after each round of recording. */
    private volatile CompletableFuture<Boolean> nextRecording = new CompletableFuture<>();

    private volatile BooleanSupplier formatCondition = () -> true;
    private volatile @Nullable FileAccounts accounts;
    private volatile @Nullable String recordingError;
    /** The index whose waiting users have been searched. Guarded by {@link #recordingLock}. */
    private @Nullable Recorded checkedVersion;

    /** Throws {@link IllegalArgumentException}, naming the line, if {@code userFile} is invalid. */
    public FileUserStore(Path userFile, Path indexFile, LocalDomains domains) throws IOException {
        this.userFile = userFile;
        this.indexFile = indexFile;
        versions = new UserFileVersions(
                indexFile, index -> reloader.schedule(index::close, UNMAP_DELAY_SECONDS, TimeUnit.SECONDS));
        loader = new UserFileLoader(userFile, domains, versions);
    }

    /** Nothing is recorded until {@code condition} says that all nodes read {@code FormatVersions.ACCOUNT_IDS}. */
    public void setFormatCondition(BooleanSupplier condition) {
        formatCondition = condition;
    }

    @Override
    public void startStore(AccountRegistry registry, Metrics metrics) {
        registry.openLocalNames(indexFile.resolveSibling(indexFile.getFileName() + ".names"));
        accounts = new FileAccounts(registry, this::isUpgradeComplete);
        metrics.registerGauge(
                "directory_entries", "Users and aliases in the user file", () -> (double) getEntryCount());
        metrics.registerGauge(
                "directory_stale",
                "1 while the user file is invalid or held, or its changes cannot be recorded",
                () -> loader.getError() != null || loader.getHold() != null || recordingError != null ? 1 : 0);
        metrics.registerGauge(
                "directory_held",
                "1 while the user file waits for 'directory confirm'",
                () -> loader.getHold() != null ? 1 : 0);
        metrics.registerGauge(
                "directory_waiting_users",
                "Users without an id that get temporary errors until 'directory attach' or 'directory detach'",
                waitingUsers::getCount);
        reloader.scheduleWithFixedDelay(this::checkForChange, 1, 1, TimeUnit.SECONDS);
        recorder.scheduleWithFixedDelay(this::recordVersion, 0, 1, TimeUnit.SECONDS);
        // Recording a large change can take minutes.
        changeReader.scheduleWithFixedDelay(registry::tryReadChanges, 0, 1, TimeUnit.SECONDS);
    }

    public UserFileStatus getStatus() {
        UserIndex current = versions.getCurrent();
        String loadError = loader.getError();
        return new UserFileStatus(
                current == null ? null : UserFileLoader.formatVersion(current),
                getEntryCount(),
                loader.getHold(),
                loadError != null ? loadError : recordingError,
                waitingUsers.getCount(),
                waitingUsers.listFirstUsers());
    }

    /** See {@link UserFileLoader#confirmVersion}. */
    public boolean confirmVersion(String version) throws IOException {
        boolean isConfirmed = loader.confirmVersion(version);
        recorder.execute(this::recordVersion);
        return isConfirmed;
    }

    @Override
    public List<User> findUsers(List<String> addresses) {
        UserIndex index = awaitIndex();
        return index.expandFirstAddress(addresses).stream()
                .<User>map(entry -> new FileUser(index, entry))
                .toList();
    }

    @Override
    public Optional<String> findIdOwner(String mailbox) {
        return Optional.ofNullable(awaitIndex().findIdOwner(mailbox)).map(DirectoryEntry::getAddress);
    }

    @Override
    public boolean isInMemory() {
        UserIndex current = versions.getCurrent();
        return current != null && current.getSizeBytes() <= MAX_IN_MEMORY_SIZE_BYTES;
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
            loader.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    boolean isUpgradeComplete() {
        return formatCondition.getAsBoolean();
    }

    void checkForChange() {
        UserIndex previous = versions.getCurrent();
        loader.checkForChange();
        if (versions.getCurrent() != previous) {
            recorder.execute(this::recordVersion);
        }
    }

    /** Runs the periodic tasks that use the registry. */
    void synchronizeRegistry() {
        getAccounts().registry().tryReadChanges();
        recordVersion();
    }

    private long getEntryCount() {
        UserIndex current = versions.getCurrent();
        return current == null ? 0 : current.getEntryCount();
    }

    private UserIndex awaitIndex() {
        awaitRecording(() -> versions.getCurrent() != null || loader.getHold() != null);
        UserIndex current = versions.getCurrent();
        if (current == null) {
            throw new IllegalStateException("this node has accepted no user file yet; see 'directory status'");
        }
        return current;
    }

    /** Returns once {@code condition} holds, or after {@link #RECORDING_TIMEOUT_SECONDS}. */
    private void awaitRecording(BooleanSupplier condition) {
        CompletableFuture<Boolean> round = nextRecording;
        if (condition.getAsBoolean()) {
            return;
        }
        CompletableFuture<Boolean> timeout =
                new CompletableFuture<Boolean>().completeOnTimeout(true, RECORDING_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        do {
            CompletableFuture.anyOf(round, timeout).join();
            round = nextRecording;
        } while (!condition.getAsBoolean() && !timeout.isDone());
    }

    private void recordVersion() {
        synchronized (recordingLock) {
            try {
                AccountRegistry registry = getAccounts().registry();
                if (loader.hasCandidate()) {
                    loader.reviewCandidate(FileVersions.readVersions(registry));
                }
                UserIndex index = versions.startRecording();
                if (index != null) {
                    recordIndex(index);
                }
                recordingError = null;
            } catch (IOException | RuntimeException failure) {
                if (recordingError == null) {
                    LOGGER.info("Cannot record the changes of userFile={} yet: {}", userFile, failure.toString());
                }
                recordingError = failure.toString();
                return;
            } finally {
                CompletableFuture<Boolean> round = nextRecording;
                nextRecording = new CompletableFuture<>();
                round.complete(true);
            }
            checkWaitingUsers();
        }
    }

    private void recordIndex(UserIndex index) throws IOException {
        AccountRegistry registry = getAccounts().registry();
        Recorded previous = versions.getRecorded();
        if (!isUpgradeComplete()) {
            inheritIndex(index, previous);
        } else if (previous == null || previous.index() != index || previous.isInherited()) {
            registry.readChanges();
            UserFileChanges changes = previous == null
                    ? new UserFileChanges(getAccounts(), null, 0, index)
                    : new UserFileChanges(getAccounts(), previous.index(), previous.epoch(), index);
            if (previous != null && previous.isInherited()) {
                changes.adoptPreviousVersion();
            }
            long epoch = changes.recordChanges();
            registry.readChanges();
            versions.completeRecording(new Recorded(index, epoch, false));
            LOGGER.info("Recorded userFile={} with entryCount={}", userFile, index.getEntryCount());
        }
    }

    /**
     * During a rolling upgrade, a node without an index takes over a version that the previous release has recorded.
     */
    private void inheritIndex(UserIndex index, @Nullable Recorded previous) throws IOException {
        if (previous == null) {
            long epoch = FileVersions.readVersions(getAccounts().registry())
                    .findLastVersion(index.getSummary().getDigest())
                    .orElseThrow(() -> new IOException("no other node has this version, and not all are upgraded"))
                    .getEpoch();
            versions.completeRecording(new Recorded(index, epoch, true));
        } else if (previous.index().getSummary().getGeneration()
                != index.getSummary().getGeneration()) {
            throw new IOException("new and changed lines without an id wait until all nodes are upgraded");
        }
    }

    /** Searches each version once for waiting users, and afterwards checks whether the operator has decided. */
    private void checkWaitingUsers() {
        Recorded version = versions.getRecorded();
        if (version == null) {
            return;
        }
        UserIndex index = version.index();
        boolean isNew = !version.equals(checkedVersion);
        try {
            Stream<DirectoryEntry> users;
            if (isNew) {
                versions.storeEarlierDigests(
                        FileVersions.readVersions(getAccounts().registry()).listDigestsUpTo(version.epoch()));
                waitingUsers.listAddresses().stream()
                        .filter(address ->
                                Stream.ofNullable(index.findUser(address)).noneMatch(UserFileChanges::lacksId))
                        .forEach(waitingUsers::removeUser);
                getAccounts().registry().readChanges();
                users = index.streamUsers().filter(user -> getAccounts().isListed(user.getAddress()));
            } else {
                users = waitingUsers.selectAddressesToCheck().stream()
                        .flatMap(address -> Stream.ofNullable(index.findUser(address)));
            }
            FileAccounts.forEachUser(users.filter(UserFileChanges::lacksId), user -> {
                try {
                    resolveRecordedUser(user, version.epoch());
                } catch (UnknownAccountException failure) {
                    LOGGER.debug("A user waits: {}", failure.getMessage());
                }
            });
            checkedVersion = version;
        } catch (IOException | RuntimeException failure) {
            LOGGER.debug("Cannot check for waiting users: {}", failure.toString());
        }
    }

    private String resolveRecordedUser(DirectoryEntry user, long epoch) {
        try {
            String mailbox = getAccounts().resolveMailbox(user, epoch);
            waitingUsers.removeUser(user.getAddress());
            return mailbox;
        } catch (UnknownAccountException failure) {
            waitingUsers.addUser(user.getAddress(), failure);
            throw failure;
        }
    }

    FileAccounts getAccounts() {
        return Objects.requireNonNull(accounts, "the store is not started");
    }

    private static ScheduledExecutorService createThread(String name) {
        return Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(name).daemon().factory());
    }

    private final class FileUser implements User {
        private final UserIndex source;
        private final DirectoryEntry entry;

        FileUser(UserIndex source, DirectoryEntry entry) {
            this.source = source;
            this.entry = entry;
        }

        @Override
        public List<String> getAddresses() {
            return List.of(entry.getAddress());
        }

        @Override
        public Optional<String> findIdMailbox() {
            return Optional.of(entry.getIdMailbox()).filter(mailbox -> !mailbox.isEmpty());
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
        public boolean isDisabled() {
            return !PasswordHashes.isSupported(entry.getPasswordHash());
        }

        @Override
        public boolean checkPassword(String password) {
            return PasswordHashes.verifyPassword(password, entry.getPasswordHash());
        }

        @Override
        public String getPasswordHash() {
            return entry.getPasswordHash();
        }

        @Override
        public @Nullable String findCachedMailbox() {
            if (!UserFileChanges.lacksId(entry)) {
                return entry.getIdMailbox();
            }
            return findRecording() != null && getAccounts().hasDefaultMailbox(entry.getAddress())
                    ? entry.getAddress()
                    : null;
        }

        @Override
        public String resolveMailbox() {
            return findIdMailbox().orElseGet(() -> resolveRecordedUser(entry, awaitEpoch()));
        }

        @Override
        public void attachMailbox(String mailbox) {
            getAccounts().attachMailbox(entry, awaitEpoch(), mailbox);
        }

        private @Nullable Recorded findRecording() {
            Recorded version = versions.getRecorded();
            return version != null
                            && (version.index() == source || UserFileChanges.isContinuedIn(version.index(), entry))
                    ? version
                    : null;
        }

        private long awaitEpoch() {
            awaitRecording(() -> findRecording() != null || !isUpgradeComplete());
            Recorded version = findRecording();
            if (version == null) {
                throw new IllegalStateException("the line of address=%s is not recorded yet; see 'directory status'"
                        .formatted(entry.getAddress()));
            }
            return version.epoch();
        }
    }
}

package io.stageflow.mail.directory;

import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.directory.UserDirectory.Account;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.commons.codec.digest.MurmurHash2;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves a user file through its {@link UserIndex}, and reloads it when it has changed. An invalid file leaves the
 * previous version in use.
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
    private volatile UserIndex index;
    private volatile boolean isStale;
    /** Closed explicitly: a replaced index keeps its disk space for as long as it is mapped. */
    private Arena arena;

    private long observedFingerprint;
    private long unchangedCheckCount = 1;

    /** Throws {@link IllegalArgumentException}, naming the line, if {@code userFile} is invalid. */
    @SuppressWarnings("MustBeClosedChecker") // The arena is closed when its index is replaced.
    public FileUserStore(Path userFile, Path indexFile, LocalDomains domains) throws IOException {
        this.userFile = userFile;
        this.indexFile = indexFile;
        this.domains = domains;
        this.arena = Arena.ofShared();
        this.observedFingerprint = computeFingerprint(userFile, domains);
        this.index = UserIndex.openIndex(userFile, indexFile, domains, observedFingerprint, arena);
    }

    public void startReloading(Metrics metrics) {
        metrics.registerGauge(
                "directory_entries", "Users and aliases in the user file", () -> (double) getEntryCount());
        metrics.registerGauge(
                "directory_stale",
                "1 while the user file cannot be loaded and its previous version is in use",
                () -> isStale ? 1 : 0);
        reloader.scheduleWithFixedDelay(this::checkForChange, 1, 1, TimeUnit.SECONDS);
    }

    public long getEntryCount() {
        return index.getEntryCount();
    }

    @Override
    public List<Account> findAccounts(String address) {
        return index.findAccounts(address);
    }

    @Override
    public Optional<Account> checkPassword(String userName, String password) {
        return Optional.ofNullable(index.findEntry(userName))
                .filter(entry -> PasswordHashes.verifyPassword(password, entry.getPasswordHash()))
                .map(entry -> new Account(entry.getAddress(), entry.getQuotaBytes()));
    }

    @Override
    public boolean isInMemory() {
        return index.getSizeBytes() <= MAX_IN_MEMORY_SIZE_BYTES;
    }

    @Override
    public void close() {
        reloader.shutdownNow();
    }

    /** Reloads at the second check that sees the same new version, so that a file being written is not loaded. */
    void checkForChange() {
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

    @SuppressWarnings("MustBeClosedChecker") // The reloader closes whichever arena is left unused.
    private void reloadIndex(long fingerprint) throws IOException {
        Arena newArena = Arena.ofShared();
        Arena unusedArena = newArena;
        try {
            UserIndex newIndex = UserIndex.openIndex(userFile, indexFile, domains, fingerprint, newArena);
            if (computeFingerprint(userFile, domains) == fingerprint) {
                unusedArena = arena;
                arena = newArena;
                index = newIndex;
                isStale = false;
                LOGGER.info("Loaded userFile={} with entryCount={}", userFile, getEntryCount());
            }
        } finally {
            reloader.schedule(unusedArena::close, UNMAP_DELAY_SECONDS, TimeUnit.SECONDS);
        }
    }

    private static long computeFingerprint(Path userFile, LocalDomains domains) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(userFile, BasicFileAttributes.class);
        return MurmurHash2.hash64("%s %s %d %s %s"
                .formatted(
                        attributes.fileKey(),
                        attributes.lastModifiedTime(),
                        attributes.size(),
                        new TreeSet<>(domains.names()),
                        domains.postmasterAddress()));
    }
}

package io.stageflow.mail.directory;

import io.stageflow.mail.proto.DirectoryEntry;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.FileAccounts;
import io.stageflow.mail.registry.FileVersions;
import io.stageflow.mail.registry.VersionPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the user file. It serves lookups at once; only users that differ from the last recorded version wait
 * until the registry has the differences. Lookups are thread-safe, and one thread at a time records.
 */
final class UserFileVersion {
    private static final int BATCH_SIZE = 4096;
    private static final int RECORDING_TIMEOUT_SECONDS = 10;
    /** How long a node that has missed a version waits for another node to record its new one. */
    private static final Duration MISSED_VERSION_TIMEOUT = Duration.ofSeconds(30);

    final UserIndex index;

    /** Completes when the registry has this version. */
    private final CompletableFuture<VersionPosition> position = new CompletableFuture<>();
    /** Null once this version is recorded. */
    private volatile @Nullable Path temporaryFile;
    /** Null once this version is recorded. */
    private volatile @Nullable UserFileVersion predecessor;

    private @Nullable Long digest;
    private @Nullable Long waitStartNanos;

    /** {@code temporaryFile} holds {@code index}, or is null for the version that this node recorded last. */
    UserFileVersion(UserIndex index, @Nullable Path temporaryFile, @Nullable UserFileVersion predecessor) {
        this.index = index;
        this.temporaryFile = temporaryFile;
        this.predecessor = predecessor;
    }

    int countUnrecordedVersions() {
        UserFileVersion previous = predecessor;
        return temporaryFile == null ? 0 : 1 + (previous == null ? 0 : previous.countUnrecordedVersions());
    }

    boolean hasPosition() {
        return position.isDone();
    }

    boolean hasUnrecordedChange(DirectoryEntry user) {
        return findOldestVersion(user).predecessor != null;
    }

    /** Returns {@code user} as the registry identifies it. Blocks until the registry has this version of the user. */
    FileAccounts.User awaitRecording(DirectoryEntry user) {
        return createUser(
                user,
                findOldestVersion(user)
                        .position
                        .copy()
                        .orTimeout(RECORDING_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join());
    }

    /** Records this version and its predecessors, oldest first, and stores each one as {@code indexFile}. */
    void recordVersions(
            AccountRegistry registry, Path indexFile, long nowNanos, Consumer<UserIndex> replacedIndexConsumer)
            throws IOException {
        if (position.isDone()) {
            return;
        }
        FileVersions versions = new FileVersions(registry);
        Path file = temporaryFile;
        if (file == null) {
            position.complete(versions.locateStoredVersion(getDigest(), index.getEpoch()));
            return;
        }
        UserFileVersion previous = predecessor;
        VersionPosition newPosition;
        if (previous == null) {
            newPosition = startVersion(versions, null, nowNanos);
        } else {
            previous.recordVersions(registry, indexFile, nowNanos, replacedIndexConsumer);
            newPosition = startVersion(versions, previous.position.join(), nowNanos);
            registry.readChanges();
            recordDifferences(new FileAccounts(registry), previous.index, previous.position.join(), newPosition);
            versions.completeVersion(newPosition, previous.position.join());
        }
        // Another node may have recorded a removal from a version that this node never had.
        registry.readChanges();
        index.commitIndex(
                file, indexFile, newPosition.getEpoch(), previous != null && previous.index.predatesRegistry());
        position.complete(newPosition);
        temporaryFile = null;
        predecessor = null;
        if (previous != null) {
            replacedIndexConsumer.accept(previous.index);
        }
    }

    private VersionPosition startVersion(FileVersions versions, @Nullable VersionPosition previous, long nowNanos)
            throws IOException {
        boolean isWaitOver = waitStartNanos != null && nowNanos - waitStartNanos >= MISSED_VERSION_TIMEOUT.toNanos();
        Optional<VersionPosition> started = versions.startVersion(getDigest(), previous, isWaitOver);
        if (started.isEmpty()) {
            waitStartNanos = Objects.requireNonNullElse(waitStartNanos, nowNanos);
            throw new IOException("this node has missed a version, and waits up to %d s for a node that has not"
                    .formatted(MISSED_VERSION_TIMEOUT.toSeconds()));
        }
        return started.get();
    }

    private long getDigest() {
        if (digest == null) {
            digest = index.computeDigest();
        }
        return digest;
    }

    /** Returns the oldest retained version since which {@code user} has had the same password hash. */
    private UserFileVersion findOldestVersion(DirectoryEntry user) {
        UserFileVersion previous = predecessor;
        if (previous == null) {
            return this;
        }
        return hasSameHash(previous.index.findUser(user.getAddress()), user) ? previous.findOldestVersion(user) : this;
    }

    private void recordDifferences(
            FileAccounts accounts, UserIndex previous, VersionPosition previousPosition, VersionPosition newPosition) {
        if (!previous.hasEpoch()) {
            accounts.reportUnrecordedRemovals();
        }
        // An empty value means that several users qualify, which is no rename.
        Map<String, Optional<FileAccounts.User>> formerUsers = new HashMap<>();
        streamBatches(previous, user -> index.findUser(user.getAddress()) == null)
                .forEach(batch -> {
                    List<FileAccounts.User> users = batch.stream()
                            .map(user -> createUser(user, previousPosition))
                            .toList();
                    users.forEach(user -> findNewAddress(user, previous)
                            .ifPresent(address ->
                                    formerUsers.merge(address, Optional.of(user), (_, _) -> Optional.empty())));
                    accounts.recordRemovals(users, newPosition);
                });
        // The users of the first version that the registry sees own the mail at their addresses.
        boolean predatesRegistry = previous.hasEpoch() && previous.predatesRegistry();
        // Renames and hash changes determine whether a renamed account has a user, which prevents its restoration.
        formerUsers.values().removeIf(Optional::isEmpty);
        formerUsers.entrySet().stream()
                .map(rename -> new FileAccounts.Addition(
                        createUser(Objects.requireNonNull(index.findUser(rename.getKey())), newPosition),
                        rename.getValue().orElseThrow()))
                .gather(Gatherers.windowFixed(BATCH_SIZE))
                .forEach(batch -> accounts.recordAdditions(batch, predatesRegistry));
        index.streamUsers()
                .flatMap(user -> Stream.ofNullable(previous.findUser(user.getAddress()))
                        .filter(previousUser -> !hasSameHash(previousUser, user))
                        .map(previousUser -> new FileAccounts.HashChange(
                                createUser(user, newPosition), createUser(previousUser, previousPosition))))
                .gather(Gatherers.windowFixed(BATCH_SIZE))
                .forEach(accounts::recordHashChanges);
        index.streamUsers()
                .filter(user ->
                        previous.findUser(user.getAddress()) == null && !formerUsers.containsKey(user.getAddress()))
                .map(user -> new FileAccounts.Addition(createUser(user, newPosition), null))
                .gather(Gatherers.windowFixed(BATCH_SIZE))
                .forEach(batch -> accounts.recordAdditions(batch, predatesRegistry));
    }

    /** A user was renamed if its address became an alias of one new user with the same password hash. */
    private Optional<String> findNewAddress(FileAccounts.User removedUser, UserIndex previous) {
        return Optional.ofNullable(index.findEntry(removedUser.address()))
                .filter(alias -> alias.getTargetsCount() == 1)
                .map(alias -> index.findUser(alias.getTargets(0)))
                .filter(target -> target.getPasswordHash().equals(removedUser.passwordHash()))
                .map(DirectoryEntry::getAddress)
                .filter(address -> previous.findUser(address) == null);
    }

    private static boolean hasSameHash(@Nullable DirectoryEntry previousUser, DirectoryEntry user) {
        return previousUser != null && previousUser.getPasswordHash().equals(user.getPasswordHash());
    }

    private static Stream<List<DirectoryEntry>> streamBatches(UserIndex source, Predicate<DirectoryEntry> condition) {
        return source.streamUsers().filter(condition).gather(Gatherers.windowFixed(BATCH_SIZE));
    }

    private static FileAccounts.User createUser(DirectoryEntry user, VersionPosition position) {
        return new FileAccounts.User(user.getAddress(), user.getPasswordHash(), position);
    }
}

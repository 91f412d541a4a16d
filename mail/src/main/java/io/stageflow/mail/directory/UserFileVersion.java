package io.stageflow.mail.directory;

import io.stageflow.mail.proto.DirectoryEntry;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.FileAccounts;
import io.stageflow.mail.registry.FileVersions;
import io.stageflow.mail.registry.VersionPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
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
    /**
     * The start of a version's wait for another node.
     *
     * @param epoch that of the registry when the first version of the backlog began to wait
     */
    private record WaitStart(long timeNanos, long epoch) {}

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

    /** The sorted hash codes of the addresses for which {@link #mayBeRenamed} holds. */
    private volatile int[] aliasTargetHashes = new int[0];

    private @Nullable Long digest;
    private volatile @Nullable WaitStart waitStart;

    /** {@code temporaryFile} holds {@code index}, or is null for the version that this node recorded last. */
    UserFileVersion(UserIndex index, @Nullable Path temporaryFile, @Nullable UserFileVersion predecessor) {
        this.index = index;
        this.temporaryFile = temporaryFile;
        this.predecessor = predecessor;
    }

    /** Omits those that wait for another node: the timeout limits their number. */
    int countUnrecordedVersions() {
        UserFileVersion previous = predecessor;
        return temporaryFile == null || waitStart != null
                ? 0
                : 1 + (previous == null ? 0 : previous.countUnrecordedVersions());
    }

    /** Whether {@code successor} also shows each removal, rename and hash change of this unrecorded version. */
    boolean isReplaceableBy(UserIndex successor) {
        return Objects.requireNonNull(predecessor)
                .index
                .streamUsers()
                .filter(user -> !hasSameHash(index.findUser(user.getAddress()), user))
                .flatMap(user -> Stream.concat(
                        Stream.of(user.getAddress()), Addresses.listSpellings(user.getAddress()).stream()))
                .flatMap(address -> Stream.concat(
                        Stream.of(address),
                        Stream.ofNullable(index.findEntry(address)).flatMap(alias -> alias.getTargetsList().stream())))
                .allMatch(address -> Objects.equals(index.findEntry(address), successor.findEntry(address)));
    }

    /** For a version that was replaced before its recording began. */
    void deleteTemporaryFile() throws IOException {
        Files.delete(Objects.requireNonNull(temporaryFile));
    }

    boolean hasPosition() {
        return position.isDone();
    }

    boolean hasUnrecordedChange(DirectoryEntry user) {
        return findOldestVersion(user).predecessor != null;
    }

    /**
     * Whether {@code user} may have got its address by a rename that no node has seen, because this node started with
     * this version and no other node had it.
     */
    boolean mayBeRenamed(DirectoryEntry user) {
        UserFileVersion previous = predecessor;
        return Arrays.binarySearch(aliasTargetHashes, user.getAddress().hashCode()) >= 0
                || (previous != null && previous.mayBeRenamed(user));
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
        FileVersions versions = new FileVersions(registry);
        if (aliasTargetHashes.length > 0
                && !versions.findLatestPosition(position.join()).hasUnknownDifferences()) {
            registry.readChanges();
            aliasTargetHashes = new int[0];
        }
        List<UserFileVersion> backlog = new ArrayList<>();
        for (UserFileVersion version = this; version != null && !version.hasPosition(); version = version.predecessor) {
            backlog.addFirst(version);
        }
        for (int backlogIndex = 0; backlogIndex < backlog.size(); backlogIndex++) {
            UserFileVersion version = backlog.get(backlogIndex);
            Path file = version.temporaryFile;
            UserFileVersion previous = version.predecessor;
            if (file == null) {
                VersionPosition stored = versions.locateStoredVersion(version.getDigest(), version.index.getEpoch());
                if (!version.index.hasEpoch()) {
                    versions.reportEarlierUse(stored);
                }
                version.publishPosition(stored);
            } else {
                version.recordVersion(
                        registry,
                        version.startVersion(versions, backlog.subList(backlogIndex + 1, backlog.size()), nowNanos),
                        file,
                        indexFile);
            }
            if (previous != null) {
                replacedIndexConsumer.accept(previous.index);
            }
        }
    }

    private void recordVersion(AccountRegistry registry, VersionPosition newPosition, Path file, Path indexFile)
            throws IOException {
        UserFileVersion previous = predecessor;
        if (previous != null) {
            registry.readChanges();
            recordDifferences(new FileAccounts(registry), previous.index, previous.position.join(), newPosition);
            new FileVersions(registry).completeVersion(newPosition, previous.position.join());
        }
        // Another node may have recorded a removal from a version that this node never had.
        registry.readChanges();
        index.commitIndex(
                file, indexFile, newPosition.getEpoch(), previous != null && previous.index.predatesRegistry());
        publishPosition(newPosition);
        temporaryFile = null;
        predecessor = null;
    }

    private void publishPosition(VersionPosition newPosition) {
        if (newPosition.hasUnknownDifferences()) {
            aliasTargetHashes = index.streamEntries()
                    .filter(entry ->
                            entry.getTargetsCount() == 1 && !entry.getAddress().startsWith("@"))
                    .mapToInt(alias -> alias.getTargets(0).hashCode())
                    .sorted()
                    .toArray();
        }
        position.complete(newPosition);
    }

    /** The waits of this version and its {@code successors} are concurrent. */
    private VersionPosition startVersion(FileVersions versions, List<UserFileVersion> successors, long nowNanos)
            throws IOException {
        UserFileVersion previous = predecessor;
        Optional<VersionPosition> started = versions.startVersion(
                getDigest(),
                previous == null ? null : previous.position.join(),
                isWaitOver(versions, successors, nowNanos));
        if (started.isEmpty()) {
            WaitStart firstStart =
                    Objects.requireNonNullElseGet(waitStart, () -> new WaitStart(nowNanos, versions.readEpoch()));
            waitStart = firstStart;
            WaitStart start = new WaitStart(nowNanos, firstStart.epoch());
            successors.forEach(
                    successor -> successor.waitStart = Objects.requireNonNullElse(successor.waitStart, start));
            throw new IOException("this node has missed a version, and waits up to %d s for a node that has not"
                    .formatted(MISSED_VERSION_TIMEOUT.toSeconds()));
        }
        return started.get();
    }

    /**
     * A node that has recorded one of the {@code successors} during the wait has skipped this version. An older version
     * with a successor's content proves nothing, because an edit may have been reverted.
     */
    private boolean isWaitOver(FileVersions versions, List<UserFileVersion> successors, long nowNanos) {
        WaitStart start = waitStart;
        return start != null
                && (nowNanos - start.timeNanos() >= MISSED_VERSION_TIMEOUT.toNanos()
                        || versions.hasRecordedAny(
                                successors.stream()
                                        .map(UserFileVersion::getDigest)
                                        .toList(),
                                start.epoch()));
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
                    users.forEach(user -> findNewSpelling(accounts, user, previous)
                            .or(() -> findNewAddress(user, previous))
                            .ifPresent(address ->
                                    formerUsers.merge(address, Optional.of(user), (_, _) -> Optional.empty())));
                    accounts.recordRemovals(users, newPosition);
                });
        // A user that an index of release 0.1.0 lacks may be in those of other nodes.
        boolean predatesRegistry = previous.hasEpoch() && previous.predatesRegistry();
        // Renames and hash changes determine whether a renamed account has a user, which prevents its restoration.
        formerUsers.values().removeIf(Optional::isEmpty);
        formerUsers.entrySet().stream()
                .map(rename -> new FileAccounts.Addition(
                        createUser(Objects.requireNonNull(index.findUser(rename.getKey())), newPosition),
                        rename.getValue().orElseThrow(),
                        Addresses.listSpellings(rename.getKey())
                                .equals(Addresses.listSpellings(
                                        rename.getValue().orElseThrow().address()))))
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
                .map(user -> createUser(user, newPosition))
                .map(user -> new FileAccounts.Addition(
                        user,
                        streamSpellings(user)
                                .skip(1)
                                .filter(accounts::isRestorable)
                                .findFirst()
                                .orElse(null),
                        false))
                .gather(Gatherers.windowFixed(BATCH_SIZE))
                .forEach(batch -> {
                    if (!previous.hasEpoch()) {
                        accounts.deferOlderMail(batch);
                    }
                    accounts.recordAdditions(batch, predatesRegistry);
                });
    }

    /** A user was renamed if its address became an alias of one new user with the same password hash. */
    private Optional<String> findNewAddress(FileAccounts.User removedUser, UserIndex previous) {
        return streamSpellings(removedUser)
                .flatMap(user -> Stream.ofNullable(index.findEntry(user.address())))
                .findFirst()
                .filter(alias -> alias.getTargetsCount() == 1)
                .map(alias -> index.findUser(alias.getTargets(0)))
                .filter(target -> target.getPasswordHash().equals(removedUser.passwordHash()))
                .map(DirectoryEntry::getAddress)
                .filter(address -> previous.findUser(address) == null);
    }

    /** A new line with another form of the domain continues the account, unless it has the hash of a removed one. */
    private Optional<String> findNewSpelling(FileAccounts accounts, FileAccounts.User removedUser, UserIndex previous) {
        return streamSpellings(removedUser)
                .filter(user -> previous.findUser(user.address()) == null)
                .flatMap(user -> Stream.ofNullable(index.findUser(user.address())))
                .filter(entry -> entry.getPasswordHash().equals(removedUser.passwordHash())
                        || streamSpellings(createUser(entry, removedUser.position()))
                                .noneMatch(accounts::hasRemovedAccount))
                .map(DirectoryEntry::getAddress)
                .findFirst();
    }

    /** Returns {@code user}, and then the same line with each other form of its domain. */
    private static Stream<FileAccounts.User> streamSpellings(FileAccounts.User user) {
        return Stream.concat(Stream.of(user.address()), Addresses.listSpellings(user.address()).stream())
                .distinct()
                .map(address -> new FileAccounts.User(address, user.passwordHash(), user.position()));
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

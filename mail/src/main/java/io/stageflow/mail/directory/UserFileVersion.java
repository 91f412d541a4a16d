package io.stageflow.mail.directory;

import io.stageflow.mail.proto.DirectoryEntry;
import io.stageflow.mail.registry.FileAccounts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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

    final UserIndex index;

    private final Path file;
    /** Completes when this version is recorded. */
    private final CompletableFuture<Long> epoch = new CompletableFuture<>();
    /** Null once this version is recorded. */
    private volatile @Nullable UserFileVersion predecessor;

    /** {@code file} holds {@code index}. */
    UserFileVersion(UserIndex index, Path file, @Nullable UserFileVersion predecessor) {
        this.index = index;
        this.file = file;
        this.predecessor = predecessor;
    }

    /** Returns the version that was recorded last, if {@code indexFile} is readable. */
    static @Nullable UserFileVersion openRecordedVersion(Path indexFile) throws IOException {
        UserIndex index = UserIndex.openIndex(indexFile);
        if (index == null) {
            return null;
        }
        UserFileVersion version = new UserFileVersion(index, indexFile, null);
        version.epoch.complete(index.getEpoch());
        return version;
    }

    int countUnrecordedVersions() {
        UserFileVersion previous = predecessor;
        return epoch.isDone() ? 0 : 1 + (previous == null ? 0 : previous.countUnrecordedVersions());
    }

    boolean hasUnrecordedChange(DirectoryEntry user) {
        return findOldestVersion(user).predecessor != null;
    }

    /** Returns {@code user} as the registry identifies it. Blocks until the registry has this version of the user. */
    FileAccounts.User awaitRecording(DirectoryEntry user) {
        return createUser(
                user,
                findOldestVersion(user)
                        .epoch
                        .copy()
                        .orTimeout(RECORDING_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join());
    }

    /** Records this version and its predecessors, oldest first, and stores each one as {@code indexFile}. */
    void recordVersions(FileAccounts accounts, Path indexFile, Consumer<UserIndex> replacedIndexConsumer)
            throws IOException {
        if (epoch.isDone()) {
            return;
        }
        UserFileVersion previous = predecessor;
        if (previous != null) {
            previous.recordVersions(accounts, indexFile, replacedIndexConsumer);
            recordDifferences(accounts, previous.index);
        }
        long currentEpoch = accounts.readEpoch();
        // Another node may have recorded a removal from a version that this node never had.
        accounts.registry().readChanges();
        index.commitIndex(file, indexFile, currentEpoch, previous != null && previous.index.predatesRegistry());
        epoch.complete(currentEpoch);
        predecessor = null;
        if (previous != null) {
            replacedIndexConsumer.accept(previous.index);
        }
    }

    /** Returns the oldest retained version since which {@code user} has had the same password hash. */
    private UserFileVersion findOldestVersion(DirectoryEntry user) {
        UserFileVersion previous = predecessor;
        if (previous == null) {
            return this;
        }
        DirectoryEntry previousUser = previous.index.findUser(user.getAddress());
        return previousUser != null && previousUser.getPasswordHash().equals(user.getPasswordHash())
                ? previous.findOldestVersion(user)
                : this;
    }

    private void recordDifferences(FileAccounts accounts, UserIndex previous) {
        if (!previous.hasEpoch()) {
            accounts.reportUnrecordedRemovals();
        }
        // An empty value means that several users qualify, which is no rename.
        Map<String, Optional<FileAccounts.User>> formerUsers = new HashMap<>();
        streamMissingUsers(previous, index).forEach(batch -> {
            List<FileAccounts.User> users = batch.stream()
                    .map(user -> createUser(user, previous.getEpoch()))
                    .toList();
            users.forEach(user -> findNewAddress(user, previous)
                    .ifPresent(address -> formerUsers.merge(address, Optional.of(user), (_, _) -> Optional.empty())));
            accounts.recordRemovals(users);
        });
        streamMissingUsers(index, previous)
                .forEach(batch -> accounts.recordAdditions(
                        batch.stream()
                                .map(user -> new FileAccounts.Addition(
                                        user.getAddress(),
                                        user.getPasswordHash(),
                                        formerUsers
                                                .getOrDefault(user.getAddress(), Optional.empty())
                                                .orElse(null)))
                                .toList(),
                        previous.getEpoch(),
                        // The users of the first version that the registry sees own the mail at their addresses.
                        previous.hasEpoch() && previous.predatesRegistry()));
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

    private static Stream<List<DirectoryEntry>> streamMissingUsers(UserIndex source, UserIndex other) {
        return source.streamUsers()
                .filter(user -> other.findUser(user.getAddress()) == null)
                .gather(Gatherers.windowFixed(BATCH_SIZE));
    }

    private static FileAccounts.User createUser(DirectoryEntry user, long epoch) {
        return new FileAccounts.User(user.getAddress(), user.getPasswordHash(), epoch);
    }
}

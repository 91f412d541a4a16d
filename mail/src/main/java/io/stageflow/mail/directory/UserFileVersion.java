package io.stageflow.mail.directory;

import io.stageflow.mail.proto.DirectoryEntry;
import io.stageflow.mail.registry.FileAccounts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the user file, and its differences from the version that this node recorded last. It serves lookups at
 * once; only users that differ wait for {@code epoch}.
 *
 * @param epoch completes when the registry has the differences
 */
record UserFileVersion(UserIndex index, @Nullable UserIndex previousIndex, CompletableFuture<Long> epoch) {
    private static final int BATCH_SIZE = 4096;
    private static final int RECORDING_TIMEOUT_SECONDS = 10;

    boolean isRecorded(DirectoryEntry user) {
        if (epoch.isDone() || previousIndex == null) {
            return true;
        }
        DirectoryEntry previousUser = previousIndex.findUser(user.getAddress());
        return previousUser != null && previousUser.getPasswordHash().equals(user.getPasswordHash());
    }

    /** Returns {@code user} as the registry identifies it. Blocks until the registry has this version of the user. */
    FileAccounts.User awaitRecording(DirectoryEntry user) {
        return createUser(
                user,
                !epoch.isDone() && previousIndex != null && isRecorded(user)
                        ? previousIndex.getEpoch()
                        : epoch.copy()
                                .orTimeout(RECORDING_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                                .join());
    }

    boolean predatesRegistry() {
        return previousIndex != null && previousIndex.predatesRegistry();
    }

    void recordDifferences(FileAccounts accounts) {
        UserIndex previous = previousIndex;
        if (previous == null) {
            return;
        }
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

package io.stageflow.mail.directory;

import io.stageflow.mail.proto.DirectoryEntry;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.FileAccounts;
import io.stageflow.mail.registry.FileVersions;
import io.stageflow.mail.registry.FirstHashes;
import io.stageflow.mail.registry.UnknownAccountException;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The differences between the version that this node has recorded last, if any, and {@code index}. Every node records
 * its own differences. Methods block and are idempotent.
 */
record UserFileChanges(FileAccounts accounts, @Nullable UserIndex previous, long previousEpoch, UserIndex index) {
    /** Whether {@code other} has had the line {@code user} without an interruption. */
    static boolean isContinuedIn(@Nullable UserIndex other, DirectoryEntry user) {
        DirectoryEntry otherUser = other == null ? null : other.findUser(user.getAddress());
        return otherUser != null && otherUser.getFirstGeneration() == user.getFirstGeneration();
    }

    /** Takes over the assignments of {@code previous}, which an earlier release has recorded. */
    void adoptPreviousVersion() {
        UserIndex stored = Objects.requireNonNull(previous);
        accounts.hasUnrecordedRemovals(stored.predatesRegistry());
        recordFirstHashes(() -> stored.streamUsers().filter(UserFileChanges::lacksId));
        FileAccounts.forEachUser(
                stored.streamUsers().filter(user -> accounts.isListed(user.getAddress()) && isContinuedIn(index, user)),
                this::findPreviousMailbox);
    }

    /** Returns the epoch of {@code index}. */
    long recordChanges() {
        AccountRegistry registry = accounts.registry();
        boolean isUnchanged = previous != null
                && previous.getSummary().getGeneration() == index.getSummary().getGeneration();
        long epoch = FileVersions.addVersion(registry, index.getSummary(), previousEpoch, isUnchanged);
        if (isUnchanged) {
            return epoch;
        }
        if (previous != null) {
            endLines(previous, epoch);
            if (accounts.hasUnrecordedRemovals(false)) {
                FileAccounts.forEachUser(streamNewLinesWithoutId(), user -> accounts.checkOlderMail(user, epoch));
            }
            FileAccounts.forEachUser(
                    streamNewLines().filter(user -> !lacksId(user) && accounts.isListed(user.getAddress())),
                    this::raiseUidValidity);
        }
        accounts.updateUsers(
                streamNewLinesWithoutId()
                        .filter(user -> index.findIdOwner(user.getAddress()) != null
                                && registry.findLastMailbox(user.getAddress()).isEmpty()),
                user -> accounts.reportPossibleOwner(user, epoch, user.getAddress()));
        new UnseenRenames(accounts, previous, index).reportRenames(epoch);
        recordFirstHashes(this::streamNewLinesWithoutId);
        return epoch;
    }

    static boolean lacksId(DirectoryEntry user) {
        return user.getIdMailbox().isEmpty();
    }

    private void recordFirstHashes(Supplier<Stream<DirectoryEntry>> users) {
        accounts.updateUsers(new FirstHashes(accounts.registry()).recordHashes(users), accounts::reportChangedHash);
    }

    /** A line that gets the id of its mailbox continues, so that nodes with the previous file keep serving it. */
    private boolean isEnded(DirectoryEntry user) {
        DirectoryEntry next = index.findUser(user.getAddress());
        return next == null
                || (next.getFirstGeneration() != user.getFirstGeneration()
                        && (lacksId(next) || !findPreviousMailbox(user).equals(Optional.of(next.getIdMailbox()))));
    }

    private void endLines(UserIndex stored, long epoch) {
        FileVersions versions = FileVersions.readVersions(accounts.registry());
        accounts.updateUsers(stored.streamUsers().filter(this::isEnded), user -> {
            DirectoryEntry next = index.findUser(user.getAddress());
            if (next == null) {
                reportPossibleRenames(stored, user, epoch);
            } else if (lacksId(user) && !lacksId(next) && next.getPasswordHash().equals(user.getPasswordHash())) {
                LoggerFactory.getLogger(UserFileChanges.class)
                        .warn(
                                "The new id of address={} names another mailbox. For the same person, write id={}",
                                user.getAddress(),
                                AccountIds.formatId(findLastMailbox(user)));
            }
            accounts.endLine(user, previousEpoch, epoch, versions, next == null || !lacksId(next));
        });
    }

    /**
     * A new line waits if it has another form of a removed user's domain, or that user's hash and alias. The alias
     * suffices if a version between {@code stored} and {@code index} may have had the hash.
     */
    private void reportPossibleRenames(UserIndex stored, DirectoryEntry removedUser, long epoch) {
        accounts.updateUsers(
                streamPossibleNewLines(stored, removedUser)
                        .filter(line -> lacksId(line) && stored.findUser(line.getAddress()) == null),
                line -> accounts.reportPossibleOwner(line, epoch, findLastMailbox(removedUser)));
    }

    /** Unlike {@link #findPreviousMailbox}, also for a line that waits or that another node has ended. */
    private String findLastMailbox(DirectoryEntry user) {
        return findPreviousMailbox(user)
                .or(() -> accounts.registry().findLastMailbox(user.getAddress()))
                .orElse(user.getAddress());
    }

    private Stream<DirectoryEntry> streamPossibleNewLines(UserIndex stored, DirectoryEntry removedUser) {
        boolean hasSkippedVersion =
                index.getSummary().getGeneration() > stored.getSummary().getGeneration() + 1;
        return UserDirectory.listSpellings(removedUser.getAddress()).stream()
                .flatMap(address -> Stream.ofNullable(index.findEntry(address)))
                .flatMap(entry -> entry.getTargetsCount() == 0
                        ? Stream.of(entry)
                        : Stream.ofNullable(index.findUser(entry.getTargets(0)))
                                .filter(target -> entry.getTargetsCount() == 1
                                        && (hasSkippedVersion
                                                || target.getPasswordHash().equals(removedUser.getPasswordHash()))));
    }

    private Optional<String> findPreviousMailbox(DirectoryEntry user) {
        if (!lacksId(user)) {
            return Optional.of(user.getIdMailbox());
        }
        try {
            return Optional.of(
                    accounts.isListed(user.getAddress())
                            ? accounts.resolveMailbox(user, previousEpoch)
                            : user.getAddress());
        } catch (UnknownAccountException _) {
            return Optional.empty();
        }
    }

    /** Clients of an address may have cached the folders of its last mailbox. */
    private void raiseUidValidity(DirectoryEntry user) {
        AccountRegistry registry = accounts.registry();
        if (!registry.findLastMailbox(user.getAddress()).equals(Optional.of(user.getIdMailbox()))) {
            registry.raiseUidValidity(user.getIdMailbox(), registry.listMailboxes(user.getAddress()));
        }
    }

    private Stream<DirectoryEntry> streamNewLines() {
        long generation = previous == null ? 0 : previous.getSummary().getGeneration();
        return index.streamUsers().filter(user -> previous == null || user.getFirstGeneration() > generation);
    }

    private Stream<DirectoryEntry> streamNewLinesWithoutId() {
        return streamNewLines().filter(UserFileChanges::lacksId);
    }
}

package io.stageflow.mail.directory;

import io.stageflow.mail.proto.DirectoryEntry;
import io.stageflow.mail.proto.FileShape;
import io.stageflow.mail.proto.FileVersion;
import io.stageflow.mail.proto.UserIndexSummary;
import io.stageflow.mail.registry.FileVersions;
import java.util.Optional;

/** Decides whether a valid user file may be truncated or outdated, and so needs the operator's confirmation. */
final class HoldReasons {
    private static final int REMOVAL_LIMIT_DIVISOR = 10;
    private static final String EARLIER_VERSION = "it is an earlier version";
    private static final String CUT_LINE = "its last line has no line break, and may be cut off";

    private HoldReasons() {}

    /** Reads both indexes, and not the registry. */
    static Optional<String> findReason(UserIndex candidate, UserIndex current) {
        UserIndexSummary summary = candidate.getSummary();
        if (summary.getDigest() == current.getSummary().getDigest()) {
            return Optional.empty();
        }
        FileShape shape = current.getSummary().getShape();
        return findRemovalReason(candidate, current)
                .or(() -> Optional.of(EARLIER_VERSION)
                        .filter(_ -> summary.getEarlierDigestsList().contains(summary.getDigest())))
                .or(() -> Optional.of(CUT_LINE)
                        .filter(_ -> !summary.getShape().getEndsWithLineBreak()
                                && (shape.getEndsWithLineBreak() || hasShortenedLastEntry(candidate, current))));
    }

    /** For a node without a previous version, which compares {@code summary} with the files of other nodes. */
    static Optional<String> findFirstVersionReason(UserIndexSummary summary, FileVersions versions) {
        Optional<FileVersion> known = versions.findLastVersion(summary.getDigest());
        if (known.isPresent()) {
            return Optional.of(EARLIER_VERSION).filter(_ -> versions.hasSuccessor(known.get()));
        }
        return versions.findNewestVersion().flatMap(newest -> {
            if (!newest.hasShape()) {
                return Optional.of("no other node has loaded it, and none has recorded its own file since the upgrade");
            }
            FileShape shape = newest.getShape();
            return findRemovalReason(
                            shape,
                            shape.getUserCount() - summary.getShape().getUserCount(),
                            shape.getEntryCount() - summary.getShape().getEntryCount())
                    .or(() -> Optional.of(CUT_LINE)
                            .filter(_ -> shape.getEndsWithLineBreak()
                                    && !summary.getShape().getEndsWithLineBreak()));
        });
    }

    private static Optional<String> findRemovalReason(UserIndex candidate, UserIndex current) {
        FileShape shape = current.getSummary().getShape();
        long continuedCount = candidate.getSummary().getContinuedUserCount();
        boolean isInPlace =
                candidate.getSummary().getFileKey().equals(current.getSummary().getFileKey());
        // These upper bounds save a pass over the index for most edits.
        if (!isInPlace
                && findRemovalReason(
                                shape, shape.getUserCount() - continuedCount, shape.getEntryCount() - continuedCount)
                        .isEmpty()) {
            return Optional.empty();
        }
        long removedUserCount = 0;
        long removedEntryCount = 0;
        boolean keepsEntry = true;
        for (DirectoryEntry entry : (Iterable<DirectoryEntry>) current.streamEntries()::iterator) {
            boolean isUser = entry.getTargetsCount() == 0;
            keepsEntry = isUser ? keepsUser(candidate, entry) : candidate.findEntry(entry.getAddress()) != null;
            removedUserCount += !keepsEntry && isUser ? 1 : 0;
            removedEntryCount += keepsEntry ? 0 : 1;
        }
        Optional<String> reason = findRemovalReason(shape, removedUserCount, removedEntryCount);
        return reason.isEmpty() && isInPlace && !keepsEntry
                ? Optional.of("it was rewritten in place, and lacks the former last entry")
                : reason;
    }

    private static Optional<String> findRemovalReason(FileShape shape, long removedUserCount, long removedEntryCount) {
        if (removedUserCount * REMOVAL_LIMIT_DIVISOR > shape.getUserCount()) {
            return Optional.of("it removes %d of %d users, or changes their ids"
                    .formatted(removedUserCount, shape.getUserCount()));
        }
        return removedEntryCount * REMOVAL_LIMIT_DIVISOR > shape.getEntryCount()
                ? Optional.of(
                        "it removes %d of %d users and aliases".formatted(removedEntryCount, shape.getEntryCount()))
                : Optional.empty();
    }

    /** A chosen id names a new mailbox, so it does not continue a line without an id. */
    private static boolean keepsUser(UserIndex candidate, DirectoryEntry user) {
        if (!user.getIdMailbox().isEmpty()) {
            return candidate.findIdOwner(user.getIdMailbox()) != null;
        }
        DirectoryEntry next = candidate.findUser(user.getAddress());
        return next == null
                ? candidate.findIdOwner(user.getAddress()) != null
                : !AccountIds.isChosenIdMailbox(next.getIdMailbox());
    }

    /** For a file whose versions end without a line break. Whether an id was shortened is unknown. */
    private static boolean hasShortenedLastEntry(UserIndex candidate, UserIndex current) {
        DirectoryEntry last =
                candidate.streamEntries().reduce((_, later) -> later).orElseThrow();
        DirectoryEntry previous = current.findEntry(last.getAddress());
        return previous != null
                && previous.getPasswordHash().startsWith(last.getPasswordHash())
                && (last.getTargetsCount() < previous.getTargetsCount()
                        || last.getQuotaBytes() < previous.getQuotaBytes()
                        || (!last.getPasswordHash().isEmpty()
                                && !last.getPasswordHash().equals(previous.getPasswordHash()))
                        || (!previous.getIdMailbox().isEmpty()
                                && !previous.getIdMailbox().equals(last.getIdMailbox())));
    }
}

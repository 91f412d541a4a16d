package io.stageflow.mail.directory;

import io.stageflow.mail.proto.DirectoryEntry;
import io.stageflow.mail.proto.FileShape;
import io.stageflow.mail.proto.UserIndexSummary;
import io.stageflow.mail.registry.FileVersions;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.commons.codec.digest.MurmurHash3;

/**
 * Relates the entries of a new index to the versions that the node has loaded before. The result makes a user's absence
 * from an intermediate version visible, so no such version has to be kept until the registry is available.
 */
final class IndexSummarizer {
    private final List<UserIndex> predecessors;
    private final Set<Long> earlierDigests = new LinkedHashSet<>();
    private final UserIndexSummary previous;
    private long digest;
    private long entryCount;
    private long userCount;
    private long idCount;
    private long continuedUserCount;

    /** A user is unchanged if all {@code predecessors}, which end with the newest, have its line. */
    IndexSummarizer(List<UserIndex> predecessors, Collection<Long> knownEarlierDigests) {
        this.predecessors = predecessors;
        previous = predecessors.isEmpty()
                ? UserIndexSummary.getDefaultInstance()
                : predecessors.getLast().getSummary();
        earlierDigests.addAll(previous.getEarlierDigestsList());
        earlierDigests.addAll(knownEarlierDigests);
        predecessors.forEach(index -> earlierDigests.add(index.getSummary().getDigest()));
    }

    /** Whether two lines of one address have the same id or, without one, the same password hash. */
    static boolean isSameUser(DirectoryEntry user, DirectoryEntry other) {
        return user.getIdMailbox().equals(other.getIdMailbox())
                && (!user.getIdMailbox().isEmpty() || user.getPasswordHash().equals(other.getPasswordHash()));
    }

    /** Sets the first generation of a user. The digest depends on neither the order of entries nor comments. */
    void addEntry(DirectoryEntry.Builder builder) {
        DirectoryEntry entry = builder.clearLineNumber().build();
        digest += MurmurHash3.hash128x64(entry.toByteArray())[0];
        entryCount++;
        if (entry.getTargetsCount() == 0) {
            userCount++;
            idCount += entry.getIdMailbox().isEmpty() ? 0 : 1;
            builder.setFirstGeneration(findFirstGeneration(entry));
            continuedUserCount += builder.getFirstGeneration() <= previous.getGeneration() ? 1 : 0;
        }
    }

    long getIdCount() {
        return idCount;
    }

    UserIndexSummary.Builder createSummary(boolean endsWithLineBreak) {
        return UserIndexSummary.newBuilder()
                .setGeneration(previous.getGeneration()
                        + (continuedUserCount < userCount || digest != previous.getDigest() ? 1 : 0))
                .setDigest(digest)
                .setContinuedUserCount(continuedUserCount)
                .setShape(FileShape.newBuilder()
                        .setUserCount(userCount)
                        .setEntryCount(entryCount)
                        .setEndsWithLineBreak(endsWithLineBreak))
                .addAllEarlierDigests(earlierDigests.stream()
                        .skip(Math.max(0, earlierDigests.size() - FileVersions.MAX_VERSION_COUNT))
                        .toList());
    }

    private long findFirstGeneration(DirectoryEntry user) {
        long generation = previous.getGeneration() + 1;
        for (UserIndex predecessor : predecessors) {
            DirectoryEntry previousUser = predecessor.findUser(user.getAddress());
            if (previousUser == null || !isSameUser(user, previousUser)) {
                return previous.getGeneration() + 1;
            }
            generation = previousUser.getFirstGeneration();
        }
        return generation;
    }
}

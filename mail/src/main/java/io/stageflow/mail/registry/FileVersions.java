package io.stageflow.mail.registry;

import io.stageflow.mail.proto.FileVersion;
import io.stageflow.mail.proto.RegistryRoot;
import io.stageflow.mail.proto.UserIndexSummary;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * An immutable copy of the last versions of the user file. Each has one epoch in the whole cluster, and they are
 * partially ordered by the sequence in which nodes have loaded them. The order decides which files are held, and which
 * reports are repetitions. It never gives a user a mailbox.
 */
public final class FileVersions {
    public static final int MAX_VERSION_COUNT = 1000;
    private static final long EPOCHS_PER_LOSS_GENERATION = 1L << 32;

    private final Map<Long, FileVersion> versionsByEpoch = new LinkedHashMap<>();

    private FileVersions(List<FileVersion> versions) {
        versions.forEach(version -> versionsByEpoch.put(version.getEpoch(), version));
    }

    public static FileVersions readVersions(AccountRegistry registry) {
        return new FileVersions(registry.readRoot().getFileVersionsList());
    }

    /**
     * Records that this node has loaded {@code summary} after the version {@code previousEpoch}, which is 0 for its
     * first one. Returns the epoch of {@code summary}. Idempotent.
     */
    public static long addVersion(
            AccountRegistry registry, UserIndexSummary summary, long previousEpoch, boolean isUnchanged) {
        // The histories of addresses may have epochs that a double loss has removed from the root.
        long minEpoch = registry.getRegister("").readLossGeneration() * EPOCHS_PER_LOSS_GENERATION;
        RegistryRoot newRoot = registry.updateRoot(root -> {
            Optional<FileVersion> known = new FileVersions(root.getFileVersionsList())
                    .findNextVersion(summary.getDigest(), previousEpoch, isUnchanged);
            if (known.isEmpty() && root.getFileVersionsCount() >= MAX_VERSION_COUNT) {
                root.removeFileVersions(0);
            }
            FileVersion.Builder version = known.isPresent()
                    ? root.getFileVersionsBuilder(root.getFileVersionsList().indexOf(known.get()))
                    : root.setEpoch(Math.max(root.getEpoch(), minEpoch) + 1)
                            .addFileVersionsBuilder()
                            .setEpoch(root.getEpoch())
                            .setDigest(summary.getDigest());
            version.setShape(summary.getShape());
            if (previousEpoch != 0
                    && previousEpoch != version.getEpoch()
                    && !version.getParentEpochsList().contains(previousEpoch)) {
                version.addParentEpochs(previousEpoch);
            }
        });
        return new FileVersions(newRoot.getFileVersionsList())
                .findNextVersion(summary.getDigest(), previousEpoch, isUnchanged)
                .orElseThrow()
                .getEpoch();
    }

    public Optional<FileVersion> findLastVersion(long digest) {
        return findLast(version -> version.getDigest() == digest);
    }

    /** Returns the result of the last edit. A node's first file may be of any age. */
    public Optional<FileVersion> findNewestVersion() {
        return findLast(version -> version.getParentEpochsCount() > 0)
                .or(() -> versionsByEpoch.values().stream().findFirst());
    }

    public boolean hasSuccessor(FileVersion version) {
        return findLast(other -> other.getParentEpochsList().contains(version.getEpoch()))
                .isPresent();
    }

    /** Whether a node that can hold a file has accepted the content {@code digest} after the version {@code epoch}. */
    public boolean isAcceptedAfter(long digest, long epoch) {
        return findLast(version ->
                        version.getDigest() == digest && version.hasShape() && precedes(epoch, version.getEpoch()))
                .isPresent();
    }

    /** Returns the digests of the version {@code epoch} and its ancestors, oldest first. */
    public List<Long> listDigestsUpTo(long epoch) {
        Set<Long> ancestors = collectAncestors(epoch);
        return versionsByEpoch.values().stream()
                .filter(version -> ancestors.contains(version.getEpoch()))
                .map(FileVersion::getDigest)
                .toList();
    }

    /** Whether the version {@code epoch} has the changes of {@code changeEpoch}, which may name no version. */
    boolean includesChange(long epoch, long changeEpoch) {
        return versionsByEpoch.containsKey(changeEpoch)
                ? collectAncestors(epoch).contains(changeEpoch)
                : changeEpoch <= epoch;
    }

    boolean precedes(long earlierEpoch, long laterEpoch) {
        return earlierEpoch != laterEpoch && collectAncestors(laterEpoch).contains(earlierEpoch);
    }

    /** Returns the last version with the content of {@code epoch}: a node cannot notice an edit and its reversal. */
    long findLatestEpoch(long epoch) {
        return Optional.ofNullable(versionsByEpoch.get(epoch))
                .flatMap(version -> findLastVersion(version.getDigest()))
                .map(FileVersion::getEpoch)
                .orElse(epoch);
    }

    private Optional<FileVersion> findNextVersion(long digest, long previousEpoch, boolean isUnchanged) {
        if (previousEpoch == 0) {
            return findLastVersion(digest);
        }
        Set<Long> ancestors = collectAncestors(previousEpoch);
        return versionsByEpoch.values().stream()
                .filter(version -> version.getDigest() == digest
                        && (!ancestors.contains(version.getEpoch())
                                || (isUnchanged && version.getEpoch() == previousEpoch)))
                .findFirst();
    }

    private Optional<FileVersion> findLast(Predicate<FileVersion> condition) {
        return versionsByEpoch.values().stream().filter(condition).reduce((_, later) -> later);
    }

    /** Returns {@code epoch} and its ancestors. */
    private Set<Long> collectAncestors(long epoch) {
        Set<Long> ancestors = new HashSet<>();
        for (Deque<Long> pending = new ArrayDeque<>(List.of(epoch)); !pending.isEmpty(); pending.remove()) {
            if (ancestors.add(pending.element()) && versionsByEpoch.containsKey(pending.element())) {
                pending.addAll(versionsByEpoch.get(pending.element()).getParentEpochsList());
            }
        }
        return ancestors;
    }
}

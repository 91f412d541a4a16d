package io.stageflow.mail.registry;

import io.stageflow.mail.proto.FileVersion;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * An immutable copy of the recorded versions of the user file, which are partially ordered. An epoch names a version.
 */
final class VersionGraph {
    private final Map<Long, FileVersion> versionsByEpoch = new LinkedHashMap<>();

    VersionGraph(List<FileVersion> versions) {
        versions.forEach(version -> versionsByEpoch.put(version.getEpoch(), version));
    }

    Optional<FileVersion> findVersion(long epoch) {
        return Optional.ofNullable(versionsByEpoch.get(epoch));
    }

    /** Returns the versions that have the content {@code digest}, oldest first. */
    Stream<FileVersion> streamVersions(long digest) {
        return versionsByEpoch.values().stream().filter(version -> version.getDigest() == digest);
    }

    /** Whether no node is known to have loaded a version that may be newer than that of {@code epoch}. */
    boolean isNewest(long epoch) {
        return findVersion(epoch).filter(version -> !version.getIsUnordered()).isPresent()
                && versionsByEpoch.values().stream()
                        .noneMatch(version -> version.getParentEpochsList().contains(epoch)
                                || (version.getEpoch() > epoch
                                        && version.getParentEpochsCount() > 0
                                        && !version.getIsUnordered()
                                        && !isOrdered(version.getEpoch(), epoch)));
    }

    /** Whether {@code earlierEpoch} is {@code laterEpoch} or one of its ancestors. */
    boolean isOrdered(long earlierEpoch, long laterEpoch) {
        return collectAncestors(List.of(laterEpoch)).contains(earlierEpoch);
    }

    /** Returns {@code epochs} and their ancestors. */
    Set<Long> collectAncestors(Collection<Long> epochs) {
        Set<Long> ancestors = new HashSet<>();
        for (Deque<Long> pending = new ArrayDeque<>(epochs); !pending.isEmpty(); pending.remove()) {
            if (ancestors.add(pending.element())) {
                findVersion(pending.element()).ifPresent(version -> pending.addAll(version.getParentEpochsList()));
            }
        }
        return ancestors;
    }
}

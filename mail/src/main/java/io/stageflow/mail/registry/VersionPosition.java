package io.stageflow.mail.registry;

import io.stageflow.mail.proto.FileVersion;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The position of a node's user file among the recorded versions. It orders the file and the epoch of a change, which
 * may also be neither before nor after it. Immutable.
 */
public final class VersionPosition {
    final VersionGraph graph;
    final long digest;
    /** See {@code FileVersion.base_epoch}. */
    final long baseEpoch;

    private final long epoch;
    private final Set<Long> ancestors;

    /** The node had {@code previous} before {@code version}, whether or not {@code graph} has that edge. */
    VersionPosition(VersionGraph graph, FileVersion version, @Nullable VersionPosition previous) {
        this.graph = graph;
        this.digest = version.getDigest();
        this.epoch = version.getEpoch();
        this.ancestors = graph.collectAncestors(previous == null ? List.of(epoch) : List.of(epoch, previous.epoch));
        this.baseEpoch = ancestors.stream()
                .flatMap(ancestor -> graph.findVersion(ancestor).stream())
                .mapToLong(FileVersion::getBaseEpoch)
                .reduce(previous == null ? 0 : previous.baseEpoch, Math::max);
    }

    public long getEpoch() {
        return epoch;
    }

    /** Whether the cluster has other versions, and no node has compared this one with any of them. */
    public boolean hasUnknownDifferences() {
        return graph.findVersion(epoch)
                .filter(version -> version.getIsUnordered() && version.getParentEpochsCount() == 0)
                .isPresent();
    }

    /** Whether this version includes the changes of {@code changeEpoch}. */
    boolean includesChange(long changeEpoch) {
        return ancestors.contains(changeEpoch)
                || (changeEpoch <= baseEpoch && graph.findVersion(changeEpoch).isEmpty());
    }

    /** Whether this version lacks the changes of {@code changeEpoch}, and is known to have existed before them. */
    boolean precedesChange(long changeEpoch) {
        return !includesChange(changeEpoch) && (epoch < changeEpoch || graph.isOrdered(epoch, changeEpoch));
    }
}

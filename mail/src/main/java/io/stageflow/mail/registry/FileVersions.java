package io.stageflow.mail.registry;

import io.stageflow.mail.proto.FileVersion;
import io.stageflow.mail.proto.RegistryRoot;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Gives each version of the user file one epoch in the whole cluster. A version is identified by a digest of its
 * content, and ordered only by the sequence in which nodes have loaded it, never by the time at which they report it.
 * Methods block. Thread-safe.
 */
public record FileVersions(AccountRegistry registry) {
    private static final int MAX_VERSION_COUNT = 1000;
    private static final long EPOCHS_PER_LOSS_GENERATION = 1L << 32;

    /**
     * Returns the position of a version that this node has recorded with {@code storedEpoch}. The registry lacks it if
     * an earlier release recorded it, or if it is older than the retained versions.
     */
    public VersionPosition locateStoredVersion(long digest, long storedEpoch) {
        skipLostEpochs();
        VersionGraph graph = createGraph(registry.updateRoot(root -> {
            Optional<FileVersion> stored = findStoredVersion(createGraph(root.build()), digest, storedEpoch);
            long baseEpoch = Math.min(storedEpoch, root.getEpoch());
            if (stored.isEmpty()) {
                appendVersion(root, digest).setBaseEpoch(baseEpoch).setIsRecorded(true);
            } else if (stored.get().getEpoch() != storedEpoch && stored.get().getBaseEpoch() < baseEpoch) {
                getBuilder(root, stored.get()).setBaseEpoch(baseEpoch);
            }
        }));
        return new VersionPosition(
                graph, findStoredVersion(graph, digest, storedEpoch).orElseThrow(), null);
    }

    /**
     * Returns the position of the version that this node has loaded after {@code previous}. The caller records the
     * differences and then calls {@link #completeVersion}.
     *
     * <p>A node that has missed a version sees other differences than the operator made. Unless {@code isWaitOver}, the
     * result is then empty until another node has recorded the new version.
     */
    public Optional<VersionPosition> startVersion(long digest, @Nullable VersionPosition previous, boolean isWaitOver) {
        if (previous != null && previous.digest == digest) {
            return Optional.of(previous);
        }
        skipLostEpochs();
        VersionGraph graph = createGraph(registry.updateRoot(root -> {
            VersionGraph current = createGraph(root.build());
            if (findNextVersion(current, digest, previous).isPresent()) {
                return;
            }
            if (previous == null) {
                // A file that differs from those of all other nodes may be of any age.
                boolean isFirst = root.getFileVersionsCount() == 0;
                appendVersion(root, digest)
                        .setBaseEpoch(isFirst ? root.getEpoch() : 0)
                        .setIsUnordered(!isFirst)
                        .setIsRecorded(true);
            } else if (current.isNewest(previous.getEpoch())) {
                appendVersion(root, digest).addParentEpochs(previous.getEpoch()).setBaseEpoch(root.getEpoch());
            } else if (isWaitOver) {
                // After two timeouts, assume that the nodes with the other versions are lost.
                appendVersion(root, digest)
                        .addParentEpochs(previous.getEpoch())
                        .setBaseEpoch(previous.baseEpoch)
                        .setIsUnordered(current.findVersion(previous.getEpoch())
                                .filter(FileVersion::getIsUnordered)
                                .isEmpty());
            }
        }));
        return findNextVersion(graph, digest, previous)
                .filter(version -> version.getIsRecorded()
                        || isWaitOver
                        || (previous != null && version.getParentEpochsList().contains(previous.getEpoch())))
                .map(version -> new VersionPosition(graph, version, previous));
    }

    /** Records that this node served the version at {@code position} before the registry existed. */
    public void reportEarlierUse(VersionPosition position) {
        registry.updateRoot(root -> createGraph(root.build())
                .findVersion(position.getEpoch())
                .ifPresent(version -> getBuilder(root, version).setPredatesRegistry(true)));
    }

    public long readEpoch() {
        return registry.readRoot().getEpoch();
    }

    /** Whether a recorded version with an epoch above {@code epoch} has one of the {@code digests}. */
    public boolean hasRecordedAny(List<Long> digests, long epoch) {
        return registry.readRoot().getFileVersionsList().stream()
                .anyMatch(version ->
                        version.getEpoch() > epoch && version.getIsRecorded() && digests.contains(version.getDigest()));
    }

    /** Publishes that the differences from {@code previous} to {@code position} are recorded. */
    public void completeVersion(VersionPosition position, VersionPosition previous) {
        long epoch = position.getEpoch();
        registry.updateRoot(root -> {
            VersionGraph graph = createGraph(root.build());
            graph.findVersion(epoch).ifPresent(version -> {
                FileVersion.Builder builder = getBuilder(root, version).setIsRecorded(true);
                if (!graph.isOrdered(previous.getEpoch(), epoch) && !graph.isOrdered(epoch, previous.getEpoch())) {
                    builder.addParentEpochs(previous.getEpoch());
                    builder.setIsUnordered(version.getIsUnordered() && !graph.isNewest(previous.getEpoch()));
                }
            });
        });
    }

    /**
     * Reads the position of the newest recorded version that has the content of {@code position}. A node cannot notice
     * that it has missed an edit and its reversal.
     */
    public VersionPosition findLatestPosition(VersionPosition position) {
        VersionGraph graph = createGraph(registry.readRoot());
        return graph.streamVersions(position.digest)
                .filter(FileVersion::getIsRecorded)
                .reduce((_, later) -> later)
                .map(version -> new VersionPosition(graph, version, position))
                .orElse(position);
    }

    /** The histories of addresses may have epochs that a double loss has removed from the root. */
    private void skipLostEpochs() {
        long minEpoch = registry.getRegister("").readLossGeneration() * EPOCHS_PER_LOSS_GENERATION;
        if (minEpoch > 0) {
            registry.updateRoot(root -> root.setEpoch(Math.max(root.getEpoch(), minEpoch)));
        }
    }

    /** Of several versions with one content, the oldest is the one whose differences undo no later change. */
    private static Optional<FileVersion> findNextVersion(
            VersionGraph graph, long digest, @Nullable VersionPosition previous) {
        return graph.streamVersions(digest)
                .filter(version -> previous == null || !graph.isOrdered(version.getEpoch(), previous.getEpoch()))
                .findFirst();
    }

    private static Optional<FileVersion> findStoredVersion(VersionGraph graph, long digest, long storedEpoch) {
        return graph.streamVersions(digest)
                .reduce((earlier, later) -> later.getEpoch() <= storedEpoch ? later : earlier);
    }

    private static FileVersion.Builder appendVersion(RegistryRoot.Builder root, long digest) {
        if (root.getFileVersionsCount() >= MAX_VERSION_COUNT) {
            root.removeFileVersions(0);
        }
        root.setEpoch(root.getEpoch() + 1);
        return root.addFileVersionsBuilder().setEpoch(root.getEpoch()).setDigest(digest);
    }

    private static FileVersion.Builder getBuilder(RegistryRoot.Builder root, FileVersion version) {
        List<FileVersion> versions = root.getFileVersionsList();
        return root.getFileVersionsBuilder(versions.indexOf(version));
    }

    private static VersionGraph createGraph(RegistryRoot root) {
        return new VersionGraph(root.getFileVersionsList());
    }
}

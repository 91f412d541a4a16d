package io.stageflow.cluster.partition;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.keyed.proto.FeedPage;
import io.stageflow.cluster.keyed.proto.FeedPosition;
import io.stageflow.cluster.keyed.proto.FeedQuery;
import io.stageflow.cluster.keyed.proto.StoredChange;
import io.stageflow.cluster.membership.Partitioning;
import io.stageflow.core.graph.ChangeFeed;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Merges the changes of all partitions into one page of the change feed. Owned by the event loop. */
final class FeedRead {
    private static final int ROUND_SIZE_BYTES = 1 << 20;
    private static final int MAX_PARTITION_SIZE_BYTES = 64 << 10;

    private final Partitioning partitioning;
    private final BiFunction<Integer, FeedQuery, CompletableFuture<Optional<FeedPage>>> queryPartition;
    private final List<FeedPosition> positions;
    private final List<ChangeFeed.Change> changes = new ArrayList<>();
    private final Set<ChangeFeed.Gap> gaps = EnumSet.noneOf(ChangeFeed.Gap.class);
    private final Set<Integer> unavailableIds = new HashSet<>();

    /** The partitions that were read to their end, which follows their handovers in {@link #partitioning}. */
    private final Set<Integer> finishedIds = new HashSet<>();

    /** {@code queryPartition} is linearizable, and gives no page if the partition is unavailable. */
    FeedRead(
            Partitioning partitioning,
            List<FeedPosition> cursor,
            BiFunction<Integer, FeedQuery, CompletableFuture<Optional<FeedPage>>> queryPartition) {
        this.partitioning = partitioning;
        this.queryPartition = queryPartition;
        this.positions = new ArrayList<>(cursor);
        positions.addAll(Collections.nCopies(
                Math.max(0, partitioning.count() - cursor.size()), FeedPosition.getDefaultInstance()));
    }

    /** A second round divides the size among the partitions with a backlog, so that a busy one keeps up. */
    CompletableFuture<Void> readPartitions(List<Integer> partitionIds) {
        return runRound(partitionIds)
                .thenCompose(_ -> runRound(partitionIds.stream()
                        .filter(id -> !finishedIds.contains(id) && !unavailableIds.contains(id))
                        .toList()));
    }

    boolean isEmpty() {
        return changes.isEmpty() && gaps.isEmpty();
    }

    ChangeFeed.Page createPage() {
        return new ChangeFeed.Page(changes, FeedCursors.encodeCursor(positions), gaps, unavailableIds.size());
    }

    private CompletableFuture<Void> runRound(List<Integer> partitionIds) {
        int maxSizeBytes = Math.min(MAX_PARTITION_SIZE_BYTES, ROUND_SIZE_BYTES / Math.max(1, partitionIds.size()));
        List<CompletableFuture<Optional<FeedPage>>> pages = partitionIds.stream()
                .map(id -> queryPartition.apply(
                        id,
                        FeedQuery.newBuilder()
                                .setPosition(positions.get(id))
                                .setMaxSizeBytes(maxSizeBytes)
                                .build()))
                .toList();
        return Futures.collectResults(pages).thenAccept(results -> {
            // A parent has a lower id than its child, so its changes come first.
            for (int index = 0; index < results.size(); index++) {
                int partitionId = partitionIds.get(index);
                results.get(index)
                        .ifPresentOrElse(page -> addPage(partitionId, page), () -> unavailableIds.add(partitionId));
            }
        });
    }

    private void addPage(int partitionId, FeedPage page) {
        if (page.getIsStopped()) {
            throw new ChangeFeed.StoppedException();
        }
        if (awaitsParent(partitionId, page)) {
            return;
        }
        if (page.getIsExpired()) {
            gaps.add(ChangeFeed.Gap.EXPIRED);
        }
        if (page.getIsInvalidated()) {
            gaps.add(ChangeFeed.Gap.INVALIDATED);
        }
        FeedPosition end = page.getPosition();
        String idPrefix =
                Long.toHexString(end.getStartId()) + "." + partitionId + "." + end.getOutputGeneration() + ".";
        long sequence = end.getSequence() - page.getChangesCount();
        for (StoredChange change : page.getChangesList()) {
            sequence++;
            changes.add(new ChangeFeed.Change(
                    idPrefix + sequence, change.getKey(), change.getValue().toByteArray()));
        }
        positions.set(partitionId, end);
        if (end.getSequence() == page.getLastSequence()) {
            finishedIds.add(partitionId);
        }
    }

    /**
     * Whether the parent may have unread changes of this partition's keys. After a loss it can end below the origin.
     */
    private boolean awaitsParent(int partitionId, FeedPage page) {
        if (partitionId < partitioning.rootCount() || positions.get(partitionId).getStartId() != 0) {
            return false;
        }
        int parentId = partitioning.getParentId(partitionId);
        FeedPosition parent = positions.get(parentId);
        return parent.getStartId() == 0
                || (parent.getSequence() < page.getOriginSequence() && !finishedIds.contains(parentId));
    }
}

package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.proto.BlockDigest;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Lists the blocks of the index whose bytes the segment files have too. Owned by the event loop. */
public final class StoredBlocks {
    private static final int SAMPLE_PAGE_SIZE = 32;

    private final NodeEnvironment environment;
    private final SegmentFiles segments;
    private final LogIndex index;
    private final SegmentReader reader;
    private final TaskExecutor readExecutor;
    private @Nullable CompletableFuture<Void> sampled;

    StoredBlocks(
            NodeEnvironment environment,
            SegmentFiles segments,
            LogIndex index,
            SegmentReader reader,
            TaskExecutor readExecutor) {
        this.environment = environment;
        this.segments = segments;
        this.index = index;
        this.reader = reader;
        this.readExecutor = readExecutor;
    }

    /**
     * Returns the first {@code maxCount} blocks that start in a range of index keys. Returns none while the index
     * refers to a damaged segment, because any block may have a batch there.
     */
    public CompletableFuture<List<BlockDigest>> listBlocks(byte[] startKey, byte[] endKey, int maxCount) {
        return sampleSegmentsOnce()
                .thenCompose(_ -> readExecutor.submit(
                        Priority.CATCH_UP,
                        () -> segments.getDamagedSegmentIds().stream()
                                        .anyMatch(segmentId ->
                                                index.getUsage(segmentId).liveBytes() > 0)
                                ? List.of()
                                : index.listBlocks(startKey, endKey, maxCount)));
    }

    private CompletableFuture<Void> sampleSegmentsOnce() {
        if (sampled == null || sampled.isCompletedExceptionally()) {
            AtomicLong nextSegmentId = new AtomicLong();
            sampled = Futures.repeatWhileTrue(
                    environment,
                    () -> readExecutor
                            .submit(
                                    Priority.CATCH_UP,
                                    () -> reader.sampleSegments(nextSegmentId.get(), SAMPLE_PAGE_SIZE))
                            .thenApply(segmentIds -> {
                                segmentIds.forEach(segmentId -> nextSegmentId.set(segmentId + 1));
                                return segmentIds.size() == SAMPLE_PAGE_SIZE;
                            }));
        }
        return sampled;
    }
}

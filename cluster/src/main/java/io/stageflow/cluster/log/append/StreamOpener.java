package io.stageflow.cluster.log.append;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.proto.StreamState;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.PeerTable;
import io.stageflow.cluster.log.store.StreamTable.KnownStream;
import io.stageflow.cluster.membership.FormatVersions;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stream open for this node, without asking another node. Owned by the event loop.
 *
 * <p>An epoch exceeds the wall clock and every epoch that this node knows, and ends in random bits. It is therefore
 * unique, but after the loss of both disk and clock it can be lower than an earlier one. Only progress depends on the
 * order: a node that learns of a higher epoch of its own opens a stream above it.
 *
 * <p>A node without a slot has a stream without copysets, which only identifies its commands.
 */
public final class StreamOpener {
    private static final int RANDOM_BIT_COUNT = 25;

    /**
     * Sessions pause at a change of stream. After gaining a copyset, nodes therefore change at different times, and
     * after the leaders have moved.
     */
    private static final long MIN_GROWTH_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

    private final LogContext context;
    private final PeerTable.Peer self;
    private final OrderedStreamOpener orderedOpener;

    /** Null until this process has opened an unordered stream. */
    private @Nullable KnownStream unorderedStream;

    private @Nullable Long growthDeadlineNanos;

    public StreamOpener(LogContext context) {
        this.context = context;
        this.self = context.peers().getPeer(context.getNodeId());
        this.orderedOpener = new OrderedStreamOpener(context, this::canKeepStream);
        self.currentEpoch = 0;
    }

    /** Returns the stream that takes records. */
    public @Nullable KnownStream getCurrentStream() {
        if (unorderedStream == null) {
            return orderedOpener.getCurrentStream();
        }
        return unorderedStream.isFenced || unorderedStream.copysetIds.isEmpty() ? null : unorderedStream;
    }

    public @Nullable StreamId getCommandStreamId() {
        if (unorderedStream == null) {
            return orderedOpener.getCommandStreamId();
        }
        return unorderedStream.isFenced ? null : unorderedStream.streamId;
    }

    /** Returns the highest ordered epoch that this process has opened, below which it knows all streams, or 0. */
    public long getLastOrderedEpoch() {
        return orderedOpener.getLastOpenedEpoch();
    }

    /** Opens a stream, at once or at a later call, unless the current one has exactly {@code copysetIds}. */
    public void ensureStream(List<Integer> copysetIds) {
        KnownStream last = context.streams().findLastStream(context.getNodeId());
        long lastEpoch = last == null ? 0 : last.streamId.epoch();
        // A rolled-back disk can have an older map than the cluster.
        if (context.getMap().formatVersion() < FormatVersions.LOG_EXCLUSIONS && !StreamId.isUnordered(lastEpoch)) {
            orderedOpener.ensureStream(copysetIds);
            return;
        }
        KnownStream stream = unorderedStream == null ? orderedOpener.getCurrentStream() : unorderedStream;
        if (stream != null && !stream.isFenced && stream.equals(last) && canKeepStream(stream, copysetIds)) {
            return;
        }
        // The catch-up reports earlier epochs, so a starting node awaits it unless it may never end.
        if (!orderedOpener.isOpening()
                && (stream != null
                        || copysetIds.isEmpty()
                        || !self.readyCopysetIds.isEmpty()
                        || context.hasSilentPartner())) {
            growthDeadlineNanos = null;
            self.currentEpoch = generateEpoch(lastEpoch);
            unorderedStream = context.streams()
                    .addOwnStream(StreamState.newBuilder()
                            .setNodeId(context.getNodeId())
                            .setEpoch(self.currentEpoch)
                            .addAllCopysetIds(copysetIds)
                            .build());
            // Appends need not wait: their holders store the stream too, and a failed write is repeated.
            Futures.handleResult(
                    context.environment(), context.streams().persistStream(unorderedStream), _ -> {}, _ -> {});
        }
    }

    /**
     * The process that opened the last ordered stream ends it, because only it knows that all earlier ones are closed.
     */
    private boolean canKeepStream(KnownStream stream, List<Integer> copysetIds) {
        boolean isOutdated = !StreamId.isUnordered(stream.streamId.epoch())
                && context.getMap().formatVersion() >= FormatVersions.LOG_EXCLUSIONS;
        if (stream.copysetIds.equals(copysetIds) && !isOutdated) {
            growthDeadlineNanos = null;
            return true;
        }
        if (growthDeadlineNanos == null) {
            growthDeadlineNanos = context.getNanoTime()
                    + context.environment().getRandom().nextLong(MIN_GROWTH_DELAY_NANOS, 4 * MIN_GROWTH_DELAY_NANOS);
        }
        return !stream.copysetIds.isEmpty()
                && copysetIds.containsAll(stream.copysetIds)
                && context.getNanoTime() - growthDeadlineNanos < 0;
    }

    private long generateEpoch(long lastEpoch) {
        long counter = Math.max(
                (Math.max(0, lastEpoch - StreamId.MIN_UNORDERED_EPOCH) >> RANDOM_BIT_COUNT) + 1,
                // Whatever the clock says, epochs keep the 18 digits that the names in an archive allow.
                Math.min(context.environment().getEventLoop().getEpochMillis() / 1000, 1L << 32));
        return StreamId.MIN_UNORDERED_EPOCH
                | counter << RANDOM_BIT_COUNT
                | context.environment().getRandom().nextInt(1 << RANDOM_BIT_COUNT);
    }
}

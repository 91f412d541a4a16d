package io.stageflow.cluster.log.append;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.proto.StreamExchange;
import io.stageflow.cluster.log.proto.StreamState;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.PeerTable;
import io.stageflow.cluster.log.store.StreamTable.KnownStream;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.graph.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a stream open while the cluster has nodes of release b4d3e84c, whose partitions close all lower epochs with a
 * stream. Owned by the event loop.
 *
 * <p>A stream is registered on a majority of the partners before its first append, and a new epoch exceeds all that a
 * majority knows. Epochs therefore increase even if this node loses its disk and its clock. An epoch also exceeds the
 * wall clock and ends in random bits, which covers the loss of the partners' disks too.
 */
final class OrderedStreamOpener {
    private static final int RANDOM_BIT_COUNT = 16;
    private static final Duration FORMER_PARTNER_TIMEOUT = Duration.ofSeconds(2);

    private final LogContext context;
    private final PeerTable.Peer self;
    private final BiPredicate<KnownStream, List<Integer>> canKeepStream;
    private @Nullable KnownStream currentStream;

    /** Identifies commands while this node can open no stream. It has no records, so no partner registers it. */
    private @Nullable StreamId commandOnlyStreamId;

    private boolean isOpening;
    private long lastOpenedEpoch;

    OrderedStreamOpener(LogContext context, BiPredicate<KnownStream, List<Integer>> canKeepStream) {
        this.context = context;
        this.self = context.peers().getPeer(context.getNodeId());
        this.canKeepStream = canKeepStream;
    }

    boolean isOpening() {
        return isOpening;
    }

    long getLastOpenedEpoch() {
        return lastOpenedEpoch;
    }

    @Nullable
    KnownStream getCurrentStream() {
        return currentStream == null || currentStream.isFenced ? null : currentStream;
    }

    @Nullable
    StreamId getCommandStreamId() {
        KnownStream stream = getCurrentStream();
        return stream == null ? commandOnlyStreamId : stream.streamId;
    }

    /** Opens a stream, at once or at a later call, unless the current one has exactly {@code copysetIds}. */
    void ensureStream(List<Integer> copysetIds) {
        if (getCommandStreamId() == null && context.hasSilentPartner()) {
            commandOnlyStreamId = createCommandOnlyStreamId();
        }
        if (isOpening) {
            return;
        }
        if (self.readyCopysetIds.isEmpty()) {
            if (self.currentEpoch != 0 || (copysetIds.isEmpty() && commandOnlyStreamId == null)) {
                supersedeStream();
            }
            return;
        }
        KnownStream stream = getCurrentStream();
        if (stream != null && stream.streamId.epoch() == self.currentEpoch && canKeepStream.test(stream, copysetIds)) {
            return;
        }
        isOpening = true;
        CompletableFuture<KnownStream> opened = askFormerPartners()
                .thenCompose(_ -> exchangeWithMajority(List.of()))
                .thenCompose(_ -> {
                    if (listOwnStreams().stream().anyMatch(own -> StreamId.isUnordered(own.streamId.epoch()))) {
                        throw new UnavailableException("this node has had an unordered stream, so its map is outdated");
                    }
                    KnownStream candidate = selectCandidate(copysetIds);
                    return exchangeWithMajority(List.of(candidate.encodeState()))
                            .thenApply(_ -> candidate);
                });
        Futures.handleResult(
                context.environment(),
                opened.whenComplete((_, _) -> isOpening = false),
                candidate -> {
                    currentStream = candidate;
                    lastOpenedEpoch = candidate.streamId.epoch();
                    commandOnlyStreamId = null;
                },
                _ -> {});
    }

    /**
     * A node without a slot gets no heartbeats, so it would never learn that its former partners have fenced its
     * stream. Resetting {@code currentEpoch} makes this node seal the stream too, which ends every pending append.
     */
    private void supersedeStream() {
        currentStream = null;
        self.currentEpoch = 0;
        commandOnlyStreamId = createCommandOnlyStreamId();
    }

    private StreamId createCommandOnlyStreamId() {
        List<KnownStream> ownStreams = listOwnStreams();
        return new StreamId(
                context.getNodeId(),
                generateEpoch(
                        ownStreams.isEmpty() ? 0 : ownStreams.getLast().streamId.epoch()));
    }

    /** Every node remembers a stream for ever, so a failed registration is repeated with the same one. */
    private KnownStream selectCandidate(List<Integer> copysetIds) {
        List<KnownStream> earlierStreams = listOwnStreams();
        if (earlierStreams.isEmpty()) {
            return createStream(copysetIds, 0);
        }
        KnownStream last = earlierStreams.getLast();
        boolean isReusable = last.streamId.epoch() == self.currentEpoch
                && !last.equals(currentStream)
                && !last.isFenced
                && last.copysetIds.equals(copysetIds);
        return isReusable ? last : createStream(copysetIds, last.streamId.epoch());
    }

    private List<KnownStream> listOwnStreams() {
        return context.streams().listStreams(stream -> stream.streamId.nodeId() == context.getNodeId());
    }

    private long generateEpoch(long lastEpoch) {
        long counter = Math.max(
                (lastEpoch >> RANDOM_BIT_COUNT) + 1,
                context.environment().getEventLoop().getEpochMillis() / 1000);
        return counter << RANDOM_BIT_COUNT | context.environment().getRandom().nextInt(1 << RANDOM_BIT_COUNT);
    }

    private KnownStream createStream(List<Integer> copysetIds, long lastEpoch) {
        self.currentEpoch = generateEpoch(lastEpoch);
        return context.streams()
                .addOwnStream(StreamState.newBuilder()
                        .setNodeId(context.getNodeId())
                        .setEpoch(self.currentEpoch)
                        .addAllCopysetIds(copysetIds)
                        .build());
    }

    /**
     * After slots have moved, the present partners may know none of this node's earlier streams. A process therefore
     * asks every node once, until two members of each copyset have answered or the timeout expires.
     */
    private CompletableFuture<Void> askFormerPartners() {
        ClusterMap map = context.getMap();
        if (self.currentEpoch != 0 || map.epoch() == 1) {
            return CompletableFuture.allOf();
        }
        StreamExchange request = StreamExchange.newBuilder()
                .setIncarnation(self.incarnation)
                .setWriterNodeId(context.getNodeId())
                .build();
        List<Integer> nodeIds = map.nodes().keySet().stream()
                .filter(nodeId -> !map.isLost(nodeId))
                .toList();
        return context.rpc()
                .callAll(
                        nodeIds,
                        LogMethods.EXCHANGE,
                        request,
                        FORMER_PARTNER_TIMEOUT,
                        responses -> map.copysets().stream()
                                .allMatch(copyset -> copyset.nodeIds().stream()
                                                .filter(responses::containsKey)
                                                .count()
                                        >= 2))
                .thenAccept(responses -> responses
                        .values()
                        .forEach(response -> response.getStreamsList().forEach(context.streams()::mergeState)));
    }

    private CompletableFuture<Void> exchangeWithMajority(List<StreamState> states) {
        List<Integer> partnerIds = context.getMap().listPartners(context.getNodeId()).stream()
                .filter(nodeId -> !context.isLost(nodeId))
                .toList();
        StreamExchange request = StreamExchange.newBuilder()
                .addAllStreams(states)
                .setIncarnation(self.incarnation)
                .setWriterNodeId(context.getNodeId())
                .build();
        Predicate<Map<Integer, StreamExchange>> isMajority = responses -> 2 * responses.size() > partnerIds.size();
        return context.rpc()
                .callAll(partnerIds, LogMethods.EXCHANGE, request, LogMethods.TIMEOUT, isMajority)
                .thenAccept(responses -> {
                    responses
                            .values()
                            .forEach(response -> response.getStreamsList().forEach(context.streams()::mergeState));
                    if (!isMajority.test(responses)) {
                        throw new UnavailableException(
                                "only nodeIds=" + responses.keySet() + " of partnerIds=" + partnerIds + " answered");
                    }
                });
    }
}

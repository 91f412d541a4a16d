package io.stageflow.cluster.log.store;

import com.google.protobuf.MessageLite;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.ReadResult;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.Exclusion;
import io.stageflow.cluster.log.proto.ReadResponse;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.scheduler.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** What all parts of one node's message log use. */
public record LogContext(
        NodeEnvironment environment,
        Rpc rpc,
        Membership membership,
        LogStore store,
        StreamTable streams,
        PeerTable peers,
        ExclusionTable exclusions,
        UnreadableSources unreadableSources,
        ArchiveTier archiveTier) {
    public int getNodeId() {
        return environment.getNodeId();
    }

    public PeerHealth getHealth() {
        return membership.getPeerHealth();
    }

    public ClusterMap getMap() {
        return membership.getMap();
    }

    /** {@code prefixSizes} is empty, or has the argument of {@link RecordCodec#truncateRecord} for each location. */
    public CompletableFuture<Packet<ReadResponse>> readLocalRecords(
            List<RecordLocation> locations, List<Integer> prefixSizes, Priority priority) {
        ReadResponse response = ReadResponse.newBuilder()
                .setMapEpoch(getMap().epoch())
                .addAllRepairedCopysetIds(peers.getPeer(getNodeId()).repairedCopysetIds)
                .build();
        return store.reader
                .readRecords(locations, priority)
                .thenCompose(results -> {
                    List<byte[]> records = new ArrayList<>(results.size());
                    for (int index = 0; index < results.size(); index++) {
                        records.add(explainAbsence(locations.get(index), results.get(index))
                                .toAttachment());
                    }
                    return truncateRecords(locations, records, prefixSizes, priority);
                })
                .thenApply(records -> new Packet<>(response, records));
    }

    /** Follows the read, because a node knows of an eviction before it deletes the record. */
    private ReadResult explainAbsence(RecordLocation location, ReadResult result) {
        return result instanceof ReadResult.Absence
                        && result != ReadResult.Absence.RECLAIMED
                        && streams.isEvicted(location.messageId())
                ? ReadResult.Absence.ARCHIVED
                : result;
    }

    private CompletableFuture<List<byte[]>> truncateRecords(
            List<RecordLocation> locations, List<byte[]> records, List<Integer> prefixSizes, Priority priority) {
        boolean exceedsPrefix = false;
        for (int index = 0; index < prefixSizes.size() && !exceedsPrefix; index++) {
            exceedsPrefix = records.get(index).length > prefixSizes.get(index);
        }
        if (!exceedsPrefix) {
            return CompletableFuture.completedFuture(records);
        }
        return store.readExecutor.submit(
                priority,
                () -> IntStream.range(0, records.size())
                        .mapToObj(index -> RecordCodec.truncateRecord(
                                locations.get(index).messageId(), records.get(index), prefixSizes.get(index)))
                        .toList());
    }

    public long getNanoTime() {
        return environment.getEventLoop().getNanoTime();
    }

    public EventLoop.Timer schedule(long delayNanos, Runnable task) {
        return environment.getEventLoop().schedule(delayNanos, task);
    }

    /** Whether the node's data is gone for good, so that nobody waits for it. */
    public boolean isLost(int nodeId) {
        return getMap().isLost(nodeId);
    }

    /** Such a partner can keep this node from catching up, although partitions are available. */
    public boolean hasSilentPartner() {
        return getMap().listPartners(getNodeId()).stream().anyMatch(membership::isSuspected);
    }

    /**
     * Returns the process of {@code peerNodeId} with which this node can complete a pair, or 0 if there is none.
     * Sealing no longer fences a lost member, and this node's next process may not ask an excluded one.
     */
    public long getPairIncarnation(int copysetId, int peerNodeId) {
        return isLost(peerNodeId) || exclusions.isExcluded(copysetId, peerNodeId)
                ? 0
                : peers.getPeer(peerNodeId).incarnation;
    }

    /** Whether {@code memberNodeId} is known to exclude {@code otherNodeId}. */
    public boolean isExcludedBy(int copysetId, int memberNodeId, int otherNodeId) {
        if (memberNodeId == getNodeId()) {
            return exclusions.isExcluded(copysetId, otherNodeId);
        }
        for (Exclusion exclusion : peers.getPeer(memberNodeId).exclusions) {
            if (exclusion.getCopysetId() == copysetId && exclusion.getAbsentNodeId() == otherNodeId) {
                return true;
            }
        }
        return false;
    }

    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            int nodeId, RpcMethod<Q, R> method, Q request) {
        return rpc.call(nodeId, method, Packet.of(request), LogMethods.TIMEOUT).thenApply(Packet::message);
    }
}

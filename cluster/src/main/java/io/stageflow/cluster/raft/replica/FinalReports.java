package io.stageflow.cluster.raft.replica;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.raft.RaftMethods;
import io.stageflow.cluster.raft.group.RaftContext;
import io.stageflow.cluster.raft.proto.FinalReport;
import io.stageflow.cluster.raft.proto.FinalReportBatch;
import io.stageflow.cluster.raft.proto.GroupRequest;
import io.stageflow.cluster.rpc.Packet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets a node prove that its Raft logs are current after a clean stop, without a member that is down (I11). Owned by
 * the event loop.
 *
 * <p>The stopping process ends its participation in a group, and leaves its term and last position in the memory of one
 * other member, the witness. No later process takes part before it has probed the witness, because it needs either that
 * report or the answers of both members. The witness gives the report only to the first process that probes it, so no
 * process took part between the report's sender and its receiver. A second witness would break that.
 */
final class FinalReports {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** What this node holds as the witness of one process. */
    private static final class Registration {
        FinalReportBatch batch;

        @Nullable
        Long successorIncarnation;

        Registration(FinalReportBatch batch) {
            this.batch = batch;
        }
    }

    private final RaftContext context;
    private final Map<Integer, Replica> replicas;
    private final Map<Integer, Registration> registrationsByNodeId = new HashMap<>();

    FinalReports(RaftContext context, Map<Integer, Replica> replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    /**
     * Stops for good each replica whose group has one silent member, and sends its report to the other. Never fails.
     */
    CompletableFuture<Void> sendReports() {
        return Futures.awaitAll(replicas.keySet().stream()
                .flatMap(groupId -> findWitnessId(groupId).stream())
                .distinct()
                .map(witnessId -> sendBatch(witnessId, FinalReportBatch.newBuilder())
                        .thenCompose(response ->
                                stopReplicas(witnessId, response.message().getNonce()))
                        .thenCompose(batch -> sendBatch(witnessId, batch))
                        .handle((_, failure) -> failure == null))
                .toList());
    }

    /** The nonce keeps a delayed request from replacing a registration that has seen a later process. */
    FinalReportBatch storeBatch(int senderId, FinalReportBatch request) {
        Registration registration = registrationsByNodeId.get(senderId);
        if (registration == null || registration.batch.getIncarnation() != request.getIncarnation()) {
            registration = new Registration(FinalReportBatch.newBuilder()
                    .setIncarnation(request.getIncarnation())
                    .setNonce(context.environment.getRandom().nextLong() | 1)
                    .build());
            registrationsByNodeId.put(senderId, registration);
        } else if (registration.batch.getNonce() == request.getNonce()) {
            registration.batch = request;
        }
        return FinalReportBatch.newBuilder()
                .setNonce(registration.batch.getNonce())
                .build();
    }

    /** Must see every probe. Returns the report of the sender's immediate predecessor, if this node has it. */
    Optional<FinalReport> recordProbe(int senderId, GroupRequest probe) {
        Registration registration = registrationsByNodeId.get(senderId);
        if (registration == null || registration.batch.getIncarnation() == probe.getIncarnation()) {
            return Optional.empty();
        }
        if (registration.successorIncarnation != null && registration.successorIncarnation != probe.getIncarnation()) {
            registrationsByNodeId.remove(senderId);
            return Optional.empty();
        }
        registration.successorIncarnation = probe.getIncarnation();
        return Optional.ofNullable(registration.batch.getReportsMap().get(probe.getGroupId()));
    }

    private Optional<Integer> findWitnessId(int groupId) {
        ClusterMap map = context.membership.getMap();
        if (map.formatVersion() < FormatVersions.FORMAT_2 || groupId >= map.getPartitionCount()) {
            return Optional.empty();
        }
        Copyset copyset = map.getGroupCopyset(groupId);
        List<Integer> answeringIds = copyset.nodeIds().stream()
                .filter(nodeId -> nodeId != context.nodeId && !context.membership.isSuspected(nodeId))
                .toList();
        return copyset.isSettled(map) && copyset.holdsData(context.nodeId) && answeringIds.size() == 1
                ? Optional.of(answeringIds.getFirst())
                : Optional.empty();
    }

    private CompletableFuture<FinalReportBatch.Builder> stopReplicas(int witnessId, long nonce) {
        FinalReportBatch.Builder batch = FinalReportBatch.newBuilder().setNonce(nonce);
        List<CompletableFuture<Void>> stops = new ArrayList<>();
        for (int groupId : List.copyOf(replicas.keySet())) {
            Replica replica = replicas.get(groupId);
            if (replica != null
                    && findWitnessId(groupId).equals(Optional.of(witnessId))
                    && replica.canCreateFinalReport()) {
                stops.add(replica.stopPermanently().thenAccept(report -> batch.putReports(groupId, report)));
            }
        }
        return Futures.awaitAll(stops).thenApply(_ -> batch);
    }

    private CompletableFuture<Packet<FinalReportBatch>> sendBatch(int witnessId, FinalReportBatch.Builder batch) {
        batch.setIncarnation(context.membership.getIncarnation());
        return context.rpc.call(witnessId, RaftMethods.STORE_FINAL_REPORTS, Packet.of(batch.build()), TIMEOUT);
    }
}

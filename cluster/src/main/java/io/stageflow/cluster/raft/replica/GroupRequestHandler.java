package io.stageflow.cluster.raft.replica;

import io.stageflow.cluster.raft.RaftMethods;
import io.stageflow.cluster.raft.group.GroupMember;
import io.stageflow.cluster.raft.group.Leadership;
import io.stageflow.cluster.raft.group.RaftContext;
import io.stageflow.cluster.raft.proto.GroupRequest;
import io.stageflow.cluster.raft.proto.LeaderHint;
import io.stageflow.cluster.raft.proto.LeaderTime;
import io.stageflow.cluster.raft.proto.ReplicaReport;
import io.stageflow.cluster.raft.proto.StateChunk;
import io.stageflow.cluster.raft.proto.StateChunkRequest;
import io.stageflow.cluster.raft.proto.Witnesses;
import io.stageflow.cluster.raft.recovery.StateSender;
import io.stageflow.cluster.raft.wal.WriteAheadLog;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.core.graph.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Answers the operations, queries, leader lookups, probes and state reads for this node's replicas. Owned by the event
 * loop.
 */
final class GroupRequestHandler {
    private final RaftContext context;
    private final WriteAheadLog wal;
    private final Map<Integer, Replica> replicas;
    private final StateSender stateSender;

    GroupRequestHandler(
            RaftContext context, WriteAheadLog wal, Map<Integer, Replica> replicas, StateSender stateSender) {
        this.context = context;
        this.wal = wal;
        this.replicas = replicas;
        this.stateSender = stateSender;
    }

    void registerHandlers() {
        Rpc rpc = context.rpc;
        rpc.registerHandler(RaftMethods.REPLICATE, (_, request) -> serveOperation(request));
        rpc.registerHandler(RaftMethods.QUERY, (_, request) -> serveQuery(request));
        rpc.registerHandler(
                RaftMethods.FIND_LEADER,
                (_, request) -> CompletableFuture.completedFuture(
                        createResponse(request.message().getGroupId(), null)));
        rpc.registerHandler(RaftMethods.PROBE, (_, request) -> answerProbe(request.message()));
        rpc.registerHandler(RaftMethods.READ_STATE, (senderId, request) -> readState(senderId, request.message()));
    }

    private CompletableFuture<Packet<LeaderHint>> serveOperation(Packet<GroupRequest> request) {
        LeaderTime deadline =
                request.message().hasDeadline() ? request.message().getDeadline() : null;
        Replica replica = replicas.get(request.message().getGroupId());
        GroupMember localMember = replica == null ? null : replica.getMember();
        byte[] query = deadline == null || localMember == null
                ? null
                : localMember.findAlternativeQuery(request.attachments().getFirst());
        return query != null
                ? serveQuery(new Packet<>(request.message(), List.of(query)))
                : serveRequest(
                        RaftMethods.REPLICATE, request, (member, operation) -> member.replicate(operation, deadline));
    }

    private CompletableFuture<Packet<LeaderHint>> serveQuery(Packet<GroupRequest> request) {
        Replica replica = replicas.get(request.message().getGroupId());
        Leadership leadership = replica == null ? null : replica.getLeadership();
        Witnesses witnesses =
                leadership != null && request.message().getAcceptsWitnesses() ? leadership.findWitnesses() : null;
        CompletableFuture<Packet<LeaderHint>> response = serveRequest(
                RaftMethods.QUERY,
                request,
                (member, query) -> member.runQuery(query, /* confirmsTerm= */ witnesses == null));
        return witnesses == null
                ? response
                : response.thenApply(packet -> new Packet<>(
                        packet.message().toBuilder().setWitnesses(witnesses).build(), packet.attachments()));
    }

    private CompletableFuture<Packet<LeaderHint>> serveRequest(
            RpcMethod<GroupRequest, LeaderHint> method,
            Packet<GroupRequest> request,
            BiFunction<GroupMember, byte[], CompletableFuture<byte @Nullable []>> action) {
        int groupId = request.message().getGroupId();
        Replica replica = replicas.get(groupId);
        GroupMember member = replica == null ? null : replica.getMember();
        Integer leaderId = member == null ? null : member.getLeaderId();
        long relayTimeoutNanos = request.message().getRelayTimeoutNanos();
        if (relayTimeoutNanos > 0 && leaderId != null && leaderId != context.nodeId) {
            GroupRequest relayedRequest =
                    request.message().toBuilder().clearRelayTimeoutNanos().build();
            return context.rpc
                    .call(
                            leaderId,
                            method,
                            new Packet<>(relayedRequest, request.attachments()),
                            Duration.ofNanos(relayTimeoutNanos))
                    .exceptionally(_ -> createResponse(groupId, null));
        }
        return member != null && wal.hasCapacity()
                ? action.apply(member, request.attachments().getFirst())
                        .thenApply(result -> createResponse(groupId, result))
                : CompletableFuture.completedFuture(createResponse(groupId, null));
    }

    private Packet<LeaderHint> createResponse(int groupId, byte @Nullable [] result) {
        LeaderHint.Builder hint = LeaderHint.newBuilder();
        Replica replica = replicas.get(groupId);
        if (replica != null && replica.getLeaderId() != null) {
            hint.setLeaderId(replica.getLeaderId()).setTerm(replica.log.getCurrentTerm());
            Leadership leadership = replica.getLeadership();
            if (leadership != null) {
                hint.setTime(leadership.getTime());
            }
        }
        return new Packet<>(hint.build(), result == null ? List.of() : List.of(result));
    }

    /** Reports only what is durable, so that no member waits for an entry that a crash can still take back. */
    private CompletableFuture<Packet<ReplicaReport>> answerProbe(GroupRequest probe) {
        int groupId = probe.getGroupId();
        if (!probe.getLostVoterIdsList().stream().allMatch(context::isGone)) {
            throw new UnavailableException(
                    "this node does not know that nodeIds=" + probe.getLostVoterIdsList() + " are lost");
        }
        CompletableFuture<Packet<ReplicaReport>> response = new CompletableFuture<>();
        Replica replica = replicas.get(groupId);
        if (replica != null) {
            if (!wal.hasCapacity()) {
                throw new UnavailableException("the Raft log is not writable");
            }
            // The sender may have lost its copy, so this one must not depend on log records that were never read back.
            context.requestStoreFlush();
            ReplicaReport report = replica.createReport();
            replica.log.runWhenDurable(() -> response.complete(Packet.of(report)));
        } else {
            response.complete(Packet.of(ReplicaReport.newBuilder()
                    .setMapEpoch(context.membership.getMap().epoch())
                    .build()));
        }
        return response;
    }

    private CompletableFuture<Packet<StateChunk>> readState(int receiverId, StateChunkRequest request) {
        Replica replica = replicas.get(request.getGroupId());
        if (replica != null && replica.canSendState()) {
            return stateSender.readChunk(receiverId, request, replica.state).thenApply(Packet::of);
        }
        throw new UnavailableException("groupId=" + request.getGroupId() + " has no complete replica here");
    }
}

package io.stageflow.cluster.raft;

import io.stageflow.cluster.raft.proto.GroupMessageBatch;
import io.stageflow.cluster.raft.proto.GroupRequest;
import io.stageflow.cluster.raft.proto.LeaderHint;
import io.stageflow.cluster.raft.proto.ReplicaReport;
import io.stageflow.cluster.raft.proto.StateChunk;
import io.stageflow.cluster.raft.proto.StateChunkRequest;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.RpcMethod;
import java.util.List;

/** The requests between the Raft components of different nodes. */
public final class RaftMethods {
    public static final RpcMethod<GroupMessageBatch, GroupMessageBatch> MESSAGES =
            new RpcMethod<>(50, "raft.messages", GroupMessageBatch.parser(), GroupMessageBatch.parser()).asRoutine();
    public static final RpcMethod<GroupRequest, LeaderHint> REPLICATE =
            new RpcMethod<>(51, "raft.replicate", GroupRequest.parser(), LeaderHint.parser());
    public static final RpcMethod<GroupRequest, LeaderHint> QUERY =
            new RpcMethod<>(52, "raft.query", GroupRequest.parser(), LeaderHint.parser(), /* isReadOnly= */ true);
    public static final RpcMethod<GroupRequest, LeaderHint> FIND_LEADER =
            new RpcMethod<>(53, "raft.findLeader", GroupRequest.parser(), LeaderHint.parser()).asRoutine();
    public static final RpcMethod<GroupRequest, ReplicaReport> PROBE =
            new RpcMethod<>(54, "raft.probe", GroupRequest.parser(), ReplicaReport.parser());
    public static final RpcMethod<StateChunkRequest, StateChunk> READ_STATE =
            new RpcMethod<>(55, "raft.readState", StateChunkRequest.parser(), StateChunk.parser());
    // Id 56 is reserved: builds of format 2 send it when they stop.

    private RaftMethods() {}

    public static Packet<GroupRequest> createRequest(int groupId, List<byte[]> attachments) {
        return new Packet<>(GroupRequest.newBuilder().setGroupId(groupId).build(), attachments);
    }
}

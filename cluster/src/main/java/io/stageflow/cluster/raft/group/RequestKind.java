package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.raft.RaftMethods;
import io.stageflow.cluster.raft.proto.GroupRequest;
import io.stageflow.cluster.raft.proto.LeaderHint;
import io.stageflow.cluster.rpc.RpcMethod;

/** What the {@link RequestRouter} sends to a leader. */
public enum RequestKind {
    OPERATION,

    /** An operation that no leader accepts after its timeout. */
    COMMAND,

    /** A command for which the leader may run a query instead. */
    COMMAND_OR_QUERY,

    QUERY;

    RpcMethod<GroupRequest, LeaderHint> getMethod() {
        return this == QUERY ? RaftMethods.QUERY : RaftMethods.REPLICATE;
    }

    boolean hasDeadline() {
        return this == COMMAND || this == COMMAND_OR_QUERY;
    }

    boolean mayRunAsQuery() {
        return this == COMMAND_OR_QUERY || this == QUERY;
    }
}

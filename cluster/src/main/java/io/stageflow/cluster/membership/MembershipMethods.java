package io.stageflow.cluster.membership;

import io.stageflow.cluster.membership.proto.MapKnowledge;
import io.stageflow.cluster.membership.proto.MapRecord;
import io.stageflow.cluster.membership.proto.MapRequest;
import io.stageflow.cluster.membership.proto.NodeHealth;
import io.stageflow.cluster.membership.proto.NodeHeartbeat;
import io.stageflow.cluster.rpc.RpcMethod;

/** The methods with which nodes spread the cluster map, and report what it is planned from. */
public final class MembershipMethods {
    static final RpcMethod<NodeHeartbeat, NodeHeartbeat> HEARTBEAT =
            new RpcMethod<>(1, "Heartbeat", NodeHeartbeat.parser(), NodeHeartbeat.parser()).asRoutine();

    /** The response has no map if the node has none. */
    static final RpcMethod<MapRequest, MapKnowledge> FETCH_MAP =
            new RpcMethod<>(2, "FetchMap", MapRequest.parser(), MapKnowledge.parser());

    public static final RpcMethod<MapRequest, NodeHealth> GET_HEALTH =
            new RpcMethod<>(3, "GetHealth", MapRequest.parser(), NodeHealth.parser()).asRoutine();

    static final RpcMethod<MapKnowledge, MapRequest> STORE_KNOWLEDGE =
            new RpcMethod<>(4, "StoreKnowledge", MapKnowledge.parser(), MapRequest.parser());

    /** Takes the caller's founding map, and returns the map of the cluster. */
    static final RpcMethod<MapRecord, MapKnowledge> CREATE_CLUSTER =
            new RpcMethod<>(7, "CreateCluster", MapRecord.parser(), MapKnowledge.parser());

    private MembershipMethods() {}
}

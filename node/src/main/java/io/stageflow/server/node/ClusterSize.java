package io.stageflow.server.node;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.server.admin.AdminServer;

/** The response of {@code POST /cluster/create}, once the cluster exists. */
public record ClusterSize(int nodeCount, int partitionCount) {
    public static final String CREATION_PATH = "/cluster/create";

    static AdminServer.Response createResponse(ClusterMap map) {
        return AdminServer.Response.createJson(200, new ClusterSize(map.nodes().size(), map.getPartitionCount()));
    }
}

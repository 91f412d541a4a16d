package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.AttemptJournal;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.read.RecordPush;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.partition.PartitionOutputs;
import io.stageflow.cluster.proto.DeferredTarget;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.core.graph.Graph;
import java.util.List;
import java.util.function.BooleanSupplier;

/** What the components of one deferred stage share on a node. */
record DeferredContext(
        NodeEnvironment environment,
        Rpc rpc,
        Membership membership,
        PartitionOutputs outputs,
        RecordPush recordPush,
        BooleanSupplier isDiskExhausted,
        BooleanSupplier isOverloaded,
        AttemptJournal attempts,
        Graph.DeferredVertex vertex) {
    long getNanoTime() {
        return environment.getEventLoop().getNanoTime();
    }

    /** Whether the node refuses requests, so that work which can wait must. */
    boolean mustDefer() {
        return environment.isEnabled(Mechanism.DEFERRAL) && isOverloaded.getAsBoolean();
    }

    DeferredTarget createTarget(int partitionId, long lossGeneration) {
        return DeferredTarget.newBuilder()
                .setStageName(vertex.name())
                .setPartitionId(partitionId)
                .setLossGeneration(lossGeneration)
                .build();
    }

    boolean hasLocalGeneration(DeferredTarget target) {
        return outputs.getLossGeneration(target.getPartitionId()) == target.getLossGeneration();
    }

    List<Integer> listMemberIds(int partitionId) {
        return membership.getMap().getGroupCopyset(partitionId).nodeIds();
    }

    double getAvailableCores() {
        return Math.min(
                environment.getWorkers().getThreadCount(),
                environment.getLoadMonitor().getAvailableCores());
    }

    /** Returns the ranges that this node processes at a time: one reads its bodies while another one computes. */
    int getCreditCount() {
        return environment.getWorkers().getThreadCount() + 2;
    }
}

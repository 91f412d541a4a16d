package io.stageflow.cluster.execution;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.DeliveryRouter;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.core.graph.Codec;

/** The components of one node that both the writer and takeovers use. */
record ExecutionContext<I>(
        NodeEnvironment environment,
        Codec<I> inputCodec,
        MessageLog log,
        StatelessPipeline<I> pipeline,
        DeliveryRouter router) {
    Resequencer createResequencer() {
        return new Resequencer(log, router);
    }
}

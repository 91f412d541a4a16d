package io.stageflow.cluster.queue;

import io.stageflow.cluster.delivery.DeliveryRouter;
import io.stageflow.cluster.delivery.OutboxSender;
import io.stageflow.cluster.delivery.Resequencer;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageLog;

/** The components of one node that both the writer and takeovers use. */
public record ExecutionContext(
        NodeEnvironment environment,
        MessageLog log,
        StatelessPipeline pipeline,
        OutputRouter outputs,
        DeliveryRouter router,
        OutboxSender outboxes) {
    public Resequencer createResequencer() {
        return new Resequencer(log, router);
    }
}

package io.stageflow.mail.score;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;

/** Passes appended and imported messages around a score stage. */
public record UploadBypass(StatelessStage<Envelope, Delivery> stage) implements StatelessStage<Envelope, Delivery> {
    @Override
    public Delivery processItem(Envelope envelope, Body body) throws Exception {
        return envelope.hasMailboxCommand() ? createFallback(envelope) : stage.processItem(envelope, body);
    }

    @Override
    public Delivery createFallback(Envelope envelope) {
        return envelope.hasMailboxCommand()
                ? Delivery.newBuilder()
                        .setMailboxCommand(envelope.getMailboxCommand())
                        .build()
                : stage.createFallback(envelope);
    }

    @Override
    public boolean isBlocking() {
        return stage.isBlocking();
    }

    @Override
    public boolean isAvailable() {
        return stage.isAvailable();
    }
}

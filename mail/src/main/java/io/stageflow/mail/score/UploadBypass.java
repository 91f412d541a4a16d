package io.stageflow.mail.score;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.mail.mailbox.MessageUploads;
import io.stageflow.mail.mime.MimeExtractor;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.MailboxCommand;

/** Passes appended and imported messages around a score stage, and only locates their attachments. */
public record UploadBypass(StatelessStage<Envelope, Delivery> stage) implements StatelessStage<Envelope, Delivery> {
    @Override
    public Delivery processItem(Envelope envelope, Body body) throws Exception {
        if (!envelope.hasMailboxCommand()) {
            return stage.processItem(envelope, body);
        }
        // IMAP reads the first and the last chunk for the structure in any case.
        if (body.getSizeBytes() < 2 * Body.CHUNK_SIZE_BYTES) {
            return createFallback(envelope);
        }
        MailboxCommand.Builder command = envelope.getMailboxCommand().toBuilder();
        MessageUploads.getMessage(command).addAllAttachmentOffsets(MimeExtractor.locateAttachments(body));
        return Delivery.newBuilder().setMailboxCommand(command).build();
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

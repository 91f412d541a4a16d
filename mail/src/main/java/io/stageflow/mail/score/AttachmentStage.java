package io.stageflow.mail.score;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mime.MimeExtractor;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.MailboxCommand;
import java.io.IOException;

/** Locates the attachments of an appended or imported message, so that readers can skip them. */
public final class AttachmentStage implements StatelessStage<MailboxCommand, Delivery> {
    @Override
    public Delivery processItem(MailboxCommand command, Body body) throws IOException {
        // IMAP reads the first and the last chunk for the structure in any case.
        if (body.getSizeBytes() < 2 * Body.CHUNK_SIZE_BYTES) {
            return createFallback(command);
        }
        MailboxCommand.Builder located = command.toBuilder();
        StoredMessages.getUploadedMessage(located).addAllAttachmentOffsets(MimeExtractor.locateAttachments(body));
        return Delivery.newBuilder().setMailboxCommand(located).build();
    }

    @Override
    public Delivery createFallback(MailboxCommand command) {
        return Delivery.newBuilder().setMailboxCommand(command).build();
    }
}

package io.stageflow.mail.score;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mime.HeaderExcerpt;
import io.stageflow.mail.mime.HeaderParser;
import io.stageflow.mail.mime.MimeExtractor;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.io.InputStream;

/**
 * Extracts the {@link HeaderExcerpt} of an appended or imported message and locates its attachments, so that readers
 * can skip the body or those.
 */
public final class AttachmentStage implements StatelessStage<MailboxCommand, Delivery> {
    private static final int MAX_HEADER_BYTES = 32 * 1024;

    @Override
    public Delivery processItem(MailboxCommand command, Body body) throws IOException {
        MailboxCommand.Builder described = command.toBuilder();
        StoredMessage.Builder message = StoredMessages.getUploadedMessage(described);
        message.setHeaderExcerpt(extractExcerpt(body));
        // IMAP reads the first and the last chunk for the structure in any case.
        if (body.getSizeBytes() >= 2 * Body.CHUNK_SIZE_BYTES) {
            message.addAllAttachmentOffsets(MimeExtractor.locateAttachments(body));
        }
        return Delivery.newBuilder().setMailboxCommand(described).build();
    }

    /** Returns no bytes if the fields are too large, or the header does not end within {@code MAX_HEADER_BYTES}. */
    private static ByteString extractExcerpt(Body body) throws IOException {
        byte[] header;
        try (InputStream content = body.openStream()) {
            header = content.readNBytes(MAX_HEADER_BYTES);
        }
        ByteString.Output excerpt = ByteString.newOutput(HeaderExcerpt.MAX_SIZE_BYTES);
        boolean lacksEnd = HeaderParser.locateFields(Body.wrap(header), 0, header.length, (name, start, end) -> {
            if (name != null && (name.isEmpty() || HeaderExcerpt.FIELD_NAMES.contains(name))) {
                excerpt.write(header, (int) start, (int) (end - start));
            }
            return !"".equals(name);
        });
        return lacksEnd || excerpt.size() > HeaderExcerpt.MAX_SIZE_BYTES ? ByteString.EMPTY : excerpt.toByteString();
    }

    @Override
    public Delivery createFallback(MailboxCommand command) {
        return Delivery.newBuilder().setMailboxCommand(command).build();
    }
}

package io.stageflow.mail.imap;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.mail.mailbox.MailboxStage;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a stored message: its header prefix and then its body. The methods block, and read the body on demand.
 */
final class MessageContent {
    final StoredMessage message;
    private final BodyReader bodyReader;
    private @Nullable CompletableFuture<Body> body;
    private @Nullable MimeEntity structure;

    MessageContent(StoredMessage message, BodyReader bodyReader) {
        this.message = message;
        this.bodyReader = bodyReader;
    }

    CompletableFuture<Body> openBody() {
        if (body == null) {
            body = bodyReader.openBody(MailboxStage.getBodyReference(message), Priority.INTERACTIVE);
        }
        return body;
    }

    MimeEntity parseHeader() throws IOException {
        return structure != null ? structure : parseContent(true);
    }

    MimeEntity parseStructure() throws IOException {
        if (structure == null) {
            structure = parseContent(false);
        }
        return structure;
    }

    byte[] readRange(long start, long end) {
        ByteString prefix = message.getHeaderPrefix();
        long bodyStart = Math.max(0, start - prefix.size());
        int bodyLength = (int) (Math.max(0, end - prefix.size()) - bodyStart);
        return ByteBuffer.allocate((int) (end - start))
                .put(prefix.substring((int) Math.min(start, prefix.size()), (int) Math.min(end, prefix.size()))
                        .asReadOnlyByteBuffer())
                .put(openBody().join().readRange(bodyStart, bodyLength).join(), 0, bodyLength)
                .array();
    }

    private MimeEntity parseContent(boolean isHeaderOnly) throws IOException {
        try (InputStream stream = new SequenceInputStream(
                message.getHeaderPrefix().newInput(), openBody().join().openStream())) {
            return StructureParser.parseMessage(stream, isHeaderOnly);
        }
    }
}

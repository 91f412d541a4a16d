package io.stageflow.mail.imap;

import io.stageflow.core.graph.BodyReader;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The messages that a FETCH is about to write. It opens the bodies of a window of them together, so that their reads
 * share requests, and reads the next window while that one is written. The session's thread owns it.
 */
final class FetchWindow {
    /** For both windows. */
    private static final int MAX_MEMORY_BYTES = MessageContent.MAX_BUFFER_BYTES;

    private final ImapConnection connection;
    private final BodyReader bodyReader;
    private final boolean readsBodies;
    private final Function<StoredMessage, MessageContent> createContent;

    /** The unwritten messages of the current batch, and perhaps those of the next. */
    private final ArrayDeque<MessageContent> contents = new ArrayDeque<>();

    /** The records of the next batch, until they are in {@link #contents}. */
    private @Nullable CompletableFuture<MailboxReply> nextBatch;

    /** The messages that remain of the window that is being written. */
    private int remainingCount;

    private long readAheadBytes;

    FetchWindow(
            ImapConnection connection,
            BodyReader bodyReader,
            boolean readsBodies,
            Function<StoredMessage, MessageContent> createContent) {
        this.connection = connection;
        this.bodyReader = bodyReader;
        this.readsBodies = readsBodies;
        this.createContent = createContent;
    }

    /** {@code reply} is the result of the previous call's {@code nextBatch}, if that had one. */
    void startBatch(MailboxReply reply, @Nullable CompletableFuture<MailboxReply> nextBatch) {
        if (contents.isEmpty()) {
            addContents(reply);
        }
        this.nextBatch = nextBatch;
    }

    /** Returns the next message of the current batch. It stays until {@link #removeContent}. */
    MessageContent openContent() {
        if (readsBodies && remainingCount == 0) {
            openWindow();
        } else if (nextBatch != null && nextBatch.state() == CompletableFuture.State.SUCCESS) {
            addContents(nextBatch.resultNow());
            nextBatch = null;
            readAhead();
        }
        return contents.element();
    }

    void removeContent() {
        contents.remove();
        remainingCount = Math.max(0, remainingCount - 1);
    }

    void discardContents() {
        contents.clear();
    }

    private void addContents(MailboxReply reply) {
        reply.getMessagesList().forEach(message -> contents.add(createContent.apply(message)));
    }

    private void openWindow() {
        List<MessageContent> window = selectContents(0, MAX_MEMORY_BYTES / 2);
        if (window.isEmpty()) {
            window = List.of(contents.element());
        }
        long windowBytes = 0;
        for (MessageContent content : window) {
            windowBytes += content.estimateBufferBytes();
        }
        remainingCount = window.size();
        boolean isLast = remainingCount == contents.size() && nextBatch == null;
        // What was read ahead must fit the next window.
        readAheadBytes = isLast ? 0 : Math.min(MAX_MEMORY_BYTES / 2, MAX_MEMORY_BYTES - windowBytes);
        connection.reserveContentMemory(
                windowBytes + readAheadBytes, () -> contents.forEach(MessageContent::dropBuffers));
        MessageContent.openBodies(window, bodyReader);
        readAhead();
    }

    private void readAhead() {
        MessageContent.openBodies(selectContents(remainingCount, readAheadBytes), bodyReader);
    }

    private List<MessageContent> selectContents(int startIndex, long maxBytes) {
        List<MessageContent> selected = new ArrayList<>();
        long sizeBytes = 0;
        int index = 0;
        for (MessageContent content : contents) {
            if (index++ < startIndex) {
                continue;
            }
            sizeBytes += content.estimateBufferBytes();
            if (sizeBytes > maxBytes) {
                break;
            }
            selected.add(content);
        }
        return selected;
    }
}

package io.stageflow.mail.mailbox.client;

import io.stageflow.core.graph.Upload;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/**
 * Sends appended and imported messages through the graph like inbound mail. A takeover therefore completes them, and no
 * failure leaves a body that the mailbox does not know (I5).
 */
public final class MessageUploads {
    public static final Duration TIMEOUT = Duration.ofSeconds(30);

    private MessageUploads() {}

    /** Names the target folder so that a replay finds it again. {@code target} is its state before the upload. */
    public static MailboxCommand.Builder createCommand(int folderId, String folderName, MailboxReply target) {
        return MailboxCommand.newBuilder()
                .setFolderId(folderId)
                .setFolderName(folderName)
                .setEpochSeconds(Instant.now().getEpochSecond())
                .setReplayCount(target.getReplayCount());
    }

    /**
     * Returns the queue id once {@code command}, which has one message, is applied. After a failure it may still be
     * applied.
     */
    public static CompletableFuture<String> commitMessage(
            Upload<Envelope> upload, String mailbox, MailboxCommand.Builder command) {
        CompletableFuture<Void> applied = new CompletableFuture<>();
        return upload.commit(
                        List.of(mailbox),
                        Envelope.newBuilder().setMailboxCommand(command).build(),
                        () -> applied.complete(null))
                .thenCompose(queueId -> applied.thenApply(_ -> queueId))
                .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    /** Waits for a write or a commit of an upload. */
    public static <T> T awaitCompletion(CompletableFuture<T> future) throws IOException {
        try {
            return future.join();
        } catch (CompletionException failure) {
            throw new IOException("[UNAVAILABLE] A server that must store the message did not answer", failure);
        }
    }
}

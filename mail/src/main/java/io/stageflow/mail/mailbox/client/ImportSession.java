package io.stageflow.mail.mailbox.client;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Uploads imported messages in order. It uses only the lower half of the node's admission window, so inbound mail comes
 * first.
 */
public final class ImportSession {
    /** Writes a message to an upload and returns its size in bytes. */
    public interface ContentWriter {
        long writeContent(Upload<Envelope> upload) throws IOException;
    }

    private static final double MAX_LOAD = 0.5;
    private static final int MAX_PENDING_COMMIT_COUNT = 1024;
    private static final Duration ADMISSION_RETRY_DELAY = Duration.ofMillis(20);

    private final SourceSession<Envelope> session;
    private final String mailbox;
    private final BooleanSupplier mayContinue;
    private final ArrayDeque<CompletableFuture<String>> pendingCommits = new ArrayDeque<>();
    private long messageCount;
    private @Nullable String firstQueueId;
    private String lastQueueId = "";

    public ImportSession(Source<Envelope> source, String mailbox, BooleanSupplier mayContinue) {
        this.session = source.openSession();
        this.mailbox = mailbox;
        this.mayContinue = mayContinue;
    }

    public long getMessageCount() {
        return messageCount;
    }

    public List<String> listQueueIdRanges() {
        return firstQueueId == null ? List.of() : List.of(firstQueueId + " to " + lastQueueId);
    }

    /**
     * Continues the import {@code command} with {@code append}, or returns false once {@code mayContinue} does. Commits
     * run concurrently, so that they share an fsync.
     */
    public boolean commitMessage(MailboxCommand.Builder command, MailboxCommand.Append append, ContentWriter writer)
            throws IOException, InterruptedException {
        StoredMessage message = append.getMessage();
        while (mayContinue.getAsBoolean()) {
            if (session.admitRequest(message.getSizeBytes(), MAX_LOAD)
                    instanceof Admission.Admitted<Envelope>(Upload<Envelope> upload)) {
                MailboxCommand.Import.Builder action = command.getImportMessagesBuilder();
                try {
                    action.addMessages(append.toBuilder()
                            .setMessage(message.toBuilder().setSizeBytes(writer.writeContent(upload))));
                } catch (IOException | RuntimeException failure) {
                    upload.abort();
                    throw failure;
                }
                pendingCommits.add(MessageUploads.commitMessage(upload, mailbox, command));
                action.clearMessages().setPreviousSourceUid(message.getUid());
                messageCount++;
                awaitCommits(MAX_PENDING_COMMIT_COUNT);
                return true;
            }
            if (pendingCommits.isEmpty()) {
                Thread.sleep(ADMISSION_RETRY_DELAY);
            } else {
                awaitCommits(pendingCommits.size() - 1);
            }
        }
        return false;
    }

    public void awaitCommits() throws IOException {
        awaitCommits(0);
    }

    private void awaitCommits(int maxPendingCount) throws IOException {
        while (pendingCommits.size() > maxPendingCount) {
            lastQueueId = MessageUploads.awaitCompletion(pendingCommits.remove());
            firstQueueId = Objects.requireNonNullElse(firstQueueId, lastQueueId);
        }
    }
}

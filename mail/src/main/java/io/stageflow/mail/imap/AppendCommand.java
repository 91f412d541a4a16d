package io.stageflow.mail.imap;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.RequestNotStoredException;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.client.AppendRefusals;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.client.MessageUploads;
import io.stageflow.mail.mailbox.client.OpenedFolder;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.FolderOpening;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * APPEND: streams the message to the message log, and adds it to the folder once it is durable on two machines (I4).
 */
final class AppendCommand {
    private static final Duration UPLOAD_STALL_TIMEOUT = Duration.ofMinutes(2);

    private static final int MAX_ADMISSION_ATTEMPT_COUNT = 5;
    private static final Duration ADMISSION_RETRY_DELAY = Duration.ofMillis(700);
    private static final String NOT_STORED_TEXT = "[UNAVAILABLE] The message was not stored; try again later";

    private AppendCommand() {}

    /** Returns the text of the OK response. Its queue id is what {@code cluster list-lost} reports. */
    static String appendMessage(
            ImapContext context, ImapConnection connection, UserDirectory.Account account, CommandReader reader)
            throws IOException {
        String folderName = reader.readFolderName();
        MailboxClient client =
                new MailboxClient(context.runtime().getKeyedClient(), account.mailbox()).withRequiredName(folderName);
        FlagSet flags = reader.peekCharacter() == '(' ? reader.readFlags() : FlagSet.getDefaultInstance();
        OffsetDateTime date = reader.peekCharacter() == '"'
                ? ImapSyntax.parseDateTime(reader.readString())
                : OffsetDateTime.now(ZoneOffset.UTC);
        long sizeBytes = reader.peekLiteralLength();
        if (sizeBytes == 0 || sizeBytes > context.settings().maxMessageSizeBytes()) {
            throw ImapException.createNo((sizeBytes == 0 ? "" : "[TOOBIG] ") + "A message has 1 to "
                    + context.settings().maxMessageSizeBytes() + " bytes");
        }
        // These checks only spare the client a needless upload.
        if (reader.isLiteralSynchronizing() || sizeBytes > Body.CHUNK_SIZE_BYTES) {
            client.findFolderId(folderName, MailboxReply.Status.NO_SUCH_TARGET);
        }
        FolderCommands.checkQuota(client, account, () -> sizeBytes);
        Source<Envelope> source = context.runtime().getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE);
        Upload<Envelope> upload = awaitAdmission(source, account.mailbox(), sizeBytes);
        long appendId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        boolean isConditional = account.quotaBytes() > 0 || flags.getKeywordsCount() > 0;
        MailboxReply target;
        try {
            reader.startLiteral();
            boolean isUploaded = uploadLiteral(connection, upload, sizeBytes);
            reader.readNextLine();
            reader.expectEnd();
            if (!isUploaded) {
                throw ImapException.createNo(NOT_STORED_TEXT);
            }
            target = prepareFolder(client, folderName, flags, isConditional);
        } catch (IOException | RuntimeException failure) {
            upload.abort();
            throw failure;
        }
        int folderId = target.getFolderId();
        MailboxCommand.Builder command = MessageUploads.createCommand(folderId, folderName, target)
                .setIsConditionalAppend(isConditional)
                .setQuotaBytes(account.quotaBytes());
        command.getAppendBuilder()
                .setFlags(flags)
                .getMessageBuilder()
                .setAppendId(appendId)
                .setSizeBytes(sizeBytes)
                .setReceivedEpochSeconds(date.toEpochSecond())
                .setUtcOffsetSeconds(date.getOffset().getTotalSeconds());
        String queueId;
        try {
            queueId = MessageUploads.awaitCompletion(MessageUploads.commitMessage(upload, account.mailbox(), command));
        } catch (IOException failure) {
            if (failure.getCause() instanceof CompletionException wrapper
                    && wrapper.getCause() instanceof RequestNotStoredException) {
                throw ImapException.createNo(NOT_STORED_TEXT);
            }
            // The message may appear despite the failure, so the connection ends without a NO (I3).
            throw failure;
        }
        return ImapSession.formatCompletion("APPEND", awaitResponseCode(client, folderId, target, appendId))
                + ", queued as " + queueId;
    }

    /** Returns the folder's id and its state before the message. */
    private static MailboxReply prepareFolder(
            MailboxClient client, String folderName, FlagSet flags, boolean isConditional) {
        try {
            if (!isConditional) {
                OpenedFolder opened = OpenedFolder.openFolder(
                        client, FolderOpening.newBuilder().setName(folderName).build());
                return opened.reply().toBuilder().setFolderId(opened.folderId()).build();
            }
            int folderId = client.findFolderId(folderName, MailboxReply.Status.NO_SUCH_TARGET);
            MailboxCommand.Builder command = MailboxCommand.newBuilder()
                    .setFolderId(folderId)
                    .setAddFlags(flags)
                    .setIsConditionalAppend(true);
            return client.executeCommand(command).toBuilder()
                    .setFolderId(folderId)
                    .build();
        } catch (MailboxException rejection) {
            throw rejection.describeAsTarget();
        }
    }

    /** Consumes all {@code sizeBytes}, even after a failed write. Returns whether every write succeeded. */
    private static boolean uploadLiteral(ImapConnection connection, Upload<Envelope> upload, long sizeBytes)
            throws IOException {
        boolean hasFailed = false;
        for (long remainingBytes = sizeBytes; remainingBytes > 0; ) {
            connection.setDeadline(UPLOAD_STALL_TIMEOUT);
            ByteBuffer bytes = connection.readBytes(remainingBytes);
            remainingBytes -= bytes.remaining();
            if (!hasFailed
                    && upload.writeBody(bytes)
                            .handle((_, failure) -> failure != null)
                            .join()) {
                hasFailed = true;
                upload.abort();
            }
        }
        return !hasFailed;
    }

    /** The message has reached the mailbox, so a failure other than its refusal ends the connection without a NO. */
    private static String awaitResponseCode(MailboxClient client, int folderId, MailboxReply target, long appendId)
            throws IOException {
        String failureText = "The message has reached the mailbox, but the result cannot be read";
        MailboxReply laterReply;
        try {
            Optional<String> responseCode = MailboxRetries.retryWhileUnavailable(
                    () -> findResponseCode(client, folderId, target.getState().getLastUid() + 1, appendId),
                    failureText);
            if (responseCode.isPresent()) {
                return responseCode.get();
            }
            laterReply = MailboxRetries.retryWhileUnavailable(
                    () -> client.withRequiredName("").peekState(folderId), failureText);
        } catch (MailboxException rejection) {
            throw new IOException("The folder was deleted, possibly before the message arrived", rejection);
        }
        AppendRefusals.findRefusal(target, laterReply, appendId).ifPresent(status -> {
            throw new MailboxException(status);
        });
        return "";
    }

    /** Returns no code if the message was refused, or another session has expunged it or renamed the folder. */
    private static Optional<String> findResponseCode(MailboxClient client, int folderId, long firstUid, long appendId) {
        long endUid = firstUid + FolderUids.BATCH_SIZE;
        try {
            return readResponseCode(client, folderId, SequenceSets.createRange(firstUid, endUid), appendId)
                    // A replay may have skipped a million UIDs, so only those that exist are read.
                    .or(() -> readResponseCode(
                            client,
                            folderId,
                            SequenceSets.computeDifference(
                                    client.readUids(folderId), SequenceSets.createRange(1, endUid)),
                            appendId));
        } catch (MailboxException rejection) {
            if (rejection.getStatus() != MailboxReply.Status.FOLDER_RENAMED) {
                throw rejection;
            }
            // The client would apply the code to the name, which may belong to another folder now.
            return Optional.empty();
        }
    }

    private static Optional<String> readResponseCode(
            MailboxClient client, int folderId, SequenceSet uids, long appendId) {
        for (var batches = FolderUids.splitBatches(uids).iterator(); batches.hasNext(); ) {
            MailboxReply reply = client.readMessages(folderId, batches.next());
            for (StoredMessage message : reply.getMessagesList()) {
                if (message.getAppendId() == appendId) {
                    return Optional.of("APPENDUID " + reply.getUidValidity() + " "
                            + (message.getUid() - reply.getState().getUidBase()));
                }
            }
        }
        return Optional.empty();
    }

    /** A partition that has just recovered still counts as behind, until this node repeats its waiting deliveries. */
    private static Upload<Envelope> awaitAdmission(Source<Envelope> source, String mailbox, long sizeBytes)
            throws InterruptedIOException {
        for (int attempt = 1; ; attempt++) {
            if (source.checkKey(mailbox) != OverloadReason.PARTITION_BEHIND
                    && source.openSession().admitRequest(sizeBytes, SourceSession.MAX_LOAD)
                            instanceof Admission.Admitted<Envelope>(Upload<Envelope> upload)) {
                return upload;
            }
            if (attempt == MAX_ADMISSION_ATTEMPT_COUNT) {
                throw ImapException.createNo("[UNAVAILABLE] The server is overloaded; try again later");
            }
            try {
                Thread.sleep(ADMISSION_RETRY_DELAY);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("the server is stopping");
            }
        }
    }
}

package io.stageflow.mail.imap;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.mailbox.MailboxClient;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * APPEND: streams the message to the message log, and adds it to the folder once it is durable on two machines (I4).
 */
final class AppendCommand {
    private AppendCommand() {}

    /** Returns the response code. */
    static String appendMessage(
            ImapContext context, ImapConnection connection, UserDirectory.Account account, CommandReader reader)
            throws IOException {
        MailboxClient client = new MailboxClient(context.runtime().getKeyedClient(), account.mailbox());
        String folderName = reader.readFolderName();
        FlagSet flags = reader.peekCharacter() == '(' ? reader.readFlags() : FlagSet.getDefaultInstance();
        long epochSeconds = reader.peekCharacter() == '"'
                ? ImapSyntax.parseEpochSeconds(reader.readString())
                : java.time.Instant.now().getEpochSecond();
        long sizeBytes = reader.peekLiteralLength();
        if (sizeBytes == 0 || sizeBytes > context.settings().maxMessageSizeBytes()) {
            throw ImapException.createNo((sizeBytes == 0 ? "" : "[TOOBIG] ") + "A message has 1 to "
                    + context.settings().maxMessageSizeBytes() + " bytes");
        }
        int folderId = client.findFolderId(folderName, MailboxReply.Status.NO_SUCH_TARGET);
        FolderCommands.checkQuota(client, account, () -> sizeBytes);
        if (!(context.runtime().getSource().openSession().admitRequest(sizeBytes, SourceSession.MAX_LOAD)
                instanceof Admission.Admitted<Envelope>(Upload<Envelope> upload))) {
            throw ImapException.createNo("[UNAVAILABLE] The server is overloaded; try again later");
        }
        try {
            reader.startLiteral();
            for (long remainingBytes = sizeBytes; remainingBytes > 0; ) {
                ByteBuffer bytes = connection.readBytes(remainingBytes);
                remainingBytes -= bytes.remaining();
                awaitWrite(upload.writeBody(bytes));
            }
            reader.readNextLine();
            reader.expectEnd();
        } catch (IOException | RuntimeException failure) {
            upload.abort();
            throw failure;
        }
        StoredMessage.Builder message = StoredMessage.newBuilder()
                .setBodyReference(ByteString.copyFrom(
                        upload.storeBody(account.mailbox()).join().encoded()))
                .setSizeBytes(sizeBytes)
                .setReceivedEpochSeconds(epochSeconds);
        MailboxReply reply = client.executeCommand(MailboxCommand.newBuilder()
                .setFolderId(folderId)
                .setAppend(
                        MailboxCommand.Append.newBuilder().setMessage(message).setFlags(flags)));
        return "APPENDUID " + reply.getNewUidValidity() + " " + reply.getNewUids(0);
    }

    /** A failure inside a literal ends the connection, because the rest of the literal is not a command. */
    private static void awaitWrite(CompletableFuture<Void> write) throws IOException {
        try {
            write.join();
        } catch (java.util.concurrent.CompletionException failure) {
            throw new IOException("[UNAVAILABLE] The message could not be stored", failure);
        }
    }
}

package io.stageflow.mail.smtp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.SslContext;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.mail.events.MailEvent;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.ScannerFindings;
import io.stageflow.mail.sender.WaitingMessages;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The SMTP state machine of one connection. Owned by the connection's event loop.
 *
 * <p>Input is command lines, except between DATA and its terminator ({@code dataDecoder} is set) and within a BDAT
 * chunk ({@code chunk} is set). MAIL opens {@code transaction}; the end of the message, RSET, EHLO and a disconnect end
 * it.
 */
final class SmtpSession {
    static final int MAX_LINE_SIZE_BYTES = 2048;
    static final int MAX_COMMANDS_PER_MESSAGE = 10 * MailTransaction.MAX_RECIPIENT_COUNT;

    private final SessionContext context;
    private final SmtpConnection connection;
    private final SourceSession<Envelope> sourceSession;
    private final WaitingMessages waitingMessages;
    private final SessionClient client;
    private Command.@Nullable Hello hello;
    private @Nullable MailTransaction transaction;
    private @Nullable DataDecoder dataDecoder;
    /** The part of the current chunk that has not arrived. */
    private Command.@Nullable Chunk chunk;
    /**
     * The temporary refusal of the last MAIL, or of one of its recipients or chunks. Commands pipelined behind it get
     * it too, instead of a permanent 503.
     */
    private @Nullable Reply temporaryRefusal;

    private String reversePath = "";
    /** Whether the last MAIL has had a refusal and no commit. */
    private boolean hasUncountedRefusal;

    private boolean isTlsActive;
    private boolean isSkippingLine;
    private int commandCount;

    SmtpSession(
            SessionContext context,
            SmtpConnection connection,
            SessionClient client,
            SourceSession<Envelope> sourceSession,
            WaitingMessages waitingMessages) {
        this.context = context;
        this.connection = connection;
        this.client = client;
        this.sourceSession = sourceSession;
        this.waitingMessages = waitingMessages;
    }

    /** Waits for the blocklists first, which is no load on the node. */
    void sendGreeting() {
        if (context.isLmtp() && !client.hasTrustedPeer()) {
            refuseClient(Reply.LMTP_FORBIDDEN);
            return;
        }
        CompletableFuture<Void> lookup = client.getPermit().lookUpSender();
        boolean isWaiting = !lookup.isDone();
        if (isWaiting) {
            sourceSession.setRequestExpected(false);
        }
        Runnable greeting = () -> {
            if (context.settings().edge().hasBlocklists() && client.getPermit().isBlocked()) {
                refuseClient(Reply.SENDER_BLOCKED);
                return;
            }
            if (isWaiting) {
                sourceSession.setRequestExpected(true);
            }
            connection.sendText("220 " + context.settings().hostname() + (context.isLmtp() ? " LMTP" : " ESMTP")
                    + " Stageflow\r\n");
        };
        connection.awaitResult(lookup, _ -> greeting.run(), greeting);
    }

    private void refuseClient(Reply reply) {
        recordRefusal(reply, List.of());
        connection.closeWithReply(reply);
    }

    /** Returns {@code attributes} if the session may take them. Otherwise it replies, and returns null. */
    private @Nullable ClientAttributes checkAttributes(@Nullable ClientAttributes attributes) {
        if (client.isTrustedRelay() && transaction == null && attributes != null) {
            return attributes;
        }
        connection.sendReply(
                !client.isTrustedRelay()
                        ? Reply.NOT_A_RELAY
                        : transaction != null ? Reply.TRANSACTION_OPEN : Reply.INVALID_ATTRIBUTE);
        return null;
    }

    private void overrideClient(ClientAttributes attributes) {
        abortTransaction();
        hello = null;
        Reply refusal = client.applyOverride(attributes);
        if (refusal == null) {
            sendGreeting();
        } else {
            refuseClient(refusal);
        }
    }

    /** Handles one command or one run of content. Returns false if that needs more input. */
    boolean consumeInput(ByteBuf input) {
        if (dataDecoder != null) {
            return consumeData(input, dataDecoder, Objects.requireNonNull(transaction));
        }
        return chunk != null ? consumeChunk(input, chunk) : consumeLine(input);
    }

    void closeSession() {
        waitingMessages.cancelWait(client.getPermit());
        sourceSession.setRequestExpected(false);
        abortTransaction();
    }

    private void recordRefusal(Reply reply, List<String> recipients) {
        recordRefusal(reply.getLine(), recipients);
    }

    private void recordRefusal(String result, List<String> recipients) {
        hasUncountedRefusal = true;
        context.events().recordEvent(MailEvent.Kind.REFUSED, client.getAddress(), reversePath, recipients, result);
    }

    private void countRefusedMessage() {
        if (hasUncountedRefusal) {
            hasUncountedRefusal = false;
            context.metrics().refusedAttempts.increment();
        }
    }

    private void abortTransaction() {
        countRefusedMessage();
        temporaryRefusal = null;
        client.clearRelayClient();
        if (transaction != null) {
            transaction.abort();
            transaction = null;
        }
    }

    private boolean consumeLine(ByteBuf input) {
        int length = input.bytesBefore((byte) '\n');
        if (length < 0) {
            if (input.readableBytes() >= MAX_LINE_SIZE_BYTES) {
                isSkippingLine = true;
                input.skipBytes(input.readableBytes());
            }
            return false;
        }
        Command command = isSkippingLine || length >= MAX_LINE_SIZE_BYTES
                ? new Command.Answered(Reply.LINE_TOO_LONG)
                : CommandParser.parseCommand(input.toString(input.readerIndex(), length, UTF_8));
        input.skipBytes(length + 1);
        isSkippingLine = false;
        if (++commandCount > MAX_COMMANDS_PER_MESSAGE) {
            connection.closeWithReply(Reply.TOO_MANY_COMMANDS);
        } else {
            executeCommand(command);
        }
        return true;
    }

    private void executeCommand(Command command) {
        switch (command) {
            case Command.Mail mail -> executeMail(mail);
            case Command.Recipient(String address) -> addRecipient(address);
            case Command.Keyword keyword -> executeKeyword(keyword);
            case Command.Hello greeting
            when greeting.isLmtp() != context.isLmtp() -> connection.sendReply(Reply.UNKNOWN_COMMAND);
            case Command.Hello greeting -> greetClient(greeting);
            case Command.ClientOverride override ->
                Optional.ofNullable(checkAttributes(override.attributes())).ifPresent(this::overrideClient);
            case Command.ForwardedClient forwarded ->
                Optional.ofNullable(checkAttributes(forwarded.attributes())).ifPresent(attributes -> {
                    client.addRelayClient(attributes);
                    connection.sendReply(Reply.OK);
                });
            case Command.Chunk nextChunk -> chunk = nextChunk;
            // Without a valid size, the chunk that follows cannot be told from commands.
            case Command.Answered(Reply reply) when reply == Reply.BDAT_SYNTAX -> connection.closeWithReply(reply);
            case Command.Answered(Reply reply) -> connection.sendReply(reply);
        }
    }

    private void executeMail(Command.Mail mail) {
        if (transaction == null) {
            countRefusedMessage();
            reversePath = mail.reversePath();
        }
        CompletableFuture<Reply> result = new CompletableFuture<>();
        waitingMessages.awaitTurn(
                client.getPermit(), () -> result.completeAsync(() -> openTransaction(mail), Runnable::run));
        connection.awaitResult(result, this::sendMailReply, result::join);
    }

    private void sendMailReply(Reply reply) {
        if (transaction == null) {
            recordRefusal(reply, List.of());
        }
        replyOrShedConnection(
                reply, reply == Reply.OVERLOADED && client.getPermit().countOverloadRefusal());
    }

    private void replyOrShedConnection(Reply reply, boolean isShed) {
        if (isShed) {
            connection.closeWithReply(Reply.CONNECTION_SHED);
        } else {
            connection.sendReply(reply);
        }
    }

    private void executeKeyword(Command.Keyword keyword) {
        switch (keyword) {
            case DATA -> {
                Reply reply = startData();
                replyOrShedConnection(
                        reply,
                        reply == Reply.MAILBOX_FLOODED && client.getPermit().countFloodRefusal());
            }
            case STARTTLS -> startTls();
            case QUIT -> connection.closeWithReply(Reply.CLOSING);
            case RSET -> {
                abortTransaction();
                connection.sendReply(Reply.OK);
            }
        }
    }

    private void greetClient(Command.Hello greeting) {
        abortTransaction();
        hello = greeting;
        SmtpSettings settings = context.settings();
        connection.sendText(
                greeting.isExtended()
                        ? "250-" + settings.hostname() + "\r\n250-PIPELINING\r\n250-SIZE "
                                + settings.maxMessageSizeBytes()
                                + (isTlsActive || context.tlsContext().get() == null ? "" : "\r\n250-STARTTLS")
                                + (client.isTrustedRelay() ? SessionClient.RELAY_EXTENSIONS : "")
                                + "\r\n250-ENHANCEDSTATUSCODES\r\n250-8BITMIME\r\n250-SMTPUTF8\r\n250 CHUNKING\r\n"
                        : "250 " + settings.hostname() + "\r\n");
    }

    private void startTls() {
        SslContext tlsContext = context.tlsContext().get();
        if (tlsContext == null) {
            connection.sendReply(Reply.NOT_IMPLEMENTED);
        } else if (isTlsActive || transaction != null) {
            connection.sendReply(isTlsActive ? Reply.TLS_ACTIVE : Reply.TRANSACTION_OPEN);
        } else {
            isTlsActive = true;
            hello = null;
            connection.startTls(tlsContext);
        }
    }

    private Reply openTransaction(Command.Mail mail) {
        temporaryRefusal = null;
        if (hello == null || transaction != null) {
            return hello == null ? Reply.NEED_HELO : Reply.TRANSACTION_OPEN;
        }
        if (mail.declaredSizeBytes() > context.settings().maxMessageSizeBytes()) {
            return Reply.MESSAGE_TOO_LARGE;
        }
        String baseProtocol = context.isLmtp() ? "LMTP" : "SMTP";
        String protocol = (mail.isUtf8() ? "UTF8" : !context.isLmtp() && (hello.isExtended() || isTlsActive) ? "E" : "")
                + baseProtocol;
        var origin = client.describeClient(hello.name(), isTlsActive ? protocol + "S" : protocol);
        switch (client.getPermit().admitMessage(sourceSession, mail.declaredSizeBytes())) {
            case Admission.Admitted(Upload<Envelope> upload) ->
                transaction = new MailTransaction(context, origin, mail, upload, client.findRelayClient());
            case Admission.Refused(OverloadReason reason) -> temporaryRefusal = Reply.fromOverloadReason(reason);
        }
        client.clearRelayClient();
        return Objects.requireNonNullElse(temporaryRefusal, Reply.SENDER_OK);
    }

    private void addRecipient(String address) {
        MailTransaction message = transaction;
        if (message == null || message.hasContent()) {
            recordRefusal(getSequenceError(), List.of(address));
            connection.sendReply(getSequenceError());
            return;
        }
        connection.awaitResult(
                context.recipientResolver()
                        .resolveRecipient(
                                address,
                                message.getDeclaredSizeBytes(),
                                client.getPermit().getPriority()),
                resolution -> {
                    Reply refusal = resolution.refusal();
                    sendRecipientReply(
                            address,
                            refusal != null
                                    ? refusal
                                    : message.addRecipient(
                                            address, resolution.accounts(), client.getPermit()::admitLongList));
                },
                () -> sendRecipientReply(address, Reply.MAILBOX_UNAVAILABLE));
    }

    private void sendRecipientReply(String address, Reply reply) {
        if (reply != Reply.RECIPIENT_OK) {
            recordRefusal(reply, List.of(address));
        }
        sendTransactionReply(reply);
    }

    private void sendTransactionReply(Reply reply) {
        if (reply.isTemporaryRefusal()) {
            temporaryRefusal = reply;
        }
        connection.sendReply(reply);
    }

    boolean hasTransaction() {
        return transaction != null;
    }

    /** Returns the reply to a RCPT, DATA or BDAT that the state of the transaction does not allow. */
    private Reply getSequenceError() {
        if (transaction == null) {
            return Objects.requireNonNullElse(temporaryRefusal, Reply.NEED_MAIL);
        }
        return transaction.hasRecipients()
                ? Reply.CHUNKS_STARTED
                : context.isLmtp() ? Reply.NEED_RECIPIENT : Reply.NO_VALID_RECIPIENTS;
    }

    private Reply startData() {
        if (transaction != null && !transaction.hasRecipients() && temporaryRefusal != null) {
            // Waiting for RSET would count every refused message of a flood as load for a round trip.
            transaction.abort();
            transaction = null;
        }
        if (transaction == null || !transaction.hasRecipients() || transaction.hasContent()) {
            return getSequenceError();
        }
        dataDecoder = new DataDecoder();
        return Reply.START_DATA;
    }

    private boolean consumeData(ByteBuf input, DataDecoder decoder, MailTransaction message) {
        if (!input.isReadable()) {
            return false;
        }
        ByteBuf content = message.prepareContentBuffer();
        boolean isComplete = decoder.decodeData(input, content);
        dataDecoder = isComplete ? null : decoder;
        writeContent(message, content, isComplete ? () -> endMessage(message) : () -> {});
        return isComplete;
    }

    private boolean consumeChunk(ByteBuf input, Command.Chunk remainder) {
        int length = (int) Math.min(remainder.sizeBytes(), input.readableBytes());
        boolean isComplete = length == remainder.sizeBytes();
        chunk = isComplete ? null : new Command.Chunk(remainder.sizeBytes() - length, remainder.isLast());
        MailTransaction message = transaction;
        if (message == null || !message.hasRecipients()) {
            input.skipBytes(length);
            if (isComplete) {
                refuseChunk();
            }
        } else if (length > 0 || isComplete) {
            commandCount = length > 0 ? 0 : commandCount;
            writeContent(
                    message,
                    message.prepareContentBuffer().writeBytes(input, length),
                    isComplete ? () -> endChunk(message, remainder.isLast()) : () -> {});
        }
        return isComplete;
    }

    /** Ends the transaction, so that later chunks cannot form a message without this one (RFC 3030 section 2). */
    private void refuseChunk() {
        Reply reply = Objects.requireNonNullElse(temporaryRefusal, getSequenceError());
        abortTransaction();
        sendTransactionReply(reply);
    }

    private void writeContent(MailTransaction message, ByteBuf content, Runnable continuation) {
        connection.recordContent(content.readableBytes());
        connection.awaitCapacity(message.writeContent(content), continuation, () -> {
            message.refuseMessage(Reply.OVERLOADED);
            continuation.run();
        });
    }

    private void endChunk(MailTransaction message, boolean isLast) {
        if (isLast) {
            endMessage(message);
        } else if (message.getRefusal() != null) {
            endTransaction(message, 1);
        } else {
            connection.sendReply(Reply.OK);
        }
    }

    private void endMessage(MailTransaction message) {
        if (message.getRefusal() != null || !message.hasUnexpandedAlias()) {
            scanMessage(message);
            return;
        }
        connection.awaitResult(
                context.recipientResolver().expandAlias(message.listRecipients().getFirst()),
                accounts -> {
                    message.addMailboxes(accounts);
                    scanMessage(message);
                },
                () -> {
                    message.refuseMessage(Reply.DIRECTORY_UNAVAILABLE);
                    endTransaction(message);
                });
    }

    private void scanMessage(MailTransaction message) {
        if (message.getRefusal() != null || !context.settings().edge().scansBeforeReply() || message.isFromRelay()) {
            endTransaction(message);
            return;
        }
        Consumer<ScannerFindings> findingsHandler = findings -> {
            message.applyFindings(findings);
            if (message.getRefusal() != null) {
                // The scan has used the sender's share, as a commit would.
                client.getPermit().recordCommit(1);
            }
            endTransaction(message);
        };
        connection.awaitResult(
                message.startScan(),
                scanned -> findingsHandler.accept(scanned.getFindings()),
                () -> findingsHandler.accept(ScannerFindings.getDefaultInstance()));
    }

    /** LMTP has one reply for each accepted RCPT. A message is stored for all recipients or none, so they are equal. */
    private void endTransaction(MailTransaction message) {
        endTransaction(message, context.isLmtp() ? message.listRecipients().size() : 1);
    }

    private void endTransaction(MailTransaction message, int replyCount) {
        Reply refusal = message.getRefusal();
        temporaryRefusal = null;
        if (refusal != null) {
            recordRefusal(refusal.getLine().strip() + message.describeScan(), message.listRecipients());
            sendTransactionReply(refusal);
            connection.sendText(refusal.getLine().repeat(replyCount - 1));
        } else {
            hasUncountedRefusal = false;
            commandCount = 0;
            client.getPermit().recordCommit(message.getMailboxCount());
            connection.awaitCommit(message.commit(), replyCount);
        }
        transaction = null;
    }
}

package io.stageflow.mail.smtp;

import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.stageflow.core.graph.RequestNotStoredException;
import io.stageflow.core.graph.Upload;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.events.MailEvent;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.Relay;
import io.stageflow.mail.proto.ScannerFindings;
import io.stageflow.mail.proto.SmtpAction;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One admitted message, from MAIL to its commit or abort. Owned by the connection's event loop. */
final class MailTransaction {
    static final int MAX_RECIPIENT_COUNT = 1000;

    /**
     * The minimum of RFC 5321 4.5.3.1.8. Further recipients need spare capacity, and a permit from the server's shared
     * budget.
     */
    private static final int GUARANTEED_RECIPIENT_COUNT = 100;
    /** Keeps the keys of a request, after alias expansion, within the limit of {@link Upload#commit}. */
    private static final int MAX_MAILBOX_LIST_SIZE_BYTES = 400 * 1024;

    private static final int KEY_OVERHEAD_BYTES = 4;

    /** Three times Rspamd's own limit for a scan. */
    private static final int SCAN_TIMEOUT_SECONDS = 24;

    private static final CompletableFuture<Void> READY = CompletableFuture.allOf();

    private final SessionContext context;
    private final TraceHeaders.Client client;
    private final InetAddress originAddress;
    private final Command.Mail mail;
    private final Upload<Envelope> upload;
    private final Envelope.Builder envelope = Envelope.newBuilder();
    private final Map<String, UserDirectory.Account> mailboxes = new LinkedHashMap<>();
    private int mailboxListSizeBytes;
    private int permitCount;
    private int headerSizeBytes;
    private long bodySizeBytes;
    private @Nullable Reply refusal;

    /** {@code relayClient} is null unless {@code client} is a trusted relay. */
    MailTransaction(
            SessionContext context,
            TraceHeaders.Client client,
            Command.Mail mail,
            Upload<Envelope> upload,
            @Nullable ClientAttributes relayClient) {
        this.context = context;
        this.client = client;
        this.mail = mail;
        this.upload = upload;
        ClientAttributes origin = relayClient == null ? ClientAttributes.NONE : relayClient;
        this.originAddress = Objects.requireNonNullElse(origin.address(), client.address());
        envelope.setHeloName(Objects.requireNonNullElse(origin.heloName(), client.heloName()));
        if (relayClient != null) {
            envelope.setRelay(
                    Relay.newBuilder().setAuthservId(context.settings().edge().relayAuthservId()));
        }
    }

    long getDeclaredSizeBytes() {
        return mail.declaredSizeBytes();
    }

    /** A relay has accepted the message, so refusing its content would cause a bounce to a sender who may be forged. */
    boolean isFromRelay() {
        return envelope.hasRelay();
    }

    boolean hasRecipients() {
        return envelope.getRecipientsCount() > 0;
    }

    /**
     * Whether the only recipient is an alias whose mailboxes did not fit in the budget. It needs {@link #addMailboxes}
     * just before the commit.
     */
    boolean hasUnexpandedAlias() {
        return hasRecipients() && mailboxes.isEmpty();
    }

    List<String> listRecipients() {
        String[] recipients = new String[envelope.getRecipientsCount()];
        Arrays.setAll(recipients, envelope::getRecipients);
        return List.of(recipients);
    }

    boolean hasContent() {
        return headerSizeBytes > 0;
    }

    int getMailboxCount() {
        return mailboxes.size();
    }

    /** Adds {@code address} with all of its {@code accounts}, or with none, and returns the reply to RCPT. */
    Reply addRecipient(String address, List<UserDirectory.Account> accounts, BooleanSupplier admitsLongList) {
        int listSizeBytes = mailboxListSizeBytes;
        for (UserDirectory.Account account : accounts) {
            listSizeBytes += ByteBufUtil.utf8Bytes(account.mailbox()) + KEY_OVERHEAD_BYTES;
        }
        int entryCount = Math.max(envelope.getRecipientsCount() + 1, mailboxes.size() + accounts.size());
        int missingPermitCount = Math.max(0, entryCount - GUARANTEED_RECIPIENT_COUNT - permitCount);
        if (envelope.getRecipientsCount() == MAX_RECIPIENT_COUNT
                || listSizeBytes > MAX_MAILBOX_LIST_SIZE_BYTES
                || hasUnexpandedAlias()
                || (missingPermitCount > 0 && hasRecipients() && !admitsLongList.getAsBoolean())) {
            return Reply.TOO_MANY_RECIPIENTS;
        }
        if (missingPermitCount > 0 && !context.recipientBudget().tryAcquire(missingPermitCount)) {
            if (hasRecipients()) {
                return Reply.TOO_MANY_RECIPIENTS;
            }
            // A sender can move later recipients to another transaction, but cannot divide the first one.
            envelope.addRecipients(address);
            return Reply.RECIPIENT_OK;
        }
        permitCount += missingPermitCount;
        mailboxListSizeBytes = listSizeBytes;
        envelope.addRecipients(address);
        addMailboxes(accounts);
        return Reply.RECIPIENT_OK;
    }

    void addMailboxes(List<UserDirectory.Account> accounts) {
        int recipientIndex = envelope.getRecipientsCount() - 1;
        for (UserDirectory.Account account : accounts) {
            if (mailboxes.put(account.mailbox(), account) == null) {
                envelope.addRecipientIndexes(recipientIndex);
            }
        }
    }

    /**
     * Returns the event loop's staging buffer; the caller appends content and calls {@link #writeContent}. The first
     * buffer starts with the trace headers, so a message that arrives in one read reaches the upload in one write.
     */
    ByteBuf prepareContentBuffer() {
        ByteBuf buffer = context.contentBuffer().clear();
        if (!hasContent()) {
            envelope.setReceivedEpochMillis(System.currentTimeMillis());
            buffer.writeBytes(context.traceHeaders()
                    .formatHeaders(
                            client,
                            mail.reversePath(),
                            envelope.getRecipientsList(),
                            envelope.getReceivedEpochMillis()));
            headerSizeBytes = buffer.readableBytes();
        }
        return buffer;
    }

    /** Returns the future of {@link Upload#writeBody}. The content of a refused message is discarded. */
    CompletableFuture<Void> writeContent(ByteBuf content) {
        if (bodySizeBytes <= headerSizeBytes) {
            headerSizeBytes += TraceHeaders.separateContinuationLine(content, (int) (headerSizeBytes - bodySizeBytes));
        }
        bodySizeBytes += content.readableBytes();
        if (bodySizeBytes - headerSizeBytes > context.settings().maxMessageSizeBytes()) {
            refuseMessage(Reply.MESSAGE_TOO_LARGE);
        }
        return refusal == null ? upload.writeBody(content.nioBuffer()) : READY;
    }

    /** Discards the message; {@code reply} is due when the client has finished sending it. */
    void refuseMessage(Reply reply) {
        refusal = reply;
        abort();
    }

    @Nullable
    Reply getRefusal() {
        return refusal;
    }

    /** Runs Rspamd on the complete message. The caller passes the result to {@link #applyFindings}. */
    CompletableFuture<Envelope> startScan() {
        // The queue id is a position in the message log, which a refused message never has.
        String scanId = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
        Envelope input = buildEnvelope().toBuilder()
                .setIsBeforeReply(true)
                .setScanId(scanId)
                .build();
        return upload.<Envelope, Envelope>screenRequest(MailGraph.SCAN_STAGE, input)
                .orTimeout(SCAN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Refuses the message, or keeps {@code findings} so that Rspamd does not scan it again. */
    void applyFindings(ScannerFindings findings) {
        envelope.setFindings(findings);
        if (findings.getRspamdResult().isEmpty()) {
            refuseMessage(Reply.SCANNER_UNAVAILABLE);
        } else if (findings.getSmtpAction() != SmtpAction.ACCEPT) {
            refuseMessage(
                    findings.getSmtpAction() == SmtpAction.REJECT ? Reply.CONTENT_REJECTED : Reply.CONTENT_DEFERRED);
        }
    }

    /** Returns Rspamd's result for the event log, or an empty string. */
    String describeScan() {
        String result = envelope.getFindings().getRspamdResult();
        return result.isEmpty() ? "" : "; Rspamd: " + result.replace("\r\n", "");
    }

    private Envelope buildEnvelope() {
        int index = 0;
        while (index < envelope.getRecipientIndexesCount()
                && envelope.getRecipientIndexes(index) == Math.min(index, envelope.getRecipientsCount() - 1)) {
            index++;
        }
        if (index == envelope.getRecipientIndexesCount()) {
            envelope.clearRecipientIndexes();
        }
        return envelope.setReversePath(mail.reversePath())
                .setClientAddress(UnsafeByteOperations.unsafeWrap(originAddress.getAddress()))
                .setBodySizeBytes(bodySizeBytes)
                .build();
    }

    CompletableFuture<String> commit() {
        releasePermits();
        context.recipientResolver().recordMessage(mailboxes.values(), bodySizeBytes);
        List<String> recipients = listRecipients();
        String scanDescription = describeScan();
        CompletableFuture<String> queueId = upload.commit(List.copyOf(mailboxes.keySet()), buildEnvelope());
        queueId.whenComplete((id, failure) -> {
            boolean isRefused = failure != null && queueId.exceptionNow() instanceof RequestNotStoredException;
            String failureText = isRefused ? Reply.NOT_READY.getLine() : "No reply; the message may be delivered";
            context.events()
                    .recordEvent(
                            isRefused ? MailEvent.Kind.REFUSED : MailEvent.Kind.ACCEPTED,
                            originAddress,
                            mail.reversePath(),
                            recipients,
                            id != null ? MailEvent.QUEUED_PREFIX + id + scanDescription : failureText);
        });
        return queueId;
    }

    void abort() {
        releasePermits();
        upload.abort();
    }

    private void releasePermits() {
        if (permitCount > 0) {
            context.recipientBudget().release(permitCount);
            permitCount = 0;
        }
    }
}

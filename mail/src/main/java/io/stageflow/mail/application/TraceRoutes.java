package io.stageflow.mail.application;

import com.google.protobuf.ByteString;
import io.netty.util.NetUtil;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mailbox.client.FolderSearch;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.IndexedMailSearch;
import io.stageflow.mail.search.TextCondition;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.config.UserError;
import io.stageflow.server.node.Application;
import io.stageflow.server.node.RequestLookup;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /trace}. A trace is derived from the message log, the mailboxes and the index, so delivery writes nothing
 * for it.
 */
final class TraceRoutes {

    private record FolderMessage(String folder, long clientUid, StoredMessage message) {}

    private static final int MAX_TRACE_COUNT = 20;

    private final Application.Services<Envelope> services;
    private final GraphRuntime<Envelope> runtime;
    private final UserDirectory directory;
    private final IndexedMailSearch search;

    TraceRoutes(Application.Services<Envelope> services, UserDirectory directory) {
        this.services = services;
        this.runtime = services.runtime();
        this.directory = directory;
        search = new IndexedMailSearch(runtime.getDeferredClient(MailGraph.INDEX_STAGE), runtime.getBodyReader());
    }

    void addRoutes() {

        services.adminServer()
                .addRoute(
                        "GET",
                        "/trace",
                        exchange -> createResponse(Stream.of(
                                AdminServer.getParameter(exchange, "queue_id", RequestLookup::parseRequestId))));
        services.adminServer()
                .addRoute(
                        "GET",
                        "/trace/search",
                        exchange -> createResponse(findQueueIds(
                                AdminServer.getParameter(exchange, "recipient"),
                                AdminServer.getParameter(exchange, "message_id").strip())));
    }

    private AdminServer.Response createResponse(Stream<String> queueIds) {
        return AdminServer.Response.createJson(
                200,
                queueIds.distinct()
                        .limit(MAX_TRACE_COUNT)
                        .flatMap(queueId -> traceMessage(queueId).stream())
                        .toList());
    }

    private Stream<String> findQueueIds(String recipient, String messageId) {
        List<UserDirectory.Account> accounts =
                directory.resolveRecipient(recipient).join();
        if (accounts.isEmpty()) {
            throw new UserError("the directory has no recipient " + recipient);
        }
        TextCondition condition = new TextCondition.HeaderText(
                "Message-ID", messageId.startsWith("<") ? messageId : "<" + messageId + ">");
        return accounts.stream()
                .flatMap(account -> findMessages(
                        account.mailbox(),
                        (folder, uids) -> folder.filterByText(
                                uids,
                                search.startSearch(
                                        account.mailbox(),
                                        List.of(condition),
                                        folder.state().getLastSequence()),
                                _ -> {})))
                .map(TraceRoutes::getQueueId);
    }

    private Optional<MessageTrace> traceMessage(String queueId) {
        return services.requests().findRequest(queueId).map(request -> describeRequest(queueId, request));
    }

    private MessageTrace describeRequest(String queueId, RequestLookup.FoundRequest request) {
        Envelope envelope = request.input() == null ? null : Codec.decodeTrusted(Envelope::parseFrom, request.input());
        return new MessageTrace(
                queueId,
                request.writerNodeId(),
                envelope == null || envelope.hasMailboxCommand() ? null : describeReceipt(envelope),
                request.holderNodeIds(),
                request.waitsFor(),
                request.keys().stream()
                        .map(mailbox -> describeMailbox(mailbox, queueId, envelope))
                        .toList(),
                request.silentNodeIds());
    }

    private static MessageTrace.Receipt describeReceipt(Envelope envelope) {
        return new MessageTrace.Receipt(
                Instant.ofEpochMilli(envelope.getReceivedEpochMillis()).toString(),
                NetUtil.bytesToIpAddress(envelope.getClientAddress().toByteArray()),
                envelope.getHeloName(),
                envelope.getReversePath(),
                List.copyOf(envelope.getRecipientsList()),
                envelope.getBodySizeBytes());
    }

    /** Limits the records that a trace reads to those with the arrival date of {@code envelope}. */
    private static SequenceSet filterByArrival(FolderSearch folder, SequenceSet uids, @Nullable Envelope envelope) {
        if (envelope == null) {
            return uids;
        }
        long day = envelope.hasMailboxCommand()
                ? StoredMessages.getReceivedEpochDay(
                        StoredMessages.getUploadedMessage(envelope.getMailboxCommand().toBuilder())
                                .build())
                : Duration.ofMillis(envelope.getReceivedEpochMillis()).toDays();
        return folder.filterByDay(uids, day, day + 1);
    }

    private MessageTrace.MailboxState describeMailbox(String mailbox, String queueId, @Nullable Envelope envelope) {
        try {
            return new MessageTrace.MailboxState(
                    mailbox,
                    findMessages(mailbox, (folder, uids) -> filterByArrival(folder, uids, envelope))
                            .filter(entry -> getQueueId(entry).equals(queueId))
                            .map(entry -> new MessageTrace.Copy(
                                    entry.folder(),
                                    entry.clientUid(),
                                    entry.message()
                                            .getHeaderPrefix()
                                            .toStringUtf8()
                                            .replaceAll("\r\n[ \t]", " ")
                                            .lines()
                                            .toList(),
                                    search.isIndexed(mailbox, entry.message().getSequence())))
                            .toList(),
                    null);
        } catch (CompletionException failure) {
            return new MessageTrace.MailboxState(
                    mailbox,
                    List.of(),
                    String.valueOf(Objects.requireNonNullElse(failure.getCause(), failure)
                            .getMessage()));
        }
    }

    private Stream<FolderMessage> findMessages(
            String mailbox, BiFunction<FolderSearch, SequenceSet, SequenceSet> filter) {
        MailboxClient client = new MailboxClient(runtime.getKeyedClient(), mailbox);
        return Folders.listFolders(client.readCatalog()).stream().flatMap(entry -> {
            int folderId = entry.getFolderId();
            SequenceSet uids = client.readUids(folderId);
            FolderState state = client.readState(folderId).getState();
            List<ByteString> blocks = new ArrayList<>();
            client.extendSequenceBlocks(folderId, blocks, state.getLastUid());
            FolderSearch folder = new FolderSearch(client, folderId, state, () -> blocks, Map.of(), _ -> {});
            return folder.readMessages(filter.apply(folder, uids))
                    .map(message -> new FolderMessage(entry.getName(), message.getUid() - state.getUidBase(), message));
        });
    }

    private static String getQueueId(FolderMessage entry) {
        return RequestLookup.getRequestId(StoredMessages.getBodyReference(entry.message()));
    }
}

package io.stageflow.mail.application;

import com.google.protobuf.ByteString;
import io.netty.util.NetUtil;
import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.delivery.UndeliveredRequest;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.mailbox.FolderSearch;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxClient;
import io.stageflow.mail.mailbox.MailboxStage;
import io.stageflow.mail.mailbox.MessageUploads;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.IndexedMailSearch;
import io.stageflow.mail.search.TextCondition;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.config.UserError;
import io.stageflow.server.node.Application;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /trace}. A trace is derived from the message log, the mailboxes and the index, so delivery writes nothing
 * for it.
 */
final class TraceRoutes {
    /** One node's part of a trace. */
    record NodeFinding(List<byte[]> references, @Nullable String waitsFor) {}

    private record FolderMessage(String folder, StoredMessage message) {}

    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_TRACE_COUNT = 20;

    private final Application.Services<Envelope> services;
    private final ClusterNode<Envelope> node;
    private final UserDirectory directory;
    private final IndexedMailSearch search;

    TraceRoutes(Application.Services<Envelope> services, UserDirectory directory) {
        this.services = services;
        this.node = services.runtime();
        this.directory = directory;
        search = new IndexedMailSearch(node.getDeferredClient(MailGraph.INDEX_STAGE), node.getBodyReader());
    }

    void addRoutes() {
        services.operations()
                .addOperation(
                        "trace",
                        queueId -> node.getLog()
                                .findLocalCopies(MessageId.parseText(queueId))
                                .thenApplyAsync(
                                        references -> new NodeFinding(
                                                references.stream()
                                                        .map(BodyReference::encoded)
                                                        .toList(),
                                                node
                                                        .listUndeliveredRequests(
                                                                request -> request.id()
                                                                        .equals(queueId),
                                                                1)
                                                        .stream()
                                                        .map(UndeliveredRequest::reason)
                                                        .findFirst()
                                                        .orElse(null)),
                                        node.getEventLoop())
                                .join());
        services.adminServer()
                .addRoute(
                        "GET",
                        "/trace",
                        exchange -> createResponse(
                                Stream.of(AdminServer.getParameter(exchange, "queue_id", MessageId::parseText))));
        services.adminServer()
                .addRoute(
                        "GET",
                        "/trace/search",
                        exchange -> createResponse(findQueueIds(
                                AdminServer.getParameter(exchange, "recipient"),
                                AdminServer.getParameter(exchange, "message_id").strip())));
    }

    private AdminServer.Response createResponse(Stream<MessageId> queueIds) {
        return AdminServer.Response.createJson(
                200,
                queueIds.distinct()
                        .limit(MAX_TRACE_COUNT)
                        .flatMap(queueId -> traceMessage(queueId).stream())
                        .toList());
    }

    private Stream<MessageId> findQueueIds(String recipient, String messageId) {
        List<UserDirectory.Account> accounts =
                directory.resolveRecipient(recipient).join();
        if (accounts.isEmpty()) {
            throw new UserError("the directory has no recipient " + recipient);
        }
        TextCondition condition = new TextCondition.HeaderText(
                "Message-ID", messageId.startsWith("<") ? messageId : "<" + messageId + ">");
        return accounts.stream()
                .flatMap(account -> findMessages(
                        account.mailbox(), (folder, uids) -> folder.filterByText(uids, condition, _ -> {})))
                .map(TraceRoutes::getQueueId);
    }

    private Optional<MessageTrace> traceMessage(MessageId queueId) {
        List<Integer> holderNodeIds = new ArrayList<>();
        List<Integer> silentNodeIds = new ArrayList<>();
        Set<BodyReference> references = new LinkedHashSet<>();
        String waitsFor = null;
        for (var result :
                services.operations().runOnAllNodes("trace", queueId.toString(), NodeFinding.class, NODE_TIMEOUT)) {
            NodeFinding finding = result.value();
            if (finding == null) {
                silentNodeIds.add(result.nodeId());
                continue;
            }
            if (!finding.references().isEmpty()) {
                holderNodeIds.add(result.nodeId());
            }
            finding.references().forEach(encoded -> references.add(new BodyReference(encoded)));
            waitsFor = waitsFor == null ? finding.waitsFor() : waitsFor;
        }
        RecordContent content = readAnyCopy(references);
        if (content == null) {
            if (!silentNodeIds.isEmpty()) {
                throw new UnavailableException(
                        "queueId=%s was not found, but nodes %s did not answer".formatted(queueId, silentNodeIds));
            }
            return Optional.empty();
        }
        Envelope envelope = content.input() == null ? null : parseEnvelope(content.input());
        return Optional.of(new MessageTrace(
                queueId.toString(),
                queueId.streamId().nodeId(),
                envelope == null || envelope.hasMailboxCommand() ? null : describeReceipt(envelope),
                holderNodeIds,
                waitsFor,
                content.keys().stream()
                        .map(mailbox -> describeMailbox(mailbox, queueId, envelope))
                        .toList(),
                silentNodeIds));
    }

    /** Returns null if every copy has been reclaimed. */
    private @Nullable RecordContent readAnyCopy(Set<BodyReference> references) {
        CompletionException lastFailure = null;
        for (BodyReference reference : references) {
            try {
                return node.getLog()
                        .readContent(reference, Priority.INTERACTIVE)
                        .join();
            } catch (CompletionException failure) {
                lastFailure = failure.getCause() instanceof BodyReclaimedException ? lastFailure : failure;
            }
        }
        if (lastFailure != null) {
            throw lastFailure;
        }
        return null;
    }

    private static Envelope parseEnvelope(byte[] input) {
        try {
            return Envelope.parseFrom(io.stageflow.cluster.graph.proto.StoredRequest.parseFrom(input)
                    .getInput());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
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
                ? MailboxStage.getReceivedEpochDay(MessageUploads.getMessage(envelope.getMailboxCommand().toBuilder())
                        .build())
                : Duration.ofMillis(envelope.getReceivedEpochMillis()).toDays();
        return folder.filterByDay(uids, day, day + 1);
    }

    private MessageTrace.MailboxState describeMailbox(String mailbox, MessageId queueId, @Nullable Envelope envelope) {
        try {
            return new MessageTrace.MailboxState(
                    mailbox,
                    findMessages(mailbox, (folder, uids) -> filterByArrival(folder, uids, envelope))
                            .filter(entry -> getQueueId(entry).equals(queueId))
                            .map(entry -> new MessageTrace.Copy(
                                    entry.folder(),
                                    entry.message().getUid(),
                                    entry.message()
                                            .getHeaderPrefix()
                                            .toStringUtf8()
                                            .lines()
                                            .toList(),
                                    search.isIndexed(mailbox, entry.message().getSequence())))
                            .toList(),
                    null);
        } catch (CompletionException failure) {
            return new MessageTrace.MailboxState(
                    mailbox,
                    List.of(),
                    String.valueOf(Futures.unwrapFailure(failure).getMessage()));
        }
    }

    private Stream<FolderMessage> findMessages(
            String mailbox, BiFunction<FolderSearch, SequenceSet, SequenceSet> filter) {
        MailboxClient client = new MailboxClient(node.getKeyedClient(), mailbox);
        return Folders.listFolders(client.readCatalog()).stream().flatMap(entry -> {
            int folderId = entry.getFolderId();
            SequenceSet uids = client.readUids(folderId);
            FolderState state = client.readState(folderId).getState();
            List<ByteString> blocks = new ArrayList<>();
            client.extendSequenceBlocks(folderId, blocks, state.getLastUid());
            FolderSearch folder = new FolderSearch(search, client, folderId, state, () -> blocks);
            return folder.readMessages(filter.apply(folder, uids))
                    .map(message -> new FolderMessage(entry.getName(), message));
        });
    }

    private static MessageId getQueueId(FolderMessage entry) {
        return MessageId.fromReference(MailboxStage.getBodyReference(entry.message()));
    }
}

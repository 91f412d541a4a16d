package io.stageflow.server.node;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.delivery.UndeliveredRequest;
import io.stageflow.cluster.graph.proto.StoredRequest;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.server.admin.NodeOperations;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Finds a request by the id that its commit returned. Thread-safe; lookups block. */
public final class RequestLookup {
    /**
     * A request in the message log.
     *
     * @param input encoded by the codec of its source, or null for a part of a large body
     * @param waitsFor null unless the request is known to be undelivered
     */
    public record FoundRequest(
            int writerNodeId,
            List<String> keys,
            byte @Nullable [] input,
            List<Integer> holderNodeIds,
            @Nullable String waitsFor,
            List<Integer> silentNodeIds) {}

    /** The keys of a request, and its input as the codec of its source has encoded it. */
    public record StoredInput(List<String> keys, byte[] input) {}

    /** One node's part of a lookup. */
    record NodeFinding(List<byte[]> references, @Nullable String waitsFor) {}

    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(5);
    private static final String OPERATION_NAME = "find-request";

    private final ClusterNode<?> node;
    private final NodeOperations operations;

    RequestLookup(ClusterNode<?> node, NodeOperations operations) {
        this.node = node;
        this.operations = operations;
        operations.addOperation(OPERATION_NAME, this::findLocally);
    }

    /** Returns the canonical form of a request id, or throws an {@code IllegalArgumentException}. */
    public static String parseRequestId(String text) {
        return MessageId.parseText(text).toString();
    }

    public static int getWriterNodeId(String requestId) {
        return MessageId.parseText(requestId).streamId().nodeId();
    }

    public static String getRequestId(BodyReference body) {
        return MessageId.fromReference(body).toString();
    }

    /** Returns nothing if the id is unknown or every copy has been reclaimed. Throws if a silent node may have one. */
    public Optional<FoundRequest> findRequest(String requestId) {
        List<Integer> holderNodeIds = new ArrayList<>();
        List<Integer> silentNodeIds = new ArrayList<>();
        Set<BodyReference> references = new LinkedHashSet<>();
        String waitsFor = null;
        for (var result : operations.runOnAllNodes(OPERATION_NAME, requestId, NodeFinding.class, NODE_TIMEOUT)) {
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
            content = node.getLog()
                    .readArchivedContent(MessageId.parseText(requestId))
                    .join()
                    .orElse(null);
        }
        if (content == null) {
            if (!silentNodeIds.isEmpty()) {
                throw new UnavailableException(
                        "requestId=%s was not found, but nodes %s did not answer".formatted(requestId, silentNodeIds));
            }
            return Optional.empty();
        }
        return Optional.of(new FoundRequest(
                getWriterNodeId(requestId),
                content.keys(),
                decodeInput(content),
                holderNodeIds,
                waitsFor,
                silentNodeIds));
    }

    /** Returns the request that has {@code body}, or nothing if it has been reclaimed. */
    public Optional<StoredInput> readRequest(BodyReference body) {
        return Optional.ofNullable(readAnyCopy(Set.of(body)))
                .flatMap(content ->
                        Optional.ofNullable(decodeInput(content)).map(input -> new StoredInput(content.keys(), input)));
    }

    private static byte @Nullable [] decodeInput(RecordContent content) {
        return content.input() == null
                ? null
                : Codec.decodeTrusted(StoredRequest::parseFrom, content.input())
                        .getInput()
                        .toByteArray();
    }

    private NodeFinding findLocally(String requestId) {
        List<BodyReference> references =
                node.getLog().findLocalCopies(MessageId.parseText(requestId)).join();
        List<UndeliveredRequest> undelivered = CompletableFuture.supplyAsync(
                        () -> node.listUndeliveredRequests(
                                request -> request.id().equals(requestId), 1),
                        node.getEventLoop())
                .join();
        return new NodeFinding(
                references.stream().map(BodyReference::encoded).toList(),
                undelivered.isEmpty() ? null : undelivered.getFirst().reason());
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
}

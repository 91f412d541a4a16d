package io.stageflow.mail.application;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FallbackEntry;
import io.stageflow.mail.rescan.FallbackList;
import io.stageflow.mail.rescan.Rescanner;
import io.stageflow.mail.scanner.ExternalScanStage;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.node.Application.Services;
import io.stageflow.server.node.FailedItemRoutes;
import io.stageflow.server.node.RequestLookup;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code GET /fallbacks} and {@code POST /fallbacks/rescan}, for the messages that were delivered without a verdict.
 */
public final class FallbackRoutes {
    /** One message. {@code nextAttempt} is null if only an operator starts another. */
    public record ListedMessage(
            String queueId, int attemptCount, @Nullable String nextAttempt) {}

    /** The first of {@code totalCount} messages. */
    public record Listing(List<ListedMessage> messages, long totalCount, List<Integer> unavailablePartitionIds) {}

    private static final int MAX_LISTED_MESSAGE_COUNT = 1000;
    private static final int MAX_CONCURRENT_PARTITION_COUNT = 64;

    /** The priority of bulk work; see {@code SourceSession.admitRequest}. */
    private static final double RESCAN_PRIORITY = 0.5;

    private FallbackRoutes() {}

    /** Also starts to scan the messages of {@code list}. */
    static void addRoutes(Services<Envelope> services, FallbackList list, @Nullable ExternalScanStage scanStage) {
        new Rescanner(
                        list,
                        services.runtime(),
                        scanStage != null,
                        body -> services.requests()
                                .readRequest(body)
                                .map(request -> new Rescanner.Request(
                                        Codec.decodeTrusted(Envelope.newBuilder()::mergeFrom, request.input())
                                                .setScanId(RequestLookup.getRequestId(body))
                                                .build(),
                                        request.keys())),
                        () -> services.runtime().getSource().getLoad() < RESCAN_PRIORITY
                                && (scanStage == null || scanStage.isAvailable()),
                        InstantSource.system())
                .start();
        AdminServer server = services.adminServer();
        server.addRoute("GET", "/fallbacks", _ -> visitEntries(list, _ -> true, _ -> {}));
        server.addRoute("POST", "/fallbacks/rescan", exchange -> {
            String id = AdminServer.getParameter(
                    exchange,
                    "id",
                    text -> text.equals(FailedItemRoutes.ALL_IDS) ? text : RequestLookup.parseRequestId(text));
            return visitEntries(
                    list,
                    entry -> id.equals(FailedItemRoutes.ALL_IDS) || id.equals(getQueueId(entry)),
                    list::resetAttempts);
        });
    }

    private static AdminServer.Response visitEntries(
            FallbackList list, Predicate<FallbackEntry> filter, Consumer<FallbackEntry> action) {
        Set<Integer> unavailableIds = new ConcurrentSkipListSet<>();
        List<FallbackEntry> entries = IntStream.range(0, list.keys().getPartitionCount())
                .boxed()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_PARTITION_COUNT, partitionId -> {
                    try {
                        List<FallbackEntry> selected =
                                list.streamEntries(partitionId).filter(filter).toList();
                        selected.forEach(action);
                        return selected;
                    } catch (CompletionException _) {
                        unavailableIds.add(partitionId);
                        return List.<FallbackEntry>of();
                    }
                }))
                .flatMap(List::stream)
                .toList();
        return AdminServer.Response.createJson(
                200,
                new Listing(
                        entries.stream()
                                .limit(MAX_LISTED_MESSAGE_COUNT)
                                .map(FallbackRoutes::describeEntry)
                                .toList(),
                        entries.size(),
                        List.copyOf(unavailableIds)));
    }

    private static ListedMessage describeEntry(FallbackEntry entry) {
        long nextEpochMillis = Math.max(entry.getNextAttemptEpochMillis(), System.currentTimeMillis());
        return new ListedMessage(
                getQueueId(entry),
                entry.getAttemptCount(),
                entry.getIsSuspended()
                        ? null
                        : Instant.ofEpochSecond(nextEpochMillis / 1000).toString());
    }

    private static String getQueueId(FallbackEntry entry) {
        return RequestLookup.getRequestId(
                new BodyReference(entry.getBodyReference().toByteArray()));
    }
}

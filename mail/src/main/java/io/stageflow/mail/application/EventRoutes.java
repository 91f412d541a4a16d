package io.stageflow.mail.application;

import io.stageflow.mail.events.MailEvent;
import io.stageflow.mail.events.MailEventLog;
import io.stageflow.mail.events.MailEventQuery;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.Json;
import io.stageflow.server.node.RequestLookup;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** {@code GET /events}, which searches the {@link MailEventLog} of every node, and {@code GET /events/acceptance}. */
public final class EventRoutes {
    /** The newest matching events, oldest first, and the reasons for which others may be missing. */
    public record Listing(
            List<MailEvent> events, long omittedCount, int unreadableFileCount, List<Integer> silentNodeIds) {}

    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(30);

    private EventRoutes() {}

    /** Also starts to write the events of {@code log}. */
    static void addRoutes(MailEventLog log, Duration erasurePeriod, AdminServer server, NodeOperations operations) {
        ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("event-log").daemon().factory());
        writer.scheduleWithFixedDelay(log::flushEvents, 1, 1, TimeUnit.SECONDS);
        log.scheduleRotation(writer, erasurePeriod);
        operations.addOperation("events", query -> log.findEvents(Json.MAPPER.readValue(query, MailEventQuery.class)));
        operations.addOperation("find-acceptance", log::findAcceptance);
        server.addRoute("GET", "/events/acceptance", exchange -> {
            String queueId = AdminServer.getParameter(exchange, "queue_id", RequestLookup::parseRequestId);
            MailEventLog.Result result = operations
                    .runOnNode(
                            RequestLookup.getWriterNodeId(queueId),
                            "find-acceptance",
                            queueId,
                            MailEventLog.Result.class,
                            NODE_TIMEOUT)
                    .join()
                    .value();
            return AdminServer.Response.createJson(200, result == null ? List.of() : result.events());
        });
        server.addRoute(
                "GET",
                "/events",
                exchange -> AdminServer.Response.createJson(
                        200,
                        collectEvents(
                                operations,
                                new MailEventQuery(
                                        AdminServer.getParameter(exchange, "sender"),
                                        AdminServer.getParameter(exchange, "recipient"),
                                        AdminServer.getParameter(exchange, "client"),
                                        AdminServer.getParameter(exchange, "since", Instant::parse)
                                                .toEpochMilli(),
                                        AdminServer.getParameter(exchange, "until", Instant::parse)
                                                .toEpochMilli()))));
    }

    private static Listing collectEvents(NodeOperations operations, MailEventQuery query) {
        var responses = operations.runOnAllNodes(
                "events", Json.MAPPER.writeValueAsString(query), MailEventLog.Result.class, NODE_TIMEOUT);
        List<MailEventLog.Result> results = responses.stream()
                .flatMap(response -> Stream.ofNullable(response.value()))
                .toList();
        List<MailEvent> events = results.stream()
                .flatMap(result -> result.events().stream())
                .sorted(Comparator.comparingLong(MailEvent::epochMillis))
                .toList();
        return new Listing(
                events.subList(Math.max(0, events.size() - MailEventQuery.MAX_RESULT_COUNT), events.size()),
                results.stream().mapToLong(MailEventLog.Result::omittedCount).sum(),
                results.stream()
                        .mapToInt(MailEventLog.Result::unreadableFileCount)
                        .sum(),
                responses.stream()
                        .filter(response -> response.value() == null)
                        .map(NodeOperations.Result::nodeId)
                        .toList());
    }
}

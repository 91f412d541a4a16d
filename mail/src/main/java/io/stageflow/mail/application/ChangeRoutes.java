package io.stageflow.mail.application;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.sun.net.httpserver.HttpExchange;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.ChangeFeed;
import io.stageflow.core.graph.Codec;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.proto.MailboxChange;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.AdminServer.Response;
import io.stageflow.server.config.Json;
import io.stageflow.server.node.RequestLookup;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The change feed in the admin API: {@code GET /changes}, and {@code POST /changes/start} and {@code /stop}. */
record ChangeRoutes(ChangeFeed feed, char hierarchyDelimiter) {
    private static final int MAX_WAIT_SECONDS = 120;

    record Page(List<Change> changes, String cursor, List<String> gaps, int unavailablePartitions) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Change(
            String id,
            String mailbox,
            String kind,
            @Nullable String queueId,
            @Nullable Messages from,
            @Nullable Messages to) {}

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Messages(
            String folder, long uidValidity, @Nullable List<Long> uids) {}

    void addRoutes(AdminServer server) {
        server.addRoute("POST", "/changes/start", reportStopped(_ -> {
            feed.startRecording().join();
            return Response.createJson(200, Map.of("cursor", feed.createCursor().join()));
        }));
        server.addRoute("POST", "/changes/stop", _ -> {
            feed.stopRecording().join();
            return Response.createJson(200, Map.of());
        });
        server.addRoute("GET", "/changes", reportStopped(this::readChanges));
    }

    private Response readChanges(HttpExchange exchange) {
        ChangeFeed.Page page = feed.readChanges(
                        AdminServer.getParameter(exchange, "cursor"),
                        AdminServer.getParameter(exchange, "wait", ChangeRoutes::parseWait))
                .join();
        return new Response(
                page.gaps().isEmpty() ? 200 : 410,
                "application/json",
                Json.encodeCompactly(new Page(
                        page.changes().stream().map(this::describeChange).toList(),
                        page.cursor(),
                        page.gaps().stream().map(ChangeRoutes::formatName).toList(),
                        page.unavailablePartitionCount())));
    }

    private static Duration parseWait(String text) {
        int seconds = Integer.parseInt(text);
        if (seconds < 0 || seconds > MAX_WAIT_SECONDS) {
            throw new IllegalArgumentException("expected 0 to " + MAX_WAIT_SECONDS + " seconds");
        }
        return Duration.ofSeconds(seconds);
    }

    private static AdminServer.Handler reportStopped(AdminServer.Handler handler) {
        return exchange -> {
            try {
                return handler.handleRequest(exchange);
            } catch (CompletionException failure) {
                if (failure.getCause() instanceof ChangeFeed.StoppedException) {
                    return Response.createError(409, "the change feed is stopped; send POST /changes/start");
                }
                throw failure;
            }
        };
    }

    private Change describeChange(ChangeFeed.Change encodedChange) {
        MailboxChange change = Codec.decodeTrusted(MailboxChange::parseFrom, encodedChange.value());
        boolean isExpunge = change.getKind() == MailboxChange.Kind.EXPUNGE;
        Messages messages = describeMessages(change.getMessages());
        return new Change(
                encodedChange.id(),
                encodedChange.key(),
                formatName(change.getKind()),
                change.getBodyReference().isEmpty()
                        ? null
                        : RequestLookup.getRequestId(
                                new BodyReference(change.getBodyReference().toByteArray())),
                isExpunge ? messages : change.hasSource() ? describeMessages(change.getSource()) : null,
                isExpunge ? null : messages);
    }

    private Messages describeMessages(MailboxChange.Messages messages) {
        return new Messages(
                Folders.swapDelimiters(messages.getFolderName(), hierarchyDelimiter),
                messages.getUidValidity(),
                messages.getUidsCount() == 0
                        ? null
                        : messages.getUidsList().stream()
                                .map(uid -> uid - messages.getUidBase())
                                .toList());
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}

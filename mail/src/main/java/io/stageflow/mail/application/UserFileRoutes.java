package io.stageflow.mail.application;

import io.stageflow.mail.directory.FileUserStore;
import io.stageflow.mail.directory.IdLookup;
import io.stageflow.mail.directory.UserFileStatus;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.UserError;
import java.time.Duration;
import java.util.List;

/** The {@code /directory} routes of the admin API that only a user file has. */
public record UserFileRoutes(FileUserStore store, IdLookup ids) {
    /** The response of {@code GET /directory/status}. */
    public record Status(List<NodeOperations.Result<UserFileStatus>> nodes) {}

    /** The response of {@code POST /directory/confirm}: whether each node now uses that version. */
    public record Confirmation(List<NodeOperations.Result<Boolean>> nodes) {}

    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(20);

    void addRoutes(AdminServer server, NodeOperations operations) {
        operations.addOperation("directory-status", _ -> store.getStatus());
        operations.addOperation("directory-confirm", store::confirmVersion);
        server.addRoute(
                "GET",
                "/directory/status",
                _ -> AdminServer.Response.createJson(
                        200,
                        new Status(operations.runOnAllNodes(
                                "directory-status", "", UserFileStatus.class, STATUS_TIMEOUT))));
        server.addRoute(
                "POST",
                "/directory/confirm",
                request -> AdminServer.Response.createJson(
                        200,
                        new Confirmation(operations.runOnAllNodes(
                                "directory-confirm",
                                AdminServer.getParameter(request, "version"),
                                Boolean.class,
                                CONFIRMATION_TIMEOUT))));
        server.addBinaryRoute("/directory/ids", request -> {
            try {
                return Json.MAPPER.writeValueAsBytes(
                        ids.findMailboxes(Json.MAPPER.readValue(request.readAllBytes(), IdLookup.Request.class)));
            } catch (IllegalArgumentException failure) {
                throw new UserError(String.valueOf(failure.getMessage()), failure);
            }
        });
    }
}

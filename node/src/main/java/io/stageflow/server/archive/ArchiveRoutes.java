package io.stageflow.server.archive;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.archive.Archive;
import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The routes of the admin API for the archive. */
public final class ArchiveRoutes {
    /** One node in the response of {@code GET /archive}. It has a {@code status} or an {@code error}. */
    public record NodeState(
            int nodeId,
            Archive.@Nullable Status status,
            @Nullable String error) {}

    private static final String STATUS_OPERATION = "archive-status";
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

    private final ClusterNode<?> node;

    public ArchiveRoutes(ClusterNode<?> node) {
        this.node = node;
    }

    public void addRoutes(AdminServer server, NodeOperations operations) {
        operations.addOperation(
                STATUS_OPERATION, _ -> callArchive(archive -> CompletableFuture.completedFuture(archive.getStatus())));
        server.addRoute(
                "GET",
                "/archive",
                _ -> AdminServer.Response.createJson(
                        200,
                        operations.runOnAllNodes(STATUS_OPERATION, "", Archive.Status.class, STATUS_TIMEOUT).stream()
                                .map(result -> new NodeState(result.nodeId(), result.value(), result.error()))
                                .toList()));
        server.addRoute("POST", "/archive/resume", _ -> createResponse(Archive::resumeWrites));
        server.addRoute("POST", "/archive/take-over", exchange -> {
            boolean allowsEmptyStore = AdminServer.getParameter(exchange, "allow_empty", Settings::parseBoolean);
            return createResponse(archive -> archive.takeOverStore(allowsEmptyStore));
        });
        server.addRoute("POST", "/archive/verify-store", _ -> createResponse(Archive::startVerification));
        server.addRoute("GET", "/archive/blocks", exchange -> {
            int writerNodeId =
                    AdminServer.getParameter(exchange, "node_id", Settings.createIntegerParser(0, Integer.MAX_VALUE));
            return createResponse(archive -> archive.listBlocks(writerNodeId)
                    .thenApply(blocks -> blocks.stream().map(BlockId::getPath).toList()));
        });
        server.addRoute("POST", "/archive/verify-block", exchange -> {
            BlockId block = AdminServer.getParameter(
                    exchange,
                    "block",
                    path -> BlockId.parsePath(path)
                            .orElseThrow(() -> new IllegalArgumentException("expected NODE/EPOCH/BLOCK/")));
            Archive.Repair repair = AdminServer.getParameter(exchange, "repair", Archive.Repair::valueOf);
            return createResponse(archive -> archive.verifyBlock(block, repair));
        });
    }

    private <T> AdminServer.Response createResponse(Function<Archive, CompletableFuture<T>> call) {
        try {
            return AdminServer.Response.createJson(200, callArchive(call));
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof IOException storeFailure) {
                return AdminServer.Response.createError(502, String.valueOf(storeFailure.getMessage()));
            }
            throw failure;
        }
    }

    private <T> T callArchive(Function<Archive, CompletableFuture<T>> call) {
        Archive archive = node.findArchive()
                .orElseThrow(() -> new IllegalArgumentException("archive.url is not set on this node"));
        return CompletableFuture.completedFuture(archive)
                .thenComposeAsync(call, node.getEventLoop())
                .join();
    }
}

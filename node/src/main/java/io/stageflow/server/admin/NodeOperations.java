package io.stageflow.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Int32Value;
import com.google.protobuf.StringValue;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.server.config.Json;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Runs named admin operations on any node over the cluster transport, so that each node answers for the whole cluster.
 *
 * <p>A request is the name, with the argument as an attachment. A response is an HTTP status code, with a JSON
 * attachment.
 */
public final class NodeOperations {
    /** Runs on a thread of the addressed node, may block, and returns a value that converts to JSON. */
    public interface Operation {
        Object runOperation(String argument) throws Exception;
    }

    /** The value that one node returned, or its error. */
    public record Result<T>(
            int nodeId, @Nullable T value, @Nullable String error, double responseSeconds) {}

    private static final RpcMethod<StringValue, Int32Value> RUN_OPERATION =
            new RpcMethod<>(120, "admin operation", StringValue.parser(), Int32Value.parser()).asRoutine();

    // Platform threads, because virtual ones wait for as long as an application's sessions use all carriers.
    private final Executor executor = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("admin-operation").daemon().factory());
    private final int ownNodeId;
    private final EventLoop eventLoop;
    private final Rpc rpc;
    private final Membership membership;
    private final Map<String, Operation> operations = new ConcurrentHashMap<>();

    /** Called on the event loop; the other methods are thread-safe. */
    public NodeOperations(int ownNodeId, EventLoop eventLoop, Rpc rpc, Membership membership) {
        this.ownNodeId = ownNodeId;
        this.eventLoop = eventLoop;
        this.rpc = rpc;
        this.membership = membership;
        rpc.registerHandler(
                RUN_OPERATION,
                (_, request) -> CompletableFuture.supplyAsync(() -> runLocally(request), executor)
                        .whenCompleteAsync((_, _) -> {}, eventLoop));
    }

    /** Throws an {@code IllegalArgumentException} if {@code nodeId} is not in the cluster. */
    public NodeInfo getNode(int nodeId) {
        return membership.getMap().getNode(nodeId);
    }

    /** Returns the nodes that are not lost in the cyclic order of their ids, ending with this node. */
    public List<Integer> listSuccessorIds() {
        return listNodeIds().stream()
                .sorted(Comparator.comparing(nodeId -> nodeId <= ownNodeId))
                .toList();
    }

    /** Returns the ids of the nodes that are not lost, ascending. */
    public List<Integer> listNodeIds() {
        ClusterMap map = membership.getMap();
        return map.nodes().keySet().stream()
                .filter(nodeId -> !map.isLost(nodeId))
                .sorted()
                .toList();
    }

    /** Whether all nodes read {@code formatVersion}, a constant of {@link FormatVersions}. */
    public boolean hasFormatVersion(int formatVersion) {
        return membership.getMap().formatVersion() >= formatVersion;
    }

    /** Throws an {@code IllegalArgumentException} if this node is in no copyset, and so can accept no request. */
    public void requireSlots() {
        if (membership.getMap().listCopysets(ownNodeId).isEmpty()) {
            throw new IllegalArgumentException("nodeId=" + ownNodeId
                    + " has no slots, so it cannot store messages. Run the command through another node.");
        }
    }

    public void addOperation(String name, Operation operation) {
        operations.put(name, operation);
    }

    public <T> CompletableFuture<Result<T>> runOnNode(
            int nodeId, String name, String argument, Class<T> type, Duration timeout) {
        long startNanos = eventLoop.getNanoTime();
        Packet<StringValue> request = new Packet<>(StringValue.of(name), List.of(argument.getBytes(UTF_8)));
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(packet -> rpc.call(nodeId, RUN_OPERATION, packet, timeout), eventLoop)
                .handleAsync(
                        (response, failure) -> {
                            double seconds = (double) (eventLoop.getNanoTime() - startNanos) / 1e9;
                            if (failure != null) {
                                return new Result<>(nodeId, null, "no answer", seconds);
                            }
                            byte[] json = response.attachments().getFirst();
                            return response.message().getValue() == 200
                                    ? new Result<>(nodeId, Json.MAPPER.readValue(json, type), null, seconds)
                                    : new Result<>(
                                            nodeId,
                                            null,
                                            Json.MAPPER
                                                    .readTree(json)
                                                    .path("error")
                                                    .asString(),
                                            seconds);
                        },
                        executor);
    }

    /**
     * Runs an operation on each node that is not lost, and blocks until all have answered or {@code timeout} has
     * expired.
     */
    public <T> List<Result<T>> runOnAllNodes(String name, String argument, Class<T> type, Duration timeout) {
        List<CompletableFuture<Result<T>>> results = listNodeIds().stream()
                .map(nodeId -> runOnNode(nodeId, name, argument, type, timeout))
                .toList();
        return results.stream().map(CompletableFuture::join).toList();
    }

    private Packet<Int32Value> runLocally(Packet<StringValue> request) {
        String name = request.message().getValue();
        Operation operation = operations.get(name);
        AdminServer.Response response = AdminServer.createResponse(
                name,
                () -> operation == null
                        ? AdminServer.Response.createError(503, "the node is starting, or lacks operation=" + name)
                        : AdminServer.Response.createJson(
                                200,
                                operation.runOperation(
                                        new String(request.attachments().getFirst(), UTF_8))));
        return new Packet<>(Int32Value.of(response.statusCode()), List.of(response.body()));
    }
}

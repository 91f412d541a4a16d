package io.stageflow.cluster.log;

import com.google.protobuf.MessageLite;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** What all parts of one node's message log use. */
record LogContext(
        NodeEnvironment environment,
        Rpc rpc,
        Membership membership,
        LogStore store,
        StreamTable streams,
        PeerTable peers) {
    int getNodeId() {
        return environment.getNodeId();
    }

    ClusterMap getMap() {
        return membership.getMap();
    }

    long getNanoTime() {
        return environment.getEventLoop().getNanoTime();
    }

    EventLoop.Timer schedule(long delayNanos, Runnable task) {
        return environment.getEventLoop().schedule(delayNanos, task);
    }

    /** Whether the node's data is gone for good, so that nobody waits for it. */
    boolean isLost(int nodeId) {
        NodeInfo node = getMap().nodes().get(nodeId);
        return node == null || node.state() == NodeInfo.State.LOST;
    }

    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            int nodeId, RpcMethod<Q, R> method, Q request) {
        return rpc.call(nodeId, method, Packet.of(request), LogMethods.TIMEOUT).thenApply(Packet::message);
    }

    /**
     * Calls all {@code nodeIds}, and returns the responses by node id once they are sufficient or no call is
     * outstanding.
     */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<Map<Integer, R>> callAll(
            List<Integer> nodeIds,
            RpcMethod<Q, R> method,
            Q request,
            Duration timeout,
            Predicate<Map<Integer, R>> isSufficient) {
        CompletableFuture<Map<Integer, R>> result =
                nodeIds.isEmpty() ? CompletableFuture.completedFuture(Map.of()) : new CompletableFuture<>();
        Map<Integer, R> responses = new TreeMap<>();
        AtomicInteger outstandingCount = new AtomicInteger(nodeIds.size());
        Runnable endCall = () -> {
            if (outstandingCount.decrementAndGet() == 0 || isSufficient.test(responses)) {
                result.complete(new TreeMap<>(responses));
            }
        };
        for (int nodeId : nodeIds) {
            Futures.handleResult(
                    environment,
                    rpc.call(nodeId, method, Packet.of(request), timeout)
                            .thenAccept(response -> responses.put(nodeId, response.message())),
                    _ -> endCall.run(),
                    _ -> endCall.run());
        }
        return result;
    }
}

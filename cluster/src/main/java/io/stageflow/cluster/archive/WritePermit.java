package io.stageflow.cluster.archive;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves that this process belongs to the run of the cluster that may change the store. Owned by the event loop.
 *
 * <p>A clone of all volumes has every stored byte of its original, so the permit exists only in memory. The cluster
 * gets it with its first marker or from an operator, and a new process gets it from any running one. It is therefore
 * lost when all nodes are down at once, which is how every clone begins.
 */
final class WritePermit {
    private static final Logger LOGGER = LoggerFactory.getLogger(WritePermit.class);
    private static final RpcMethod<Empty, BoolValue> HAS_PERMIT =
            new RpcMethod<>(36, "archive-has-permit", Empty.parser(), BoolValue.parser()).asRoutine();
    private static final int MAX_ASKED_NODE_COUNT = 4;
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(20);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);
    /** These attempts take about 25 s. */
    private static final int LOGGED_ATTEMPT_COUNT = 50;

    private static final String ABSENCE_MESSAGE =
            "all nodes were down, so this cluster may be a clone, and only reads the store; run `archive resume` if it is the original";

    private final NodeEnvironment environment;
    private final Rpc rpc;
    private final Membership membership;
    private boolean isGranted;

    WritePermit(NodeEnvironment environment, Rpc rpc, Membership membership) {
        this.environment = environment;
        this.rpc = rpc;
        this.membership = membership;
    }

    void start() {
        rpc.registerHandler(
                HAS_PERMIT, (_, _) -> CompletableFuture.completedFuture(Packet.of(BoolValue.of(isGranted))));
        membership.addMapListener(_ -> Futures.handleResult(environment, requestPermit(), _ -> {}, _ -> {}));
        scheduleRequest(0);
    }

    void grant() {
        isGranted = true;
    }

    boolean isGranted() {
        return isGranted;
    }

    /** Returns what an operator must resolve unless another node has the permit. */
    Optional<IOException> findFailure() {
        return isGranted || !membership.getMap().hasArchive()
                ? Optional.empty()
                : Optional.of(new ArchiveException(ArchiveException.Reason.NOT_RESUMED, ABSENCE_MESSAGE, null));
    }

    private void scheduleRequest(int attemptCount) {
        Duration delay =
                Duration.ofMillis(Math.min(MIN_RETRY_DELAY.toMillis() * attemptCount, MAX_RETRY_DELAY.toMillis()));
        Runnable retry = () -> {
            if (!isGranted) {
                if (attemptCount == LOGGED_ATTEMPT_COUNT) {
                    findFailure()
                            .ifPresent(failure ->
                                    LOGGER.error("Archiving and its erasure wait: {}", failure.getMessage()));
                }
                scheduleRequest(attemptCount + 1);
            }
        };
        Futures.handleResult(
                environment,
                Futures.awaitDelay(environment, delay).thenCompose(_ -> requestPermit()),
                _ -> retry.run(),
                _ -> retry.run());
    }

    private CompletableFuture<Void> requestPermit() {
        // Nodes that are too old for the request exist only while the map lacks the archive.
        if (isGranted || !membership.getMap().hasArchive()) {
            return CompletableFuture.completedFuture(null);
        }
        List<Integer> nodeIds = new ArrayList<>(membership.getMap().nodes().keySet());
        nodeIds.remove(Integer.valueOf(environment.getNodeId()));
        Collections.shuffle(nodeIds, environment.getRandom());
        return rpc.callAll(
                        nodeIds.subList(0, Math.min(MAX_ASKED_NODE_COUNT, nodeIds.size())),
                        HAS_PERMIT,
                        Empty.getDefaultInstance(),
                        MAX_RETRY_DELAY.multipliedBy(2),
                        WritePermit::containsPermit)
                .thenAccept(responses -> isGranted |= containsPermit(responses));
    }

    private static boolean containsPermit(Map<Integer, BoolValue> responses) {
        return responses.values().stream().anyMatch(BoolValue::getValue);
    }
}

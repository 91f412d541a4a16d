package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.raft.RaftMethods;
import io.stageflow.cluster.raft.proto.Witnesses;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the results of queries on the node that asked, so that a query takes one round trip instead of two (I8).
 * Owned by the event loop.
 *
 * <p>The leader answers at once, and names its term and its <b>witnesses</b>: voters that each form a majority with it.
 * Meanwhile this node asks one member for its term. If a witness still has the leader's term after the query began, no
 * later leader had been elected by then. A member reports a term only after its recovery probe (I11).
 */
final class WitnessChecks {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** How long a result waits for the first witness, before the other one is asked too. */
    private static final long HEDGE_DELAY_NANOS = Duration.ofMillis(25).toNanos();

    private static final int NO_TERM = -1;
    private static final double SMOOTHING = 0.02;

    private final RaftContext context;
    private final NodeReachability reachability;

    /** By group id, the member to ask first. */
    private final Map<Integer, Integer> preferredWitnessIds = new HashMap<>();

    private double witnessShare = 1;

    WitnessChecks(RaftContext context, NodeReachability reachability) {
        this.context = context;
        this.reachability = reachability;
    }

    /** Records whether a request that may run as a command needed a witness. */
    void recordResult(boolean needsWitness) {
        witnessShare += SMOOTHING * ((needsWitness ? 1 : 0) - witnessShare);
    }

    /**
     * Whether such a request should start its check only when its result needs one. That costs a query a round trip,
     * and saves a command two frames.
     */
    boolean shouldDeferCheck() {
        return witnessShare < 0.5 && context.health.isLoaded(context.nodeId);
    }

    /** Asks a probable witness for its term. Returns null if this node can reach none. */
    @Nullable
    Check startCheck(int groupId, int leaderId) {
        List<Integer> memberIds = context.getCopysetNodeIds(groupId);
        int preferredId = preferredWitnessIds.getOrDefault(groupId, context.nodeId);
        if (preferredId != leaderId && memberIds.contains(preferredId) && canAsk(preferredId)) {
            return new Check(groupId, preferredId);
        }
        for (int memberId : memberIds) {
            if (memberId != leaderId && canAsk(memberId)) {
                return new Check(groupId, memberId);
            }
        }
        return null;
    }

    private boolean canAsk(int nodeId) {
        return reachability.isReachable(nodeId) && !context.isGone(nodeId);
    }

    /** The terms that members have reported since one query began. */
    final class Check {
        private final int groupId;
        private final int firstNodeId;
        private final Map<Integer, CompletableFuture<Integer>> termsByNodeId = new LinkedHashMap<>();

        private Check(int groupId, int firstNodeId) {
            this.groupId = groupId;
            this.firstNodeId = firstNodeId;
            var _ = requestTerm(firstNodeId);
        }

        /** Completes with whether one of {@code witnesses} has confirmed their term. */
        CompletableFuture<Boolean> confirmTerm(Witnesses witnesses) {
            CompletableFuture<Boolean> isConfirmed = new CompletableFuture<>();
            if (witnesses.getNodeIdsList().contains(firstNodeId)) {
                CompletableFuture<?> firstAnswer = askWitness(firstNodeId, witnesses, isConfirmed);
                if (!isConfirmed.isDone()) {
                    EventLoop.Timer hedge = context.environment
                            .getEventLoop()
                            .schedule(HEDGE_DELAY_NANOS, () -> askAllWitnesses(witnesses, isConfirmed));
                    runAfter(firstAnswer, () -> {
                        hedge.cancel();
                        askAllWitnesses(witnesses, isConfirmed);
                    });
                }
            } else {
                askAllWitnesses(witnesses, isConfirmed);
            }
            return isConfirmed;
        }

        private void askAllWitnesses(Witnesses witnesses, CompletableFuture<Boolean> isConfirmed) {
            if (!isConfirmed.isDone()) {
                runAfter(
                        Futures.awaitAll(witnesses.getNodeIdsList().stream()
                                .filter(WitnessChecks.this::canAsk)
                                .map(nodeId -> askWitness(nodeId, witnesses, isConfirmed))
                                .toList()),
                        () -> isConfirmed.complete(false));
            }
        }

        private CompletableFuture<Void> askWitness(
                int nodeId, Witnesses witnesses, CompletableFuture<Boolean> isConfirmed) {
            return requestTerm(nodeId).thenAccept(term -> {
                if (term == witnesses.getTerm() && !isConfirmed.isDone()) {
                    boolean isLocalWitness = witnesses.getNodeIdsList().contains(context.nodeId);
                    preferredWitnessIds.put(groupId, isLocalWitness ? context.nodeId : nodeId);
                    isConfirmed.complete(true);
                }
            });
        }

        private CompletableFuture<Integer> requestTerm(int nodeId) {
            return termsByNodeId.computeIfAbsent(
                    nodeId,
                    _ -> context.rpc
                            .call(
                                    nodeId,
                                    RaftMethods.FIND_LEADER,
                                    RaftMethods.createRequest(groupId, List.of()),
                                    TIMEOUT)
                            .handle((response, failure) -> {
                                if (failure != null) {
                                    reachability.probeNode(nodeId);
                                    return NO_TERM;
                                }
                                return response.message().hasLeaderId()
                                        ? response.message().getTerm()
                                        : NO_TERM;
                            }));
        }

        private void runAfter(CompletableFuture<?> future, Runnable task) {
            Futures.handleResult(context.environment, future, _ -> task.run(), context.environment::halt);
        }
    }
}

package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.proto.Exclusion;
import io.stageflow.cluster.log.proto.ExclusionUpdate;
import io.stageflow.cluster.log.proto.StreamExchange;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.UnavailableException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Stores the exclusions of this node's partners, with their fences, for their next processes. Owned by the event loop.
 *
 * <p>An update needs the current ticket of its sender and copyset. Each update and each catch-up changes the ticket, so
 * a delayed update cannot restore an exclusion that its sender no longer observes.
 */
public final class ExclusionWitness {
    private record Sender(int copysetId, int nodeId) {
        boolean hasMade(Exclusion exclusion) {
            return exclusion.getCopysetId() == copysetId && exclusion.getMemberNodeId() == nodeId;
        }
    }

    private final LogContext context;
    private final Map<Sender, Long> tickets = new HashMap<>();

    /** The exclusions that this process has stored. The others come from its disk, which may have been rolled back. */
    private final Set<Exclusion> receivedExclusions = new HashSet<>();

    public ExclusionWitness(LogContext context) {
        this.context = context;
    }

    public void registerHandler() {
        context.rpc()
                .registerHandler(
                        LogMethods.EXCLUDE,
                        (nodeId, request) ->
                                applyUpdate(nodeId, request.message()).thenApply(Packet::of));
    }

    /** Returns, for the catch-up of {@code nodeId}, its own exclusions and those of this node. */
    public List<Exclusion> reportExclusions(int copysetId, int nodeId) {
        tickets.remove(new Sender(copysetId, nodeId));
        return context.exclusions()
                .listExclusions(exclusion -> exclusion.getCopysetId() == copysetId
                        && (exclusion.getMemberNodeId() == nodeId
                                || exclusion.getMemberNodeId() == context.getNodeId()));
    }

    /** Whether {@code exclusion} is from this node's disk, and the catch-up's {@code responses} do not confirm it. */
    boolean isOutdated(Exclusion exclusion, Map<Integer, StreamExchange> responses) {
        return !receivedExclusions.contains(exclusion)
                && responses
                        .getOrDefault(exclusion.getMemberNodeId(), StreamExchange.getDefaultInstance())
                        .getExclusionsList()
                        .stream()
                        .noneMatch(reported -> reported.getExclusionId() == exclusion.getExclusionId());
    }

    private CompletableFuture<ExclusionUpdate> applyUpdate(int nodeId, ExclusionUpdate update) {
        Sender sender = new Sender(update.getCopysetId(), nodeId);
        long ticket = tickets.computeIfAbsent(
                sender, _ -> context.environment().getRandom().nextLong(1, Long.MAX_VALUE));
        if (update.getTicket() == 0) {
            return CompletableFuture.completedFuture(
                    ExclusionUpdate.newBuilder().setTicket(ticket).build());
        }
        update.getStreamsList().forEach(context.streams()::mergeState);
        CompletableFuture<Void> fencesStored =
                update.getExclusionsCount() > 0 ? context.streams().persistStreams() : CompletableFuture.allOf();
        return fencesStored
                .thenCompose(_ -> {
                    if (!tickets.remove(sender, update.getTicket())) {
                        throw new UnavailableException("ticket=" + update.getTicket() + " has expired");
                    }
                    receivedExclusions.removeIf(sender::hasMade);
                    receivedExclusions.addAll(update.getExclusionsList());
                    return context.exclusions().updateExclusions(update.getExclusionsList(), sender::hasMade);
                })
                .thenApply(_ -> ExclusionUpdate.getDefaultInstance());
    }
}

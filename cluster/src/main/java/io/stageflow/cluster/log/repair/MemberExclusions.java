package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.proto.Exclusion;
import io.stageflow.cluster.log.proto.ExclusionUpdate;
import io.stageflow.cluster.log.proto.StreamExchange;
import io.stageflow.cluster.log.store.ExclusionTable;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.PeerTable;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.FormatVersions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Begins and ends this node's exclusions of absent nodes, so that its next process can catch up without them (I11).
 * Owned by the event loop.
 *
 * <p>The third member witnesses an exclusion and holds this node's fences. It removes the exclusion before this node
 * does. While it has one, this node has therefore promised nothing that only the absent node knows.
 */
public final class MemberExclusions {
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberExclusions.class);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration SOURCE_PROBE_INTERVAL = Duration.ofSeconds(1);

    private record Witness(int copysetId, int nodeId) {
        boolean holds(Exclusion exclusion) {
            return exclusion.getCopysetId() == copysetId && exclusion.getWitnessNodeId() == nodeId;
        }
    }

    private final LogContext context;
    private final ExclusionTable table;
    private final ExclusionWitness localWitness;
    private final BiPredicate<Integer, Integer> isDemoted;
    private final PeerTable.Peer self;

    /** The copysets in which this process has compared its stored exclusions with those of the other members. */
    private final Set<Integer> reconciledCopysetIds = new HashSet<>();

    /** The process of each witness that has stored the present exclusions. */
    private final Map<Witness, Long> confirmedIncarnations = new HashMap<>();

    private final Set<Integer> updatingCopysetIds = new HashSet<>();

    /** Whether each source of a move has answered its last probe. A source sends no heartbeats. */
    private final Map<Integer, Boolean> answersBySource = new HashMap<>();

    /** {@code isDemoted} takes a copyset id and a node id, and says that no Raft group there has that voter. */
    public MemberExclusions(LogContext context, BiPredicate<Integer, Integer> isDemoted) {
        this.context = context;
        this.table = context.exclusions();
        this.localWitness = new ExclusionWitness(context);
        this.isDemoted = isDemoted;
        this.self = context.peers().getPeer(context.getNodeId());
        context.environment()
                .getMetrics()
                .registerGauge(
                        "log_exclusions",
                        "Absent nodes without which this node's message log can restart, summed over its copysets",
                        () -> listOwnExclusions().size());
    }

    public ExclusionWitness getWitness() {
        return localWitness;
    }

    public void start() {
        localWitness.registerHandler();
        context.environment().scheduleMaintenance(CHECK_INTERVAL, this::checkWitnesses);
        probeSources();
    }

    /** Returns the silent witnesses without which this node cannot work with a node that has returned. */
    public Stream<Integer> streamAwaitedNodeIds() {
        return listOwnExclusions().stream()
                .filter(exclusion -> !isNeeded(exclusion))
                .map(Exclusion::getWitnessNodeId)
                .filter(context.membership()::isSuspected);
    }

    /** Returns the exclusions of this node that the members among a catch-up's {@code responses} witness. */
    List<Exclusion> listWitnessedExclusions(int copysetId, Map<Integer, StreamExchange> responses) {
        return responses.entrySet().stream()
                .filter(entry -> getCopyset(copysetId).nodeIds().contains(entry.getKey()))
                .flatMap(entry -> entry.getValue().getExclusionsList().stream())
                .filter(exclusion -> exclusion.getMemberNodeId() == context.getNodeId())
                .toList();
    }

    /**
     * Once per process, adopts the exclusions that the witnesses report and removes the outdated ones. This disk is
     * complete without the absent node only if it has the very exclusion that the witness has.
     */
    CompletableFuture<Void> reconcileExclusions(int copysetId, Map<Integer, StreamExchange> responses) {
        if (reconciledCopysetIds.contains(copysetId)) {
            return CompletableFuture.allOf();
        }
        List<Exclusion> stored =
                table.listExclusions(exclusion -> exclusion.getCopysetId() == copysetId && isOwn(exclusion));
        List<Exclusion> valid = new ArrayList<>();
        for (Exclusion witnessed : listWitnessedExclusions(copysetId, responses)) {
            valid.add(stored.contains(witnessed) ? witnessed : markIncomplete(witnessed));
        }
        List<Integer> responderIds = listResponders(copysetId, responses);
        stored.stream()
                .filter(exclusion -> !responderIds.contains(exclusion.getWitnessNodeId()))
                .forEach(exclusion -> valid.add(markIncomplete(exclusion)));
        return table.updateExclusions(
                        valid.stream()
                                .filter(exclusion -> !stored.contains(exclusion))
                                .toList(),
                        exclusion -> exclusion.getCopysetId() == copysetId
                                && (isOwn(exclusion)
                                        ? !valid.contains(exclusion)
                                        : localWitness.isOutdated(exclusion, responses)))
                .thenRun(() -> reconciledCopysetIds.add(copysetId));
    }

    /** Whether this node excludes {@code nodeId}, and may lack records that only that node has. */
    boolean needsExcludedNode(int copysetId, int nodeId) {
        return listOwnExclusions().stream()
                .anyMatch(exclusion -> exclusion.getCopysetId() == copysetId
                        && exclusion.getAbsentNodeId() == nodeId
                        && !exclusion.getIsComplete());
    }

    private static Exclusion markIncomplete(Exclusion exclusion) {
        return exclusion.toBuilder().setIsComplete(false).build();
    }

    private List<Integer> listResponders(int copysetId, Map<Integer, StreamExchange> responses) {
        return getCopyset(copysetId).nodeIds().stream()
                .filter(responses::containsKey)
                .toList();
    }

    private void checkWitnesses() {
        Set<Witness> witnesses = new LinkedHashSet<>();
        listOwnExclusions()
                .forEach(exclusion ->
                        witnesses.add(new Witness(exclusion.getCopysetId(), exclusion.getWitnessNodeId())));
        for (int copysetId : self.readyCopysetIds) {
            Copyset copyset = getCopyset(copysetId);
            if (copyset.move() != null || copyset.nodeIds().stream().anyMatch(context.membership()::isSuspected)) {
                copyset.nodeIds().stream()
                        .map(nodeId -> new Witness(copysetId, nodeId))
                        .filter(witness -> !listAbsentNodes(witness).isEmpty())
                        .forEach(witnesses::add);
            }
        }
        for (Witness witness : witnesses) {
            if (needsUpdate(witness) && updatingCopysetIds.add(witness.copysetId())) {
                Runnable endUpdate = () -> updatingCopysetIds.remove(witness.copysetId());
                Futures.handleResult(
                        context.environment(),
                        context.isLost(witness.nodeId())
                                ? table.updateExclusions(
                                        List.of(), exclusion -> isOwn(exclusion) && witness.holds(exclusion))
                                : updateWitness(witness),
                        _ -> endUpdate.run(),
                        _ -> context.schedule(RETRY_DELAY.toNanos(), endUpdate));
            }
        }
    }

    private boolean needsUpdate(Witness witness) {
        // A disk can have an exclusion from a map that this process has not received yet.
        if (witness.copysetId() >= context.getMap().copysets().size()
                || (!reconciledCopysetIds.contains(witness.copysetId())
                        && getCopyset(witness.copysetId()).nodeIds().contains(context.getNodeId()))) {
            return false;
        }
        Long confirmedIncarnation = confirmedIncarnations.get(witness);
        return confirmedIncarnation == null
                || confirmedIncarnation != context.peers().getPeer(witness.nodeId()).incarnation
                || !listAbsentNodes(witness).isEmpty()
                || listOwnExclusions().stream().anyMatch(exclusion -> witness.holds(exclusion) && !isNeeded(exclusion));
    }

    /** An exclusion begins only after the witness has answered, since it cannot end without that node. */
    private CompletableFuture<Void> updateWitness(Witness witness) {
        confirmedIncarnations.remove(witness);
        long incarnation = context.peers().getPeer(witness.nodeId()).incarnation;
        ExclusionUpdate.Builder update = ExclusionUpdate.newBuilder().setCopysetId(witness.copysetId());
        return context.call(witness.nodeId(), LogMethods.EXCLUDE, update.build())
                .thenCompose(response -> {
                    update.setTicket(response.getTicket());
                    listOwnExclusions().stream()
                            .filter(exclusion -> witness.holds(exclusion) && isNeeded(exclusion))
                            .forEach(update::addExclusions);
                    listAbsentNodes(witness).forEach(nodeId -> update.addExclusions(createExclusion(witness, nodeId)));
                    return table.updateExclusions(update.getExclusionsList(), _ -> false);
                })
                .thenCompose(_ -> {
                    if (update.getExclusionsCount() > 0) {
                        context.streams()
                                .listStreams(
                                        stream -> stream.isFenced && stream.copysetIds.contains(witness.copysetId()))
                                .forEach(stream -> update.addStreams(stream.encodeState()));
                    }
                    return context.call(witness.nodeId(), LogMethods.EXCLUDE, update.build());
                })
                .thenCompose(_ -> table.updateExclusions(
                        List.of(),
                        exclusion -> isOwn(exclusion)
                                && witness.holds(exclusion)
                                && !update.getExclusionsList().contains(exclusion)))
                .thenRun(() -> {
                    confirmedIncarnations.put(witness, incarnation);
                    LOGGER.info(
                            "The message log excludes nodeIds={} in copysetId={}, with witnessNodeId={}",
                            update.getExclusionsList().stream()
                                    .map(Exclusion::getAbsentNodeId)
                                    .toList(),
                            witness.copysetId(),
                            witness.nodeId());
                });
    }

    private Exclusion createExclusion(Witness witness, int absentNodeId) {
        return Exclusion.newBuilder()
                .setExclusionId(context.environment().getRandom().nextLong())
                .setCopysetId(witness.copysetId())
                .setMemberNodeId(context.getNodeId())
                .setAbsentNodeId(absentNodeId)
                .setWitnessNodeId(witness.nodeId())
                .setIsComplete(self.repairedCopysetIds.contains(witness.copysetId())
                        && !context.store().indexGaps.hasGap()
                        && context.unreadableSources()
                                .listNodeIds(context.getMap(), witness.copysetId())
                                .isEmpty())
                .build();
    }

    /** Returns the nodes that this node does not exclude yet, and would with {@code witness}. */
    private List<Integer> listAbsentNodes(Witness witness) {
        Copyset copyset = getCopyset(witness.copysetId());
        if (context.getMap().formatVersion() < FormatVersions.LOG_EXCLUSIONS
                || !self.readyCopysetIds.contains(witness.copysetId())
                || !canWitness(copyset, witness.nodeId())
                || context.membership().isSuspected(witness.nodeId())
                || table.isExcluded(witness.copysetId(), witness.nodeId())) {
            return List.of();
        }
        // Waiting for the demotion keeps an exclusion from costing a copyset whose partitions could still serve.
        return Stream.concat(copyset.nodeIds().stream(), copyset.listMoveSources().stream())
                .distinct()
                .filter(nodeId -> nodeId != context.getNodeId()
                        && nodeId != witness.nodeId()
                        && !context.isLost(nodeId)
                        && !table.isExcluded(witness.copysetId(), nodeId))
                .filter(nodeId -> copyset.nodeIds().contains(nodeId)
                        ? context.membership().isSuspected(nodeId) && isDemoted.test(witness.copysetId(), nodeId)
                        : !answersBySource.getOrDefault(nodeId, true))
                .toList();
    }

    /** The target of a move neither excludes nor witnesses: it has its own sources, and may be replaced at any time. */
    private boolean canWitness(Copyset copyset, int witnessNodeId) {
        return witnessNodeId != context.getNodeId()
                && Stream.of(witnessNodeId, context.getNodeId())
                        .allMatch(nodeId -> copyset.nodeIds().contains(nodeId)
                                && !copyset.isMoveTarget(nodeId)
                                && !context.isLost(nodeId));
    }

    /** A process that has just started suspects nobody, so only a message shows that the absent node is back. */
    private boolean isNeeded(Exclusion exclusion) {
        if (exclusion.getCopysetId() >= context.getMap().copysets().size()) {
            return true;
        }
        Copyset copyset = getCopyset(exclusion.getCopysetId());
        int nodeId = exclusion.getAbsentNodeId();
        boolean isPresent = copyset.nodeIds().contains(nodeId)
                ? context.peers().getPeer(nodeId).incarnation != 0
                        && !context.membership().isSuspected(nodeId)
                : answersBySource.getOrDefault(nodeId, false);
        return !isPresent
                && copyset.holdsData(nodeId)
                && !context.isLost(nodeId)
                && canWitness(copyset, exclusion.getWitnessNodeId());
    }

    private void probeSources() {
        List<Integer> sourceIds = context.getMap().formatVersion() < FormatVersions.LOG_EXCLUSIONS
                ? List.of()
                : self.readyCopysetIds.stream()
                        .flatMap(copysetId -> getCopyset(copysetId).listMoveSources().stream())
                        .filter(nodeId -> !context.isLost(nodeId))
                        .distinct()
                        .toList();
        Futures.handleResult(
                context.environment(),
                context.rpc()
                        .callAll(
                                sourceIds,
                                LogMethods.EXCLUDE,
                                ExclusionUpdate.getDefaultInstance(),
                                LogMethods.TIMEOUT,
                                _ -> false),
                responses -> {
                    answersBySource.clear();
                    sourceIds.forEach(nodeId -> answersBySource.put(nodeId, responses.containsKey(nodeId)));
                    context.schedule(SOURCE_PROBE_INTERVAL.toNanos(), this::probeSources);
                },
                _ -> context.schedule(SOURCE_PROBE_INTERVAL.toNanos(), this::probeSources));
    }

    private List<Exclusion> listOwnExclusions() {
        return table.listExclusions(this::isOwn);
    }

    private boolean isOwn(Exclusion exclusion) {
        return exclusion.getMemberNodeId() == context.getNodeId();
    }

    private Copyset getCopyset(int copysetId) {
        return context.getMap().copysets().get(copysetId);
    }
}

package io.stageflow.cluster.log.repair;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.ListRequest;
import io.stageflow.cluster.log.proto.ListResponse;
import io.stageflow.cluster.log.proto.MemberRequirement;
import io.stageflow.cluster.log.proto.StreamExchange;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.PeerTable;
import io.stageflow.cluster.log.store.StreamTable;
import io.stageflow.cluster.log.store.UnreadableSources;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Brings this node's two pairs of one copyset up to date. Owned by the event loop.
 *
 * <p>After every start it first catches up: it copies fences and unfinished records from both other members (I11). It
 * then repairs: it compares all batches of each pair and copies the missing ones, at low priority.
 *
 * <p>The witness of an exclusion has the fences of the excluded node. If this disk has the exclusion too, its own index
 * lists that node's batches. Otherwise this node takes appends, but has not caught up until the exclusion ends.
 */
final class CopysetRepair {

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration REPAIR_INTERVAL = Duration.ofHours(6);
    private static final Duration REQUESTED_REPAIR_DELAY = Duration.ofSeconds(5);
    private static final Duration MIN_READ_ERROR_INTERVAL = Duration.ofSeconds(10);

    /** While a source has a read error, a pass is followed by a pause of this many times its duration. */
    private static final int READ_ERROR_PAUSE_FACTOR = 20;

    /** {@code nodeId} holds the other copy of the pair without {@code excludedSlot}, or a part of it. */
    private record Source(int nodeId, int excludedSlot) {}

    private final LogContext context;
    private final LogMaintenance maintenance;
    private final int copysetId;
    private final int ownSlot;
    private final PeerTable.Peer self;
    private final Set<Integer> awaitedNodeIds = new TreeSet<>();

    /** Those that the running or last attempt of a catch-up or a pass has found. */
    private final Set<UnreadableSources.Source> unreadableSources = new LinkedHashSet<>();

    /** The excluded slots of the pairs that a pass has copied completely. A later index gap hides nothing of them. */
    private final Set<Integer> completePairSlots = new TreeSet<>();

    private long passDurationNanos;
    private ClusterMap previousMap;
    private boolean isStopped;
    private boolean isRepairRequested;
    private boolean isIdle;
    private boolean isIntact;
    private boolean isDamagedSincePassStart;
    private EventLoop.Timer repairTimer = () -> {};

    CopysetRepair(LogContext context, LogMaintenance maintenance, int copysetId) {
        this.context = context;
        this.maintenance = maintenance;
        this.copysetId = copysetId;
        this.previousMap = context.getMap();
        this.ownSlot = listMembers().indexOf(context.getNodeId());
        this.self = context.peers().getPeer(context.getNodeId());
        context.peers().completeSourceCopysetIds.remove(copysetId);
    }

    Set<Integer> getAwaitedNodeIds() {
        return awaitedNodeIds;
    }

    /**
     * Stops, and returns true, if the map has given this node's slot to another node, even if it has since returned.
     */
    boolean stopIfReplaced() {
        boolean isReplaced = listMembers().get(ownSlot) != context.getNodeId();
        isStopped = isReplaced || hasRegainedSlot();
        previousMap = context.getMap();
        if (isStopped) {
            self.readyCopysetIds.remove(copysetId);
            context.peers().caughtUpCopysetIds.remove(copysetId);
            if (self.repairedCopysetIds.remove(copysetId) && isReplaced) {
                context.peers().completeSourceCopysetIds.add(copysetId);
            }
        }
        return isStopped;
    }

    void catchUp() {
        if (isStopped) {
            return;
        }
        List<Source> sources = listSources(this::listPairSources);
        Map<Integer, StreamExchange> responses = new TreeMap<>();
        Futures.handleResult(
                context.environment(),
                exchangeStreams(sources, responses)
                        .thenCompose(_ -> maintenance.exclusions.reconcileExclusions(copysetId, responses))
                        .thenCompose(_ -> context.streams().persistStreams()),
                _ -> copyUnfinishedRecords(sources, responses),
                _ -> context.schedule(RETRY_DELAY.toNanos(), this::catchUp));
    }

    /** Completes once each source has answered into {@code responses}, or a witness has reported its exclusion. */
    private CompletableFuture<Void> exchangeStreams(List<Source> sources, Map<Integer, StreamExchange> responses) {
        CompletableFuture<Void> sufficient = new CompletableFuture<>();
        sources.forEach(source -> awaitedNodeIds.add(source.nodeId()));
        List<CompletableFuture<Void>> exchanges = sources.stream()
                .map(Source::nodeId)
                .distinct()
                .map(nodeId -> requestStreams(nodeId).thenAccept(response -> {
                    if (sufficient.isDone()) {
                        return;
                    }
                    responses.put(nodeId, response);
                    awaitedNodeIds.remove(nodeId);
                    if (!getCopyset().isMoveTarget(context.getNodeId())) {
                        maintenance
                                .exclusions
                                .listWitnessedExclusions(copysetId, responses)
                                .forEach(exclusion -> awaitedNodeIds.remove(exclusion.getAbsentNodeId()));
                    }
                    if (sources.stream().map(Source::nodeId).noneMatch(awaitedNodeIds::contains)) {
                        sufficient.complete(null);
                    }
                }))
                .toList();
        return Futures.awaitAll(exchanges).applyToEither(sufficient, Function.identity());
    }

    private CompletableFuture<StreamExchange> requestStreams(int nodeId) {
        StreamExchange request = StreamExchange.newBuilder()
                .setIncarnation(self.incarnation)
                .setCopysetId(copysetId)
                .setMapEpoch(context.getMap().epoch())
                .setRequirement(createRequirement(nodeId, false))
                .build();
        return context.call(nodeId, LogMethods.EXCHANGE, request).thenApply(response -> {
            context.peers().getPeer(nodeId).incarnation = response.getIncarnation();
            response.getStreamsList().forEach(context.streams()::mergeState);
            return response;
        });
    }

    private void copyUnfinishedRecords(List<Source> sources, Map<Integer, StreamExchange> responses) {
        // The exclusion may have ended since the witness answered.
        if (sources.stream().anyMatch(source -> !responses.containsKey(source.nodeId()) && !isExcluded(source))) {
            context.schedule(RETRY_DELAY.toNanos(), this::catchUp);
            return;
        }
        List<StreamTable.KnownStream> streams = context.streams().listOpenStreams().stream()
                .filter(stream -> stream.copysetIds.contains(copysetId))
                .toList();
        runForSources(
                sources,
                (nodeId, excludedSlot) -> Futures.runSequentially(context.environment(), streams, stream -> {
                    RecordLocation start = new RecordLocation(
                            copysetId,
                            excludedSlot,
                            false,
                            new MessageId(stream.streamId, stream.checkpoint.findNextAbsent(1)));
                    return copyRange(
                            nodeId, excludedSlot, start.toIndexKey(), start.toStreamEndKey(), /* isRepair= */ false);
                }),
                this::catchUp,
                neededSources -> {
                    self.readyCopysetIds.add(copysetId);
                    if (neededSources.isEmpty()) {
                        context.peers().caughtUpCopysetIds.add(copysetId);
                    }
                    repair();
                });
    }

    /** Continues once one of the exclusions that keep this node from {@code neededSources} has ended. */
    private void awaitSources(List<Source> neededSources) {
        if (isStopped) {
            return;
        }
        if (!neededSources.isEmpty() && neededSources.stream().allMatch(this::isExcluded)) {
            context.schedule(RETRY_DELAY.toNanos(), () -> awaitSources(neededSources));
        } else if (context.peers().caughtUpCopysetIds.contains(copysetId)) {
            repair();
        } else {
            catchUp();
        }
    }

    private boolean isExcluded(Source source) {
        return context.exclusions().isExcluded(copysetId, source.nodeId());
    }

    /** Whether a whole pass has run since the start of the process and the last sign of damage. */
    boolean isIntact() {
        return isIntact;
    }

    void reportDamage() {
        isIntact = false;
        isDamagedSincePassStart = true;
        requestRepair();
    }

    /** Starts a pass soon, or soon after the running one. */
    void requestRepair() {
        if (!isRepairRequested) {
            isRepairRequested = true;
            if (isIdle) {
                scheduleRepair();
            }
        }
    }

    /**
     * Whether the slot may have left and returned in maps that this node skipped. A move cannot end before its target
     * is repaired.
     */
    private boolean hasRegainedSlot() {
        return getCopyset().isMoveTarget(context.getNodeId())
                && (!getCopyset().equals(previousMap.copysets().get(copysetId))
                        || (context.getMap().epoch() > previousMap.epoch() + 1
                                && self.repairedCopysetIds.contains(copysetId)));
    }

    private void scheduleRepair() {
        isIdle = true;
        repairTimer.cancel();
        long intervalNanos = unreadableSources.isEmpty()
                ? REPAIR_INTERVAL.toNanos()
                : Math.clamp(
                        READ_ERROR_PAUSE_FACTOR * passDurationNanos,
                        MIN_READ_ERROR_INTERVAL.toNanos(),
                        REPAIR_INTERVAL.toNanos());
        repairTimer =
                context.schedule(isRepairRequested ? REQUESTED_REPAIR_DELAY.toNanos() : intervalNanos, this::repair);
    }

    private void repair() {
        long startNanos = context.getNanoTime();
        isIdle = false;
        isDamagedSincePassStart = false;
        isRepairRequested = false;
        runForSources(
                listSources(this::listRepairSources),
                (nodeId, excludedSlot) -> copyRange(
                        nodeId,
                        excludedSlot,
                        RecordLocation.createPairKey(copysetId, excludedSlot),
                        RecordLocation.createPairKey(copysetId, excludedSlot + 1),
                        /* isRepair= */ true),
                this::repair,
                neededSources -> {
                    if (!neededSources.isEmpty()
                            || !context.peers().caughtUpCopysetIds.contains(copysetId)) {
                        awaitSources(neededSources);
                        return;
                    }
                    // A second pass finds what this node had confirmed and lost, and its peer stored only during the
                    // first.
                    isRepairRequested |= self.repairedCopysetIds.add(copysetId);
                    isIntact = !isDamagedSincePassStart;
                    IntStream.range(0, Placement.COPYSET_SIZE)
                            .filter(slot ->
                                    unreadableSources.stream().noneMatch(source -> source.excludedSlot() == slot))
                            .forEach(completePairSlots::add);
                    passDurationNanos = context.getNanoTime() - startNanos;
                    scheduleRepair();
                });
    }

    private Copyset getCopyset() {
        return context.getMap().copysets().get(copysetId);
    }

    private List<Integer> listMembers() {
        return getCopyset().nodeIds();
    }

    /**
     * Returns the nodes that together hold the other copy of a pair. While a slot moves, that includes its previous
     * holders. The target does without those nodes, which may be down for good, by waiting until its peer is complete.
     */
    private Stream<Integer> listPairSources(int peerNodeId, int excludedSlot) {
        boolean reliesOnPeer = getCopyset().isMoveTarget(context.getNodeId()) && !context.isLost(peerNodeId);
        return Stream.concat(
                        Stream.of(peerNodeId),
                        reliesOnPeer ? Stream.<Integer>empty() : getCopyset().listPairSources(excludedSlot).stream())
                .filter(nodeId -> !context.isLost(nodeId));
    }

    /**
     * A target that has run since before its move holds all later records of a pair, and the source all earlier ones.
     * It then does without a silent peer.
     */
    private Stream<Integer> listRepairSources(int peerNodeId, int excludedSlot) {

        Copyset.Move move = getCopyset().move();
        boolean sourceReplacesPeer = move != null
                && move.targetIncarnation() == self.incarnation
                && move.sourceNodeIds().size() == 1
                && !context.isLost(move.sourceNodeIds().getFirst())
                && !hasLostMember()
                && context.membership().isSuspected(peerNodeId);
        return sourceReplacesPeer ? getCopyset().listMoveSources().stream() : listPairSources(peerNodeId, excludedSlot);
    }

    private boolean hasLostMember() {
        return listMembers().stream().anyMatch(context::isLost);
    }

    private MemberRequirement createRequirement(int nodeId, boolean isRepair) {
        boolean isTarget = getCopyset().isMoveTarget(context.getNodeId());
        boolean reliesOnNode = isTarget && listMembers().contains(nodeId);
        return MemberRequirement.newBuilder()
                .setCopysetId(copysetId)
                .setIsReady(reliesOnNode)
                .setIsRepaired(reliesOnNode && isRepair)
                .setIsCompleteSource(isTarget && !reliesOnNode && !hasLostMember())
                .build();
    }

    private List<Source> listSources(BiFunction<Integer, Integer, Stream<Integer>> pairSourceLister) {
        List<Source> sources = new ArrayList<>();
        for (int slot = 0; slot < Placement.COPYSET_SIZE && !isStopped; slot++) {
            if (slot != ownSlot) {
                int excludedSlot = 3 - slot - ownSlot;
                pairSourceLister
                        .apply(listMembers().get(slot), excludedSlot)
                        .forEach(nodeId -> sources.add(new Source(nodeId, excludedSlot)));
            }
        }
        return sources;
    }

    /**
     * Runs {@code task} with the node id and excluded slot of each source. This node takes the part of one that it
     * excludes. {@code onSuccess} gets the excluded sources for which it cannot, because its index may lack batches.
     */
    private void runForSources(
            List<Source> sources,
            BiFunction<Integer, Integer, CompletableFuture<?>> task,
            Runnable retry,
            Consumer<List<Source>> onSuccess) {
        unreadableSources.clear();
        List<CompletableFuture<?>> futures = new ArrayList<>();
        List<Source> neededSources = new ArrayList<>();
        for (Source source : sources) {
            if (!isExcluded(source)) {
                futures.add(task.apply(source.nodeId(), source.excludedSlot()));
            } else if (getCopyset().isMoveTarget(context.getNodeId())
                    || maintenance.exclusions.needsExcludedNode(copysetId, source.nodeId())) {
                neededSources.add(source);
            } else {
                futures.add(task.apply(context.getNodeId(), source.excludedSlot()));
            }
        }
        Futures.handleResult(
                context.environment(),
                Futures.awaitAll(futures),
                _ -> {
                    if (!isStopped) {
                        awaitedNodeIds.clear();
                        neededSources.forEach(source -> awaitedNodeIds.add(source.nodeId()));
                        // Only a run with all sources shows that an earlier read error has ended.
                        if (neededSources.isEmpty()) {
                            context.unreadableSources().setSources(copysetId, unreadableSources);
                        }
                        onSuccess.accept(neededSources);
                    }
                },
                _ -> context.schedule(RETRY_DELAY.toNanos(), retry));
    }

    private CompletableFuture<Void> copyRange(
            int nodeId, int excludedSlot, byte[] startKey, byte[] endKey, boolean isRepair) {
        ListRequest range = ListRequest.newBuilder()
                .setStartKey(ByteString.copyFrom(startKey))
                .setEndKey(ByteString.copyFrom(endKey))
                .setRequirement(createRequirement(nodeId, isRepair))
                .build();
        return new RangeCopy(
                        context,
                        maintenance,
                        nodeId,
                        range,
                        isRepair,
                        () -> isStopped,
                        listing -> addHiddenSources(nodeId, excludedSlot, listing),
                        unreadableSources::add)
                .copyRange();
    }

    /** Adds the nodes that may hold batches of a pair which the {@code listing} of {@code nodeId} omits. */
    private void addHiddenSources(int nodeId, int excludedSlot, ListResponse listing) {
        if (completePairSlots.contains(excludedSlot)) {
            return;
        }
        if (listing.getHasIndexGap()) {
            unreadableSources.add(new UnreadableSources.Source(nodeId, excludedSlot, null));
        }
        // A target whose peer is not lost lists one node in place of all holders.
        if (getCopyset().isMoveTarget(context.getNodeId())
                && !context.isLost(listMembers().get(3 - excludedSlot - ownSlot))) {
            listing.getUnreadableSourcesList().stream()
                    .filter(source ->
                            source.getExcludedSlot() == excludedSlot && source.getNodeId() != context.getNodeId())
                    .forEach(source -> unreadableSources.add(
                            new UnreadableSources.Source(source.getNodeId(), excludedSlot, null)));
        }
    }
}

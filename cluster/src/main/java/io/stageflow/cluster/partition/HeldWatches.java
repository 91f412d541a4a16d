package io.stageflow.cluster.partition;

import com.google.protobuf.Empty;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.ChangeWatch;
import io.stageflow.cluster.keyed.proto.WatchIds;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.Partitioning;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.control.admission.FairShareLimiter;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The long polls that this node's replicas hold for the {@link KeyWatchers} of any node. Owned by the event loop.
 *
 * <p>A poll ends when its key changes, or after {@link #POLL_DURATION}. A leader instead keeps one with an id for as
 * long as its sender renews it. A renewal fails once the partition may have changed without an entry for the key.
 */
final class HeldWatches {
    static final RpcMethod<ChangeWatch, Empty> WATCH =
            new RpcMethod<>(80, "watch-key", ChangeWatch.parser(), Empty.parser());

    /** The response has the ids that are no longer held. */
    static final RpcMethod<WatchIds, WatchIds> RENEW =
            new RpcMethod<>(58, "renew-watches", WatchIds.parser(), WatchIds.parser()).asRoutine();

    static final Duration POLL_DURATION = Duration.ofSeconds(20);
    static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final int WATCHER_SIZE_BYTES = 1024;
    private static final int BASE_WATCHERS_PER_KEY = 16;

    /** While it stays the same, this node leads the partition, and every change of a key notifies its watchers. */
    private record LeaderEpoch(int term, long outputGeneration, long replayId) {}

    private static final class Watcher {
        final CompletableFuture<Packet<Empty>> response = new CompletableFuture<>();
        final int partitionId;
        final @Nullable LeaderEpoch epoch;
        boolean isRenewed = true;

        Watcher(int partitionId, @Nullable LeaderEpoch epoch) {
            this.partitionId = partitionId;
            this.epoch = epoch;
        }

        void endPoll() {
            response.complete(Packet.of(Empty.getDefaultInstance()));
        }
    }

    private final EventLoop eventLoop;
    private final Membership membership;
    private final RaftGroups groups;
    private final KeyedStateMachine stateMachine;
    private final FairShareLimiter<String> watcherShares;
    private final Map<String, Set<Watcher>> watchersByKey = new HashMap<>();
    private final Map<Long, Watcher> renewableWatchersById = new LinkedHashMap<>();
    private Partitioning partitioning;

    HeldWatches(
            NodeEnvironment environment,
            Rpc rpc,
            Membership membership,
            RaftGroups groups,
            KeyedStateMachine stateMachine) {
        this.eventLoop = environment.getEventLoop();
        this.membership = membership;
        this.groups = groups;
        this.stateMachine = stateMachine;
        long maxWatcherCount = MemoryShare.APPLICATION.getBytes(environment) / WATCHER_SIZE_BYTES;
        watcherShares = new FairShareLimiter<>(maxWatcherCount, BASE_WATCHERS_PER_KEY, maxWatcherCount / 2);
        stateMachine.setChangeListener(this::notifyWatchers);
        partitioning = membership.getMap().partitioning();
        membership.addMapListener(map -> notifyMovedKeys(map.partitioning()));
        rpc.registerHandler(WATCH, (_, request) -> addWatcher(request.message()));
        rpc.registerHandler(
                RENEW, (_, request) -> CompletableFuture.completedFuture(Packet.of(renewWatchers(request.message()))));
        eventLoop.scheduleRepeatedly(POLL_DURATION, this::expireWatchers);
    }

    private CompletableFuture<Packet<Empty>> addWatcher(ChangeWatch watch) {
        String key = watch.getQuery().getKey();
        int partitionId = membership.getMap().findPartitionId(key);
        KeyValueReader state = groups.getLocalState(partitionId);
        if (state == null) {
            throw new UnavailableException("this node has no replica of partitionId=" + partitionId);
        }
        byte[] result = stateMachine.runStageQuery(state, watch.getQuery());
        FairShareLimiter<String>.Lease lease = watcherShares.tryAcquire(key, 1);
        if (lease == null) {
            throw new UnavailableException(
                    "the key has used its share of watcherCount=" + watcherShares.getUsedAmount());
        }
        boolean isUnchanged = Arrays.equals(result, watch.getKnownResult().toByteArray());
        Watcher watcher = new Watcher(partitionId, isUnchanged && watch.hasWatchId() ? readEpoch(partitionId) : null);
        Runnable cancelExpiry;
        if (watcher.epoch != null && renewableWatchersById.putIfAbsent(watch.getWatchId(), watcher) == null) {
            long watchId = watch.getWatchId();
            cancelExpiry = () -> renewableWatchersById.remove(watchId);
        } else {
            // A replica that lags would otherwise make its caller poll without a pause.
            Duration delay =
                    isUnchanged ? POLL_DURATION : groups.isLocalLeader(partitionId) ? Duration.ZERO : RETRY_DELAY;
            cancelExpiry = eventLoop.schedule(delay.toNanos(), watcher::endPoll)::cancel;
        }
        Set<Watcher> watchers = watchersByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>());
        watchers.add(watcher);
        return watcher.response.whenComplete((_, _) -> {
            cancelExpiry.run();
            lease.close();
            watchers.remove(watcher);
            if (watchers.isEmpty()) {
                watchersByKey.remove(key);
            }
        });
    }

    /** Returns null unless this node leads the partition. */
    private @Nullable LeaderEpoch readEpoch(int partitionId) {
        KeyValueReader state = groups.getLocalState(partitionId);
        return state == null || !groups.isLocalLeader(partitionId)
                ? null
                : new LeaderEpoch(
                        groups.getLeaderTerm(partitionId),
                        PartitionLayout.readOutputGeneration(state),
                        KeyedStateMachine.getReplayId(state));
    }

    private WatchIds renewWatchers(WatchIds request) {
        Map<Integer, LeaderEpoch> epochsByPartitionId = new HashMap<>();
        WatchIds.Builder lapsedIds = WatchIds.newBuilder();
        for (long watchId : request.getWatchIdsList()) {
            Watcher watcher = renewableWatchersById.get(watchId);
            LeaderEpoch epoch =
                    watcher == null ? null : epochsByPartitionId.computeIfAbsent(watcher.partitionId, this::readEpoch);
            if (watcher != null && epoch != null && epoch.equals(watcher.epoch)) {
                watcher.isRenewed = true;
            } else {
                lapsedIds.addWatchIds(watchId);
            }
        }
        return lapsedIds.build();
    }

    private void expireWatchers() {
        for (Watcher watcher : List.copyOf(renewableWatchersById.values())) {
            if (!watcher.isRenewed) {
                watcher.endPoll();
            }
            watcher.isRenewed = false;
        }
    }

    private void notifyMovedKeys(Partitioning newPartitioning) {
        if (!newPartitioning.equals(partitioning)) {
            watchersByKey.keySet().stream()
                    .filter(key -> newPartitioning.findPartitionId(key) != partitioning.findPartitionId(key))
                    .forEach(this::notifyWatchers);
            partitioning = newPartitioning;
        }
    }

    private void notifyWatchers(String key) {
        if (!watchersByKey.isEmpty()) {
            watchersByKey.getOrDefault(key, Set.of()).forEach(watcher -> eventLoop.execute(watcher::endPoll));
        }
    }
}

package io.stageflow.cluster.partition;

import com.google.protobuf.Empty;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.ChangeWatch;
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
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Long polls for changes of a key, held by a replica of its partition. Owned by the event loop. */
@SuppressWarnings("UndefinedEquals") // A CompletableFuture equals only itself.
public final class KeyWatchers {
    private static final RpcMethod<ChangeWatch, Empty> WATCH =
            new RpcMethod<>(80, "watch-key", ChangeWatch.parser(), Empty.parser());
    private static final Duration POLL_DURATION = Duration.ofSeconds(20);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final int WATCHER_SIZE_BYTES = 1024;
    private static final int BASE_WATCHERS_PER_KEY = 16;

    private final NodeEnvironment environment;
    private final Rpc rpc;
    private final Membership membership;
    private final RaftGroups groups;
    private final KeyedStateMachine stateMachine;
    private final FairShareLimiter<String> watcherShares;
    private final Map<String, Set<CompletableFuture<Packet<Empty>>>> watchersByKey = new HashMap<>();

    /** This node's outstanding polls. Callers with an equal watch share one. */
    private final Map<ChangeWatch, Set<CompletableFuture<Void>>> callersByWatch = new HashMap<>();

    private Partitioning partitioning;

    public KeyWatchers(
            NodeEnvironment environment,
            Rpc rpc,
            Membership membership,
            RaftGroups groups,
            KeyedStateMachine stateMachine) {
        this.environment = environment;
        this.rpc = rpc;
        this.membership = membership;
        this.groups = groups;
        this.stateMachine = stateMachine;
        long maxWatcherCount = MemoryShare.APPLICATION.getBytes(environment) / WATCHER_SIZE_BYTES;
        watcherShares = new FairShareLimiter<>(maxWatcherCount, BASE_WATCHERS_PER_KEY, maxWatcherCount / 2);
        stateMachine.setChangeListener(this::notifyWatchers);
        partitioning = membership.getMap().partitioning();
        membership.addMapListener(map -> notifyMovedKeys(map.partitioning()));
        rpc.registerHandler(WATCH, (_, request) -> addWatcher(request.message()));
    }

    /** Completes {@code caller} after a change, unless it was cancelled before. */
    void awaitChange(int partitionId, ChangeWatch watch, CompletableFuture<Void> caller) {
        boolean isPolling = callersByWatch.containsKey(watch);
        Set<CompletableFuture<Void>> callers = callersByWatch.computeIfAbsent(watch, _ -> new LinkedHashSet<>());
        callers.add(caller);
        caller.whenComplete((_, cancellation) -> {
            if (cancellation != null) {
                environment.getEventLoop().execute(() -> callers.remove(caller));
            }
        });
        if (!isPolling) {
            Runnable wakeCallers = () -> {
                callersByWatch.remove(watch);
                callers.forEach(future -> future.complete(null));
            };
            Futures.handleResult(
                    environment,
                    rpc.call(
                            groups.selectReachableMember(partitionId),
                            WATCH,
                            Packet.of(watch),
                            POLL_DURATION.plus(RETRY_DELAY)),
                    _ -> wakeCallers.run(),
                    _ -> environment.getEventLoop().schedule(RETRY_DELAY.toNanos(), wakeCallers));
        }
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
        CompletableFuture<Packet<Empty>> watcher = new CompletableFuture<>();
        // A replica that lags would otherwise make its caller poll without a pause.
        boolean isUnchanged = Arrays.equals(result, watch.getKnownResult().toByteArray());
        Duration delay = isUnchanged ? POLL_DURATION : groups.isLocalLeader(partitionId) ? Duration.ZERO : RETRY_DELAY;
        EventLoop.Timer timer = environment.getEventLoop().schedule(delay.toNanos(), () -> wakeWatcher(watcher));
        Set<CompletableFuture<Packet<Empty>>> watchers = watchersByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>());
        watchers.add(watcher);
        return watcher.whenComplete((_, _) -> {
            timer.cancel();
            lease.close();
            watchers.remove(watcher);
            if (watchers.isEmpty()) {
                watchersByKey.remove(key);
            }
        });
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
            watchersByKey
                    .getOrDefault(key, Set.of())
                    .forEach(watcher -> environment.getEventLoop().execute(() -> wakeWatcher(watcher)));
        }
    }

    private static void wakeWatcher(CompletableFuture<Packet<Empty>> watcher) {
        watcher.complete(Packet.of(Empty.getDefaultInstance()));
    }
}

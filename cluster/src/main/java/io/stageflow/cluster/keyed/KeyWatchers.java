package io.stageflow.cluster.keyed;

import com.google.protobuf.Empty;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.ChangeWatch;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Long polls for changes of a key, held by a replica of its partition. Owned by the event loop. */
public final class KeyWatchers {
    private static final RpcMethod<ChangeWatch, Empty> WATCH =
            new RpcMethod<>(80, "watch-key", ChangeWatch.parser(), Empty.parser());
    private static final Duration POLL_DURATION = Duration.ofSeconds(20);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final int WATCHER_SIZE_BYTES = 1024;

    private final NodeEnvironment environment;
    private final Rpc rpc;
    private final Membership membership;
    private final RaftGroups groups;
    private final KeyedStateMachine<?> stateMachine;
    private final Map<String, List<CompletableFuture<Packet<Empty>>>> watchersByKey = new HashMap<>();
    private int watcherCount;

    public KeyWatchers(
            NodeEnvironment environment,
            Rpc rpc,
            Membership membership,
            RaftGroups groups,
            KeyedStateMachine<?> stateMachine) {
        this.environment = environment;
        this.rpc = rpc;
        this.membership = membership;
        this.groups = groups;
        this.stateMachine = stateMachine;
        stateMachine.setChangeListener(this::notifyWatchers);
        rpc.registerHandler(WATCH, (_, request) -> addWatcher(request.message()));
    }

    CompletableFuture<Void> awaitChange(int partitionId, ChangeWatch watch) {
        CompletableFuture<Void> changed = new CompletableFuture<>();
        Futures.handleResult(
                environment,
                rpc.call(groups.getLeaderHint(partitionId), WATCH, Packet.of(watch), POLL_DURATION.plus(RETRY_DELAY)),
                _ -> changed.complete(null),
                _ -> environment.getEventLoop().schedule(RETRY_DELAY.toNanos(), () -> changed.complete(null)));
        return changed;
    }

    private CompletableFuture<Packet<Empty>> addWatcher(ChangeWatch watch) {
        String key = watch.getQuery().getKey();
        int partitionId = membership.getMap().findPartitionId(key);
        KeyValueReader state = groups.getLocalState(partitionId);
        if (state == null || watcherCount >= MemoryShare.APPLICATION.getBytes(environment) / WATCHER_SIZE_BYTES) {
            throw new UnavailableException(
                    "cannot watch partitionId=%d with watcherCount=%d".formatted(partitionId, watcherCount));
        }
        CompletableFuture<Packet<Empty>> watcher = new CompletableFuture<>();
        byte[] result = stateMachine.runStageQuery(state, watch.getQuery());
        // A replica that lags would otherwise make its caller poll without a pause.
        boolean isUnchanged = Arrays.equals(result, watch.getKnownResult().toByteArray());
        Duration delay = isUnchanged ? POLL_DURATION : groups.isLocalLeader(partitionId) ? Duration.ZERO : RETRY_DELAY;
        EventLoop.Timer timer = environment.getEventLoop().schedule(delay.toNanos(), () -> wakeWatcher(watcher));
        List<CompletableFuture<Packet<Empty>>> watchers = watchersByKey.computeIfAbsent(key, _ -> new ArrayList<>(1));
        watchers.add(watcher);
        watcherCount++;
        return watcher.whenComplete((_, _) -> {
            timer.cancel();
            watcherCount--;
            watchers.removeIf(CompletableFuture::isDone);
            if (watchers.isEmpty()) {
                watchersByKey.remove(key);
            }
        });
    }

    private void notifyWatchers(String key) {
        if (!watchersByKey.isEmpty()) {
            watchersByKey
                    .getOrDefault(key, List.of())
                    .forEach(watcher -> environment.getEventLoop().execute(() -> wakeWatcher(watcher)));
        }
    }

    private static void wakeWatcher(CompletableFuture<Packet<Empty>> watcher) {
        watcher.complete(Packet.of(Empty.getDefaultInstance()));
    }
}

package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.raft.RaftMethods;
import io.stageflow.cluster.raft.proto.GroupMessage;
import io.stageflow.cluster.raft.proto.GroupMessageBatch;
import io.stageflow.cluster.raft.wal.HighWaterMarks;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the replicas of one node share. Owned by the event loop. */
public final class RaftContext {
    /**
     * The interval of the one timer that drives all groups. Timeouts count ticks, so a pause of this node expires none.
     */
    public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

    private static final int MAX_FRAME_SIZE_BYTES = 64 << 10;

    public final NodeEnvironment environment;
    public final int nodeId;
    public final Rpc rpc;
    public final Membership membership;
    public final LeaderPlacement leaderPlacement;
    public final HighWaterMarks highWaterMarks;
    public final PeerHealth health;
    public final PartnerAbsences partnerAbsences;
    /** One thread for catch-up reads, state transfers and flushes of the store, in submission order. */
    public final TaskExecutor background;

    public final ApplyPacer applyPacer;

    /** The threads of the {@link ApplyQueue}s, or null with one core. Their reads of the store may block. */
    final @Nullable TaskExecutor stateMachineExecutor;

    long copiedEntryCount;
    long lateCommitCount;

    private final Map<Integer, List<GroupMessage>> outbox = new LinkedHashMap<>();
    private int outboxSizeBytes;
    private long groupBudgetBytes;
    private boolean isFlushingStore;

    public RaftContext(NodeEnvironment environment, Rpc rpc, Membership membership) {
        this.environment = environment;
        this.nodeId = environment.getNodeId();
        this.rpc = rpc;
        this.membership = membership;
        this.health = membership.getPeerHealth();
        this.partnerAbsences = new PartnerAbsences(nodeId, membership, environment.getEventLoop());
        this.applyPacer = new ApplyPacer(environment);
        this.leaderPlacement = new LeaderPlacement(membership);
        this.background = environment.createBlockingExecutor("raft-background", 1);
        this.highWaterMarks = new HighWaterMarks(environment, background);
        int coreCount = environment.getWorkers().getThreadCount();
        this.stateMachineExecutor =
                coreCount > 1 ? environment.createBlockingExecutor("partition", coreCount / 2) : null;
        environment
                .getMetrics()
                .registerCounter("raft_copied_entries", "Entries for which this node stored the leader's writes", () ->
                        (double) copiedEntryCount);
        environment
                .getMetrics()
                .registerCounter("raft_late_commits", "Commits that ended the wait of a follower's batch", () ->
                        (double) lateCommitCount);
    }

    /**
     * Returns the bound on a group's uncommitted operations, on its cached entries, and on a {@link WriteSetQueue}. The
     * first two, the log positions and the write-ahead log's buffer each have a quarter of the memory share.
     */
    long getGroupBudgetBytes() {
        return groupBudgetBytes;
    }

    /** Returns the bound on the log positions of all groups together, so a busy group uses what idle ones do not. */
    public long getPositionBudgetBytes() {
        return MemoryShare.RAFT_LOGS.getBytes(environment) / 4;
    }

    public void setReplicaCount(int replicaCount) {
        groupBudgetBytes = MemoryShare.RAFT_LOGS.getBytes(environment) / 4 / Math.max(1, replicaCount);
    }

    public List<Integer> getCopysetNodeIds(int groupId) {
        return membership.getMap().getGroupCopyset(groupId).nodeIds();
    }

    /** Whether an operator declared the node lost or removed it. */
    public boolean isGone(int otherNodeId) {
        return membership.getMap().isLost(otherNodeId);
    }

    /** Whether the voters that remain in {@code map} can win no election. */
    public static boolean isMajorityGone(ClusterMap map, List<Integer> voterIds) {
        return 2 * voterIds.stream().filter(map::isLost).count() >= voterIds.size();
    }

    /** Queues {@code message}. Small messages of all groups to one node share a frame. */
    public void sendMessage(int targetId, GroupMessage message) {
        if (outbox.isEmpty()) {
            environment.getEventLoop().execute(this::flushOutbox);
        }
        outbox.computeIfAbsent(targetId, _ -> new ArrayList<>()).add(message);
        outboxSizeBytes += message.getSerializedSize();
        if (outboxSizeBytes > MAX_FRAME_SIZE_BYTES) {
            flushOutbox();
        }
    }

    /** Flushes the key-value store in the background, unless a flush is under way. A failure loses nothing. */
    public void requestStoreFlush() {
        if (!isFlushingStore) {
            isFlushingStore = true;
            runInBackground(
                    environment.getKeyValueStore()::flush, () -> isFlushingStore = false, _ -> isFlushingStore = false);
        }
    }

    private void flushOutbox() {
        outbox.forEach((targetId, messages) -> rpc.send(
                targetId,
                RaftMethods.MESSAGES,
                Packet.of(GroupMessageBatch.newBuilder()
                        .addAllMessages(messages)
                        .setMapEpoch(membership.getMap().epoch())
                        .build())));
        outbox.clear();
        outboxSizeBytes = 0;
    }

    /** Runs {@code task} on the background thread, then {@code onSuccess} or {@code onFailure} on the event loop. */
    public void runInBackground(Runnable task, Runnable onSuccess, Consumer<Throwable> onFailure) {
        Futures.handleResult(
                environment,
                background.submit(Priority.CATCH_UP, Executors.callable(task, true)),
                _ -> onSuccess.run(),
                onFailure);
    }
}

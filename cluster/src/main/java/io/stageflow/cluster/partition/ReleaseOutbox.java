package io.stageflow.cluster.partition;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.CompletedReleases;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.keyed.proto.Release;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;

/** Sends the releases of the partitions that this node leads to the message log (I5). Owned by the event loop. */
public final class ReleaseOutbox {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    private static final int BATCH_SIZE = 256;

    private final NodeEnvironment environment;
    private final RaftGroups groups;
    private final MessageLog log;
    private final IntToLongFunction releasableSequences;
    private final Set<Integer> busyPartitionIds = new HashSet<>();

    /** {@code releasableSequences} maps a partition to the last output for which releases need not wait. */
    public ReleaseOutbox(
            NodeEnvironment environment, RaftGroups groups, MessageLog log, IntToLongFunction releasableSequences) {
        this.releasableSequences = releasableSequences;
        this.environment = environment;
        this.groups = groups;
        this.log = log;
    }

    public void start() {
        environment.getEventLoop().scheduleRepeatedly(POLL_INTERVAL, () -> {
            for (int groupId : groups.listLocalGroups()) {
                if (groupId != ClusterMap.MAP_GROUP_ID
                        && groups.isLocalLeader(groupId)
                        && busyPartitionIds.add(groupId)) {
                    sendBatch(groupId, 0);
                }
            }
        });
    }

    /** Sends the releases from {@code startId} on, one batch at a time. Those that fail wait for the next poll. */
    private void sendBatch(int partitionId, long startId) {
        List<Release> releases = new ArrayList<>();
        KeyValueReader state = groups.getLocalState(partitionId);
        if (state != null) {
            state.scan(
                    PartitionLayout.createReleaseKey(startId),
                    PartitionLayout.LAST_RELEASE_KEY,
                    (_, value) -> releases.add(Codec.decodeTrusted(Release::parseFrom, value))
                            && releases.size() < BATCH_SIZE);
        }
        long releasableSequence = releases.isEmpty() ? 0 : releasableSequences.applyAsLong(partitionId);
        releases.removeIf(release -> release.getLastOutputSequence() > releasableSequence);
        if (releases.isEmpty()) {
            busyPartitionIds.remove(partitionId);
            return;
        }
        CompletedReleases.Builder completed = CompletedReleases.newBuilder();
        CompletableFuture<?>[] futures = releases.stream()
                .map(release -> log.releaseBody(
                                new BodyReference(release.getBodyReference().toByteArray()), release.getKey())
                        .thenRun(() -> completed.addReleaseIds(release.getReleaseId())))
                .toArray(CompletableFuture<?>[]::new);
        Runnable removeCompleted = () -> Futures.handleResult(
                environment,
                groups.replicate(
                        partitionId,
                        PartitionOperation.newBuilder()
                                .setCompletedReleases(completed)
                                .build()
                                .toByteArray(),
                        POLL_INTERVAL),
                _ -> sendBatch(partitionId, releases.getLast().getReleaseId() + 1),
                _ -> busyPartitionIds.remove(partitionId));
        Futures.handleResult(
                environment, CompletableFuture.allOf(futures), _ -> removeCompleted.run(), _ -> removeCompleted.run());
    }
}

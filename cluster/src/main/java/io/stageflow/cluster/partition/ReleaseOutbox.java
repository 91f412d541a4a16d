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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;

/**
 * Sends the releases of the partitions that this node leads to the message log (I5). Owned by the event loop.
 *
 * <p>Failed releases back off as the {@link ReleaseSchedule} says. Each poll repeats the oldest one, and its success,
 * such as after the return of a node, ends the backoff.
 */
public final class ReleaseOutbox {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    private static final int BATCH_SIZE = 256;
    private static final Duration MAX_RETRY_INTERVAL = Duration.ofHours(1);

    private final NodeEnvironment environment;
    private final RaftGroups groups;
    private final MessageLog log;
    private final IntToLongFunction releasableSequences;
    private final Set<Integer> busyPartitionIds = new HashSet<>();
    private final Map<Integer, ReleaseSchedule> schedules = new HashMap<>();

    /** {@code releasableSequences} maps a partition to the last output for which releases need not wait. */
    public ReleaseOutbox(
            NodeEnvironment environment, RaftGroups groups, MessageLog log, IntToLongFunction releasableSequences) {
        this.releasableSequences = releasableSequences;
        this.environment = environment;
        this.groups = groups;
        this.log = log;
    }

    public void start() {
        environment.scheduleMaintenance(POLL_INTERVAL, () -> {
            schedules.keySet().removeIf(groupId -> !groups.isLocalLeader(groupId));
            for (int groupId : groups.listLocalGroups()) {
                if (groupId != ClusterMap.MAP_GROUP_ID
                        && groups.isLocalLeader(groupId)
                        && busyPartitionIds.add(groupId)) {
                    Futures.handleResult(
                            environment,
                            CompletableFuture.completedFuture(groupId).thenCompose(this::pollPartition),
                            _ -> busyPartitionIds.remove(groupId),
                            _ -> {
                                busyPartitionIds.remove(groupId);
                                schedules.remove(groupId);
                            });
                }
            }
        });
    }

    private CompletableFuture<Void> pollPartition(int partitionId) {
        List<Release> oldest = readReleases(partitionId, 0, 1);
        if (oldest.isEmpty()) {
            schedules.remove(partitionId);
            return CompletableFuture.completedFuture(null);
        }
        ReleaseSchedule schedule = schedules.computeIfAbsent(partitionId, _ -> createSchedule());
        long startId = schedule.startPoll();
        if (oldest.getFirst().getReleaseId() >= startId) {
            return sendBatches(partitionId, startId, schedule);
        }
        return sendReleases(partitionId, filterReleasable(partitionId, oldest)).thenCompose(hasProgress -> {
            if (!hasProgress) {
                return sendBatches(partitionId, startId, schedule);
            }
            ReleaseSchedule restarted = createSchedule();
            schedules.put(partitionId, restarted);
            return sendBatches(partitionId, 0, restarted);
        });
    }

    private ReleaseSchedule createSchedule() {
        return new ReleaseSchedule(Math.min(
                MAX_RETRY_INTERVAL.dividedBy(POLL_INTERVAL),
                environment.getErasurePeriod().dividedBy(3).dividedBy(POLL_INTERVAL)));
    }

    /** Sends the releases from {@code startId} on, one batch at a time, up to one that waits for a deferred stage. */
    private CompletableFuture<Void> sendBatches(int partitionId, long startId, ReleaseSchedule schedule) {
        AtomicLong nextId = new AtomicLong(startId);
        return Futures.repeatWhileTrue(environment, () -> {
            List<Release> releases = filterReleasable(partitionId, readReleases(partitionId, nextId.get(), BATCH_SIZE));
            if (releases.isEmpty()) {
                return CompletableFuture.completedFuture(false);
            }
            nextId.set(releases.getLast().getReleaseId() + 1);
            schedule.recordSent(nextId.get());
            return sendReleases(partitionId, releases).thenApply(_ -> groups.isLocalLeader(partitionId));
        });
    }

    private List<Release> readReleases(int partitionId, long startId, int maxCount) {
        List<Release> releases = new ArrayList<>();
        KeyValueReader state = groups.getLocalState(partitionId);
        if (state != null) {
            state.scan(
                    PartitionLayout.createReleaseKey(startId),
                    PartitionLayout.LAST_RELEASE_KEY,
                    (_, value) ->
                            releases.add(Codec.decodeTrusted(Release::parseFrom, value)) && releases.size() < maxCount);
        }
        return releases;
    }

    private List<Release> filterReleasable(int partitionId, List<Release> releases) {
        long releasableSequence = releases.isEmpty() ? 0 : releasableSequences.applyAsLong(partitionId);
        return releases.stream()
                .filter(release -> release.getLastOutputSequence() <= releasableSequence)
                .toList();
    }

    /** Makes one attempt, removes the completed releases from the outbox, and returns whether there were any. */
    private CompletableFuture<Boolean> sendReleases(int partitionId, List<Release> releases) {
        CompletedReleases.Builder completed = CompletedReleases.newBuilder();
        CompletableFuture<Void> sent = Futures.awaitAll(releases.stream()
                .map(release -> log.releaseBody(
                                new BodyReference(release.getBodyReference().toByteArray()), release.getKey())
                        .thenRun(() -> completed.addReleaseIds(release.getReleaseId())))
                .toList());
        return Futures.recoverFromOperatingError(sent, () -> {})
                .thenCompose(_ -> completed.getReleaseIdsCount() == 0
                        ? CompletableFuture.completedFuture(false)
                        : groups.replicate(
                                        partitionId,
                                        PartitionOperation.newBuilder()
                                                .setCompletedReleases(completed)
                                                .build()
                                                .toByteArray(),
                                        POLL_INTERVAL)
                                .thenApply(_ -> true));
    }
}

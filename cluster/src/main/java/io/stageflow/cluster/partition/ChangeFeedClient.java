package io.stageflow.cluster.partition;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.CommandResult;
import io.stageflow.cluster.keyed.proto.FeedExpiry;
import io.stageflow.cluster.keyed.proto.FeedPage;
import io.stageflow.cluster.keyed.proto.FeedPosition;
import io.stageflow.cluster.keyed.proto.FeedQuery;
import io.stageflow.cluster.keyed.proto.FeedSwitch;
import io.stageflow.cluster.keyed.proto.GraphVersion;
import io.stageflow.cluster.keyed.proto.KeyedQuery;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.Partitioning;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.core.graph.ChangeFeed;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The change feed on one node. It also expires the changes of the partitions that the node leads. */
public final class ChangeFeedClient implements ChangeFeed {
    private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(10);

    /** An unavailable partition delays the changes of the others by this long. */
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration MAX_RETENTION = Duration.ofDays(1);
    private static final int RETENTIONS_PER_ERASURE_PERIOD = 4;

    /** With a millisecond per partition, a waiting consumer causes at most 1,000 queries per second. */
    private static final int MIN_POLL_INTERVAL_MILLIS = 200;

    private final NodeEnvironment environment;
    private final Membership membership;
    private final RaftGroups groups;
    private final GraphVersion ownVersion;
    private final Set<Integer> expiringPartitionIds = new HashSet<>();

    public ChangeFeedClient(
            NodeEnvironment environment, Membership membership, RaftGroups groups, KeyedStateMachine stateMachine) {
        this.environment = environment;
        this.membership = membership;
        this.groups = groups;
        this.ownVersion = stateMachine.versions.ownVersion;
    }

    /** Must be called every few seconds, on the event loop. */
    public void expireChanges() {
        groups.listLocalGroups().stream()
                .filter(groupId -> groupId != ClusterMap.MAP_GROUP_ID && !expiringPartitionIds.contains(groupId))
                .forEach(this::expireChanges);
    }

    private void expireChanges(int partitionId) {
        FeedExpiry expiry = FeedExpiry.newBuilder()
                .setEpochSeconds(environment.getEventLoop().getEpochMillis() / 1000)
                .setRetentionSeconds(Math.min(
                        MAX_RETENTION.toSeconds(),
                        environment.getErasurePeriod().toSeconds() / RETENTIONS_PER_ERASURE_PERIOD))
                .build();
        KeyValueReader state = groups.isLocalLeader(partitionId) ? groups.getLocalState(partitionId) : null;
        if (state == null || !ChangeTable.needsExpiry(state, expiry)) {
            expiringPartitionIds.remove(partitionId);
            return;
        }
        expiringPartitionIds.add(partitionId);
        byte[] operation =
                PartitionOperation.newBuilder().setFeedExpiry(expiry).build().toByteArray();
        Futures.handleResult(
                environment,
                groups.replicate(partitionId, operation, OPERATION_TIMEOUT),
                _ -> expireChanges(partitionId),
                _ -> expiringPartitionIds.remove(partitionId));
    }

    @Override
    public CompletableFuture<Void> startRecording() {
        return runOnEventLoop(partitioning -> switchFeed(
                partitioning,
                FeedSwitch.newBuilder()
                        .setStartId(environment.getRandom().nextLong() | 1)
                        .setMinVersion(ownVersion)));
    }

    @Override
    public CompletableFuture<Void> stopRecording() {
        return runOnEventLoop(partitioning -> switchFeed(partitioning, FeedSwitch.newBuilder()));
    }

    private CompletableFuture<Void> switchFeed(Partitioning partitioning, FeedSwitch.Builder feedSwitch) {
        return Futures.collectResults(listActiveIds(partitioning).stream()
                        .map(partitionId -> groups.replicateWithDeadline(
                                partitionId,
                                PartitionOperation.newBuilder()
                                        .setFeedSwitch(
                                                feedSwitch.setRangeCount(partitioning.getRangeCount(partitionId)))
                                        .build()
                                        .toByteArray(),
                                OPERATION_TIMEOUT))
                        .toList())
                .thenAccept(results -> {
                    if (results.stream().anyMatch(result -> result.length == 0)) {
                        throw new UnavailableException("a partition is splitting, or has not finished its upgrade");
                    }
                });
    }

    @Override
    public CompletableFuture<String> createCursor() {
        return runOnEventLoop(partitioning -> {
            List<FeedPosition> positions =
                    new ArrayList<>(Collections.nCopies(partitioning.count(), FeedPosition.getDefaultInstance()));
            return Futures.awaitAll(listActiveIds(partitioning).stream()
                            .map(id -> queryPartition(id, FeedQuery.getDefaultInstance())
                                    .thenAccept(page -> positions.set(id, getEndPosition(id, page))))
                            .toList())
                    .thenApply(_ -> FeedCursors.encodeCursor(positions));
        });
    }

    private static FeedPosition getEndPosition(int partitionId, Optional<FeedPage> result) {
        FeedPage page =
                result.orElseThrow(() -> new UnavailableException("partitionId=" + partitionId + " is unavailable"));
        if (page.getIsStopped()) {
            throw new StoppedException();
        }
        return page.getPosition().toBuilder()
                .setSequence(page.getLastSequence())
                .build();
    }

    @Override
    public CompletableFuture<Page> readChanges(String cursor, Duration maxWait) {
        return CompletableFuture.completedFuture(cursor)
                .thenApply(FeedCursors::decodeCursor)
                .thenComposeAsync(
                        positions -> pollChanges(
                                positions, environment.getEventLoop().getNanoTime() + maxWait.toNanos()),
                        environment.getEventLoop());
    }

    private CompletableFuture<Page> pollChanges(List<FeedPosition> cursor, long deadlineNanos) {
        return runOnEventLoop(partitioning -> {
            FeedRead read = new FeedRead(partitioning, cursor, this::queryPartition);
            return read.readPartitions(listActiveIds(partitioning)).thenCompose(_ -> {
                long remainingNanos = deadlineNanos - environment.getEventLoop().getNanoTime();
                if (!read.isEmpty() || remainingNanos <= 0) {
                    return CompletableFuture.completedFuture(read.createPage());
                }
                Duration interval = Duration.ofMillis(Math.max(MIN_POLL_INTERVAL_MILLIS, partitioning.count()));
                return Futures.awaitDelay(environment, Duration.ofNanos(Math.min(remainingNanos, interval.toNanos())))
                        .thenCompose(_ -> pollChanges(cursor, deadlineNanos));
            });
        });
    }

    private CompletableFuture<Optional<FeedPage>> queryPartition(int partitionId, FeedQuery query) {
        byte[] encodedQuery = KeyedQuery.newBuilder().setFeed(query).build().toByteArray();
        return groups.runQuery(partitionId, encodedQuery, QUERY_TIMEOUT).handle((bytes, failure) -> {
            if (failure != null && !Futures.isOperatingError(Futures.unwrapFailure(failure))) {
                throw new CompletionException(failure);
            }
            CommandResult result = Codec.decodeTrusted(CommandResult::parseFrom, bytes);
            return result.hasResult()
                    ? Optional.of(Codec.decodeTrusted(
                            FeedPage::parseFrom, result.getResult().toByteArray()))
                    : Optional.empty();
        });
    }

    private static List<Integer> listActiveIds(Partitioning partitioning) {
        return IntStream.range(0, partitioning.count())
                .filter(partitionId -> partitioning.getRangeCount(partitionId) != 0)
                .boxed()
                .toList();
    }

    private <T> CompletableFuture<T> runOnEventLoop(Function<Partitioning, CompletableFuture<T>> task) {
        return CompletableFuture.supplyAsync(membership::getMap, environment.getEventLoop())
                .thenComposeAsync(
                        map -> {
                            if (map.formatVersion() < FormatVersions.CHANGE_FEED) {
                                throw new UnavailableException("the change feed needs all nodes to be upgraded");
                            }
                            return task.apply(map.partitioning());
                        },
                        environment.getEventLoop());
    }
}

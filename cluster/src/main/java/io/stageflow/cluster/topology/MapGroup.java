package io.stageflow.cluster.topology;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.MapCodec;
import io.stageflow.cluster.membership.MembershipService;
import io.stageflow.cluster.membership.proto.MapRecord;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.core.graph.UnavailableException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Commits new maps through group {@link ClusterMap#MAP_GROUP_ID}. Owned by the event loop. */
public final class MapGroup {
    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(5);

    private final MembershipService membership;
    private final RaftGroups groups;

    public MapGroup(MembershipService membership, RaftGroups groups) {
        this.membership = membership;
        this.groups = groups;
    }

    /**
     * Commits the result of {@code change} under the next epoch. If another change commits first, {@code change} is
     * applied again to that map, so it must be idempotent. Fails with the exception of {@code change}, or with
     * {@link UnavailableException}, after which the change may still commit.
     */
    public CompletableFuture<ClusterMap> changeMap(UnaryOperator<ClusterMap> change) {
        return CompletableFuture.completedFuture(membership.getMap()).thenCompose(baseMap -> {
            MapRecord proposal = MapCodec.encodeMap(change.apply(baseMap)).toBuilder()
                    .setEpoch(baseMap.epoch() + 1)
                    .build();
            return groups.replicate(ClusterMap.MAP_GROUP_ID, proposal.toByteArray(), COMMIT_TIMEOUT)
                    .thenCompose(result -> {
                        MapRecord committed = MapStateMachine.parseRecord(result);
                        membership.adoptCommittedMap(committed);
                        // A new Raft group waits until every node has the newest map, and moved keys until their
                        // senders do.
                        if (committed.getPendingPartitionIdsCount() > 0
                                || !baseMap.partitioning().pendingIds().isEmpty()) {
                            membership.announceEpoch();
                        }
                        return committed.equals(proposal)
                                ? CompletableFuture.completedFuture(membership.getMap())
                                : changeMap(change);
                    });
        });
    }
}

package io.stageflow.cluster.keyed;

import io.stageflow.cluster.keyed.proto.OpenAttempts;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.keyed.proto.TakeoverAttempt;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.raft.RaftGroups;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Stores which takeovers of a stream are running, in one partition per stream. An attempt that never ends shows that
 * its process died. Owned by the event loop.
 *
 * <p>While that partition is unavailable, attempts are not recorded: mail for other partitions must not wait for it.
 */
public final class AttemptRegistry {
    /** The sequence of an attempt that runs many records at once. */
    public static final long ALL_SEQUENCES = 0;

    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Membership membership;
    private final RaftGroups groups;

    public AttemptRegistry(Membership membership, RaftGroups groups) {
        this.membership = membership;
        this.groups = groups;
    }

    /**
     * Records that {@code attemptId} is about to run {@code sequence}, and returns the stream's other open attempts.
     */
    public CompletableFuture<List<TakeoverAttempt>> updateAttempt(StreamId streamId, long attemptId, long sequence) {
        return replicateAttempt(
                streamId, TakeoverAttempt.newBuilder().setAttemptId(attemptId).setSequence(sequence));
    }

    /** Removes {@code attemptId} and the attempts of dead processes that it has superseded. */
    public CompletableFuture<List<TakeoverAttempt>> endAttempt(
            StreamId streamId, long attemptId, List<Long> supersededIds) {
        return replicateAttempt(
                streamId, TakeoverAttempt.newBuilder().setAttemptId(attemptId).addAllRemovedAttemptIds(supersededIds));
    }

    private CompletableFuture<List<TakeoverAttempt>> replicateAttempt(
            StreamId streamId, TakeoverAttempt.Builder attempt) {
        byte[] operation = PartitionOperation.newBuilder()
                .setAttempt(attempt.setStream(PartitionLayout.encodeStreamId(streamId)))
                .build()
                .toByteArray();
        return groups.replicate(membership.getMap().findPartitionId(streamId.toString()), operation, TIMEOUT)
                .handle((result, _) -> PartitionLayout.parseMessage(OpenAttempts.parser(), result)
                        .getAttemptsList());
    }
}

package io.stageflow.cluster.partition;

import io.stageflow.cluster.keyed.proto.FeedExpiry;
import io.stageflow.cluster.keyed.proto.FeedPage;
import io.stageflow.cluster.keyed.proto.FeedPosition;
import io.stageflow.cluster.keyed.proto.FeedQuery;
import io.stageflow.cluster.keyed.proto.FeedState;
import io.stageflow.cluster.keyed.proto.GraphVersion;
import io.stageflow.cluster.keyed.proto.StoredChange;
import io.stageflow.core.graph.ChangeFeed;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The change feed of one partition. Its switch is part of the {@link GraphVersion}, which each operation reads anyway.
 * A split moves no change: the child continues the parent's sequences from the handover.
 */
final class ChangeTable {
    static final byte STATE_TABLE = 45;

    private static final byte CHANGE_TABLE = 46;
    private static final byte[] STATE_KEY = {STATE_TABLE};
    private static final int MAX_DELETION_COUNT = 2048;

    private ChangeTable() {}

    /** Starts the feed, or stops it if {@code startId} is 0. A repetition has no effect. */
    static void switchFeed(KeyValueTransaction partition, long startId) {
        GraphVersion version = StageVersions.readRecordedVersion(partition);
        if (version.getRecordsChanges() == (startId != 0)) {
            return;
        }
        partition.put(
                PartitionLayout.STAGE_VERSION_KEY,
                version.toBuilder().setRecordsChanges(startId != 0).build().toByteArray());
        FeedState.Builder state = readState(partition).toBuilder();
        moveOriginToEnd(partition, state, startId);
        partition.put(STATE_KEY, state.build().toByteArray());
    }

    /** Ends the copy of a split. */
    static void inheritState(KeyValueTransaction partition) {
        updateState(partition, state -> {
            moveOriginToEnd(partition, state, state.getOrigin().getStartId());
            state.setDeletedSequence(state.getLastSequence());
        });
    }

    private static void moveOriginToEnd(KeyValueReader partition, FeedState.Builder state, long startId) {
        state.setOrigin(createPosition(partition, startId, state.getLastSequence()))
                .setExpiredSequence(state.getLastSequence());
    }

    static void recordReplay(KeyValueTransaction partition) {
        updateState(partition, state -> state.setReplaySequence(state.getLastSequence()));
    }

    static void addChanges(KeyValueTransaction partition, List<StoredChange> changes) {
        updateState(partition, state -> {
            for (StoredChange change : changes) {
                state.setLastSequence(state.getLastSequence() + 1);
                partition.put(createKey(state.getLastSequence()), change.toByteArray());
            }
            deleteChanges(partition, state, state.getLastSequence() - ChangeFeed.MAX_CHANGE_COUNT);
        });
    }

    /** Whether {@link #applyExpiry} has work. */
    static boolean needsExpiry(KeyValueReader partition, FeedExpiry expiry) {
        FeedState state = readState(partition);
        return state.getDeletedSequence() < state.getExpiredSequence()
                || (state.getExpiredSequence() < state.getLastSequence()
                        && Math.abs(expiry.getEpochSeconds() - state.getCheckpointEpochSeconds())
                                >= expiry.getRetentionSeconds());
    }

    static void applyExpiry(KeyValueTransaction partition, FeedExpiry expiry) {
        updateState(partition, state -> {
            long ageSeconds = expiry.getEpochSeconds() - state.getCheckpointEpochSeconds();
            if (ageSeconds >= expiry.getRetentionSeconds()) {
                state.setExpiredSequence(Math.max(state.getExpiredSequence(), state.getCheckpointSequence()))
                        .setCheckpointSequence(state.getLastSequence());
            }
            // A checkpoint in the future is from a wrong clock, and must not postpone erasure.
            if (Math.abs(ageSeconds) >= expiry.getRetentionSeconds()) {
                state.setCheckpointEpochSeconds(expiry.getEpochSeconds());
            }
            deleteChanges(
                    partition,
                    state,
                    Math.min(state.getExpiredSequence(), state.getDeletedSequence() + MAX_DELETION_COUNT));
        });
    }

    private static void deleteChanges(KeyValueTransaction partition, FeedState.Builder state, long lastSequence) {
        while (state.getDeletedSequence() < lastSequence) {
            state.setDeletedSequence(state.getDeletedSequence() + 1);
            partition.delete(createKey(state.getDeletedSequence()));
        }
        state.setExpiredSequence(Math.max(state.getExpiredSequence(), lastSequence));
    }

    static FeedPage readPage(KeyValueReader partition, FeedQuery query) {
        FeedPage.Builder page = FeedPage.newBuilder();
        if (!StageVersions.readRecordedVersion(partition).getRecordsChanges()) {
            return page.setIsStopped(true).build();
        }
        FeedState state = readState(partition);
        long startId = state.getOrigin().getStartId();
        FeedPosition position = query.getPosition().getStartId() == 0 ? state.getOrigin() : query.getPosition();
        long sequence = position.getSequence();
        if (position.getStartId() != startId) {
            page.setIsInvalidated(true);
            sequence = state.getExpiredSequence();
        } else if (position.getOutputGeneration() != PartitionLayout.readOutputGeneration(partition)
                || sequence > state.getLastSequence()) {
            page.setIsInvalidated(true);
            sequence = Math.max(state.getExpiredSequence(), Math.min(sequence, state.getReplaySequence()));
        }
        if (position.getStartId() == startId && position.getSequence() < state.getExpiredSequence()) {
            page.setIsExpired(true);
            sequence = state.getExpiredSequence();
        }
        if (sequence < state.getLastSequence() && query.getMaxSizeBytes() > 0) {
            AtomicLong sizeBytes = new AtomicLong();
            partition.scan(createKey(sequence + 1), createKey(state.getLastSequence() + 1), (_, value) -> {
                page.addChanges(Codec.<StoredChange>decodeTrusted(StoredChange::parseFrom, value));
                return sizeBytes.addAndGet(value.length) < query.getMaxSizeBytes();
            });
        }
        return page.setPosition(createPosition(partition, startId, sequence + page.getChangesCount()))
                .setOriginSequence(state.getOrigin().getSequence())
                .setLastSequence(state.getLastSequence())
                .build();
    }

    private static FeedPosition createPosition(KeyValueReader partition, long startId, long sequence) {
        return FeedPosition.newBuilder()
                .setStartId(startId)
                .setOutputGeneration(PartitionLayout.readOutputGeneration(partition))
                .setSequence(sequence)
                .build();
    }

    /** Writes nothing in a partition whose feed was never started, as the previous release does. */
    private static void updateState(KeyValueTransaction partition, Consumer<FeedState.Builder> update) {
        FeedState.Builder state = readState(partition).toBuilder();
        if (state.hasOrigin()) {
            update.accept(state);
            partition.put(STATE_KEY, state.build().toByteArray());
        }
    }

    private static FeedState readState(KeyValueReader partition) {
        return Codec.decodeTrusted(FeedState::parseFrom, partition.get(STATE_KEY));
    }

    private static byte[] createKey(long sequence) {
        return ByteBuffer.allocate(1 + Long.BYTES)
                .put(CHANGE_TABLE)
                .putLong(sequence)
                .array();
    }
}

package io.stageflow.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.stageflow.cluster.keyed.proto.FeedExpiry;
import io.stageflow.cluster.keyed.proto.FeedPage;
import io.stageflow.cluster.keyed.proto.FeedPosition;
import io.stageflow.cluster.keyed.proto.FeedQuery;
import io.stageflow.cluster.keyed.proto.StoredChange;
import io.stageflow.core.graph.ChangeFeed;
import io.stageflow.core.graph.KeyValueTransaction;
import io.stageflow.core.graph.OverlayTransaction;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** The bounds of what a partition stores for the change feed, and of a cursor. */
class ChangeTableTest {
    private static final long RETENTION_SECONDS = 100;

    private final KeyValueTransaction partition = new OverlayTransaction(new EmptyState());

    @Test
    void feedThatWasNeverStartedWritesNothing() {
        ChangeTable.recordReplay(partition);
        ChangeTable.inheritState(partition);
        ChangeTable.switchFeed(partition, 0);
        expireChanges(1000);

        assertThat(countEntries(0)).isZero();
    }

    @Test
    void oldestChangesMakeRoomBeyondTheMaximum() {
        ChangeTable.switchFeed(partition, 1);
        addChanges(ChangeFeed.MAX_CHANGE_COUNT);
        assertThat(readFirstPage().getIsExpired()).isFalse();
        addChanges(5);

        assertThat(countChanges()).isEqualTo(ChangeFeed.MAX_CHANGE_COUNT);
        assertThat(readFirstPage().getIsExpired()).isTrue();
        assertThat(readFirstPage().getPosition().getSequence()).isEqualTo(6);
    }

    @Test
    void expiryAndStopDeleteTheEntries() {
        ChangeTable.switchFeed(partition, 1);
        addChanges(5000);
        expireChanges(1000);
        addChanges(3000);
        expireChanges(1000 + RETENTION_SECONDS - 1);
        assertThat(countChanges()).isEqualTo(8000);
        expireChanges(1000 + RETENTION_SECONDS);
        assertThat(countChanges()).isEqualTo(3000);

        ChangeTable.switchFeed(partition, 0);
        expireChanges(1000 + RETENTION_SECONDS);
        assertThat(countChanges()).isZero();
    }

    @Test
    void clockInTheFutureDoesNotPostponeExpiry() {
        ChangeTable.switchFeed(partition, 1);
        addChanges(1);
        expireChanges(1_000_000);
        expireChanges(1000);
        assertThat(countChanges()).isOne();
        expireChanges(1000 + RETENTION_SECONDS);
        assertThat(countChanges()).isZero();
    }

    @Test
    void cursorOf1200PartitionsFitsInARequestLineAndHasAChecksum() {
        List<FeedPosition> positions = new SplittableRandom(1)
                .longs(1200, 100_000_000, 200_000_000)
                .mapToObj(sequence -> FeedPosition.newBuilder()
                        .setStartId(0x1234_5678_9abc_def1L)
                        .setSequence(sequence)
                        .build())
                .toList();
        String cursor = FeedCursors.encodeCursor(positions);

        assertThat(cursor.length()).isLessThan(8000);
        assertThat(FeedCursors.decodeCursor(cursor)).isEqualTo(positions);
        for (String damaged : List.of("", "?", cursor.substring(0, 4000), cursor.replace('B', 'C'))) {
            assertThatIllegalArgumentException().isThrownBy(() -> FeedCursors.decodeCursor(damaged));
        }
    }

    private void addChanges(int count) {
        ChangeTable.addChanges(
                partition,
                Collections.nCopies(
                        count, StoredChange.newBuilder().setKey("key").build()));
    }

    private FeedPage readFirstPage() {
        return ChangeTable.readPage(
                partition, FeedQuery.newBuilder().setMaxSizeBytes(1).build());
    }

    private void expireChanges(long epochSeconds) {
        FeedExpiry expiry = FeedExpiry.newBuilder()
                .setEpochSeconds(epochSeconds)
                .setRetentionSeconds(RETENTION_SECONDS)
                .build();
        while (ChangeTable.needsExpiry(partition, expiry)) {
            ChangeTable.applyExpiry(partition, expiry);
        }
    }

    private int countChanges() {
        return countEntries(ChangeTable.STATE_TABLE + 1);
    }

    private int countEntries(int firstTable) {
        AtomicInteger count = new AtomicInteger();
        partition.scan(
                new byte[] {(byte) firstTable}, new byte[] {Byte.MAX_VALUE}, (_, _) -> count.incrementAndGet() > 0);
        return count.get();
    }
}

package io.stageflow.cluster.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.RocksDbStore;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.ListRequest;
import io.stageflow.cluster.log.proto.ReleaseList;
import io.stageflow.cluster.log.proto.SegmentEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogIndexTest {
    private static final long BLOCK = BlockDigests.BLOCK_SEQUENCE_COUNT;
    private static final byte[] START_KEY = RecordLocation.createPairKey(0, 0);
    private static final byte[] END_KEY = RecordLocation.createPairKey(0, 1);

    private final RocksDbStore sourceStore;
    private final RocksDbStore targetStore;
    private final LogIndex source;
    private final LogIndex target;

    /** Both indexes get two batches in each of ten blocks. */
    LogIndexTest(@TempDir Path directory) throws IOException {
        sourceStore = RocksDbStore.open(directory.resolve("source"), 8 << 20);
        targetStore = RocksDbStore.open(directory.resolve("target"), 8 << 20);
        source = new LogIndex(sourceStore, 1024);
        target = new LogIndex(targetStore, 1024);
        LongStream.range(0, 20).forEach(index -> {
            addBatch(source, createBatch(1 + index * BLOCK / 2));
            addBatch(target, createBatch(1 + (19 - index) * BLOCK / 2));
        });
    }

    @AfterEach
    void closeStores() {
        sourceStore.close();
        targetStore.close();
    }

    @Test
    void listsOnlyTheBlocksThatDiffer() {
        assertThat(listUnknownSequences(100)).isEmpty();
        List.of(3 * BLOCK - 1, 7 * BLOCK, 12 * BLOCK).forEach(sequence -> addBatch(source, createBatch(sequence)));
        List<Long> expected = List.of(
                2 * BLOCK + 1,
                5 * BLOCK / 2 + 1,
                3 * BLOCK - 1,
                7 * BLOCK,
                7 * BLOCK + 1,
                15 * BLOCK / 2 + 1,
                12 * BLOCK);
        for (int maxCount = 1; maxCount <= 8; maxCount++) {
            assertThat(listUnknownSequences(maxCount))
                    .isEqualTo(expected.stream().limit(maxCount).toList());
        }
    }

    @Test
    void digestCoversReleasesButNotCompaction() {
        applyEntry(
                source,
                SegmentEntry.newBuilder()
                        .setReleases(ReleaseList.newBuilder()
                                .addEntries(Releases.createEntry(createLocation(1), Releases.RELEASED))));
        assertThat(listUnknownSequences(100)).containsExactly(1L, BLOCK / 2 + 1);
        addBatch(target, createBatch(1).setRecordSizes(0, 0).putReleases(0, Releases.RELEASED));
        assertThat(listUnknownSequences(100)).isEmpty();
    }

    @Test
    void digestCoversRemovedBatches() {
        IndexUpdate update = new IndexUpdate(target);
        update.removeBatch(createBatch(1).build());
        update.commit(target.getPosition());
        assertThat(listUnknownSequences(100)).containsExactly(1L, BLOCK / 2 + 1);
    }

    @Test
    void upgradeComputesDigestsAndUsage() {
        sourceStore.deleteRange(BlockDigests.START_KEY, BlockDigests.END_KEY);
        source.writeNumber(new byte[] {RecordLocation.INDEX_PREFIX, 3, 0, 0, 0, 1}, 123);
        source.writeNumber(new byte[] {RecordLocation.INDEX_PREFIX, 0}, source.getPosition());
        assertThat(listUnknownSequences(100)).hasSize(20);
        source.upgradeFormat();
        assertThat(listUnknownSequences(100)).isEmpty();
        assertThat(source.getUsage(1)).isEqualTo(target.getUsage(1));
        assertThat(source.getPosition()).isEqualTo(target.getPosition());
    }

    private List<Long> listUnknownSequences(int maxCount) {
        ListRequest request = ListRequest.newBuilder()
                .setStartKey(ByteString.copyFrom(START_KEY))
                .setEndKey(ByteString.copyFrom(END_KEY))
                .addAllKnownBlocks(target.listBlocks(START_KEY, END_KEY, 100))
                .build();
        return source.listUnknownBatches(request, maxCount).stream()
                .map(batch ->
                        RecordLocation.getFirst(batch.getHeader()).messageId().sequence())
                .toList();
    }

    private static RecordLocation createLocation(long sequence) {
        return new RecordLocation(0, 0, false, new MessageId(new StreamId(1, 1), sequence));
    }

    private static BatchHeader.Builder createBatch(long sequence) {
        return BatchHeader.newBuilder()
                .setFirstLocation(createLocation(sequence).toByteString())
                .addRecordSizes(100)
                .addPredecessorDistances(0);
    }

    private static void addBatch(LogIndex index, BatchHeader.Builder batch) {
        applyEntry(index, SegmentEntry.newBuilder().setBatch(batch));
    }

    private static void applyEntry(LogIndex index, SegmentEntry.Builder entry) {
        long position = Math.max(1L << 32, index.getPosition());
        IndexUpdate update = new IndexUpdate(index);
        update.addEntry(entry.build(), position);
        update.commit(position + 200);
    }
}

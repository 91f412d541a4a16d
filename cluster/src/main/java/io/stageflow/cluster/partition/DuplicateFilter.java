package io.stageflow.cluster.partition;

import io.stageflow.cluster.keyed.proto.DeliveryBatch;
import io.stageflow.cluster.keyed.proto.DeliveryRecord;
import io.stageflow.cluster.keyed.proto.RoutedBatch;
import io.stageflow.cluster.keyed.proto.StreamDeliveries;
import io.stageflow.cluster.keyed.proto.StreamKey;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.util.SequenceSet;
import java.io.UncheckedIOException;
import java.util.List;

/** Keeps duplicates out of a partition's Raft log. The state machine still recognizes those that remain (I6). */
public final class DuplicateFilter {
    /** Identifies a record within a partition. */
    public record RecordId(StreamKey stream, long sequence) {}

    private DuplicateFilter() {}

    public static List<RecordId> listRecordIds(RoutedBatch routed) {
        return decodeBatch(routed).getStreamsList().stream()
                .flatMap(deliveries -> deliveries.getRecordsList().stream()
                        .map(record -> new RecordId(deliveries.getStream(), record.getSequence())))
                .toList();
    }

    /**
     * Returns {@code routed} without the records that the committed {@code state} has applied, or itself if there are
     * none. Its watermark and floors stay.
     */
    public static RoutedBatch removeAppliedRecords(KeyValueReader state, RoutedBatch routed) {
        DeliveryBatch.Builder batch = decodeBatch(routed).toBuilder();
        int deliveryCount = 0;
        boolean hasDuplicates = false;
        for (StreamDeliveries.Builder deliveries : batch.getStreamsBuilderList()) {
            SequenceSet applied;
            try {
                applied = AppliedSequenceTable.readSequences(state, deliveries.getStream());
            } catch (UncheckedIOException _) {
                return routed; // The replica handles the failure when it applies the batch.
            }
            List<DeliveryRecord> records = deliveries.getRecordsList().stream()
                    .filter(record -> !applied.contains(record.getSequence()))
                    .toList();
            hasDuplicates |= records.size() < deliveries.getRecordsCount();
            deliveryCount +=
                    records.stream().mapToInt(DeliveryRecord::getKeysCount).sum();
            deliveries.clearRecords().addAllRecords(records);
        }
        return hasDuplicates
                ? routed.toBuilder()
                        .setBatch(batch.build().toByteString())
                        .setDeliveryCount(deliveryCount)
                        .build()
                : routed;
    }

    private static DeliveryBatch decodeBatch(RoutedBatch routed) {
        return Codec.decodeTrusted(DeliveryBatch::parseFrom, routed.getBatch().toByteArray());
    }
}

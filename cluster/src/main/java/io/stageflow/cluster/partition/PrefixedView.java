package io.stageflow.cluster.partition;

import io.stageflow.cluster.raft.wal.PrefixedReader;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyedView;
import java.util.function.IntSupplier;

/** The entries of one key, which share a prefix within the partition. */
class PrefixedView extends PrefixedReader implements KeyedView {
    private final KeyValueReader partition;
    private final String key;
    private final IntSupplier stageVersion;

    PrefixedView(KeyValueReader partition, String key, byte[] prefix, IntSupplier stageVersion) {
        super(partition, prefix);
        this.stageVersion = stageVersion;
        this.partition = partition;
        this.key = key;
    }

    @Override
    public String getKey() {
        return key;
    }

    @Override
    public int getStageVersion() {
        return stageVersion.getAsInt();
    }

    @Override
    public boolean hasMark(String mark) {
        return MarkTable.hasMark(partition, mark, key);
    }

    @Override
    public long getReplayCount() {
        return PartitionLayout.readNumber(partition, PartitionLayout.REPLAY_COUNT_KEY);
    }

    @Override
    public long getLossNumber() {
        return PartitionLayout.readLossNumber(partition);
    }

    @Override
    public long getLossEpochSeconds() {
        return PartitionLayout.readNumber(partition, PartitionLayout.LOSS_TIME_KEY);
    }

    @Override
    public long getLossGeneration() {
        return PartitionLayout.readNumber(partition, PartitionLayout.LOSS_GENERATION_KEY);
    }
}

package io.stageflow.cluster.partition;

import io.stageflow.cluster.raft.wal.PrefixedReader;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyedView;

/** The entries of one key, which share a prefix within the partition. */
class PrefixedView extends PrefixedReader implements KeyedView {
    private final KeyValueReader partition;
    private final String key;

    PrefixedView(KeyValueReader partition, String key) {
        super(partition, PartitionLayout.createStatePrefix(key));
        this.partition = partition;
        this.key = key;
    }

    @Override
    public String getKey() {
        return key;
    }

    @Override
    public int getStageVersion() {
        return StageVersions.readNumber(partition);
    }

    @Override
    public long getReplayCount() {
        return PartitionLayout.readNumber(partition, PartitionLayout.REPLAY_COUNT_KEY);
    }

    @Override
    public long getLossGeneration() {
        return PartitionLayout.readNumber(partition, PartitionLayout.LOSS_GENERATION_KEY);
    }
}

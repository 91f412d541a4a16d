package io.stageflow.cluster.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.Partitioning;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SkippedKeysTest {
    @Test
    void nestedBypassSkipsBothHalvesOfAPartitionThatHasSplit() {
        Partitioning beforeSplit = new Partitioning(1, 2, List.of());
        Partitioning afterSplit = new Partitioning(1, 4, List.of());
        SkippedKeys outer = new SkippedKeys(null, beforeSplit, Set.of(0));
        SkippedKeys nested = new SkippedKeys(outer, afterSplit, Set.of(1));

        for (int index = 0; index < 100; index++) {
            String key = "key" + index;
            int partitionId = afterSplit.findPartitionId(key);
            assertThat(nested.containsKey(key))
                    .as("key=%s of partitionId=%d", key, partitionId)
                    .isEqualTo(partitionId != 3);
        }
    }
}

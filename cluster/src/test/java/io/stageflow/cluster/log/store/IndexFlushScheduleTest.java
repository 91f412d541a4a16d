package io.stageflow.cluster.log.store;

import static io.stageflow.cluster.log.store.IndexFlushSchedule.INTERVAL_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.io.RocksDbStore;
import io.stageflow.cluster.io.WriteBackStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexFlushScheduleTest {
    @Test
    void countsTheBytesSinceAnyFlushOfTheStore(@TempDir Path directory) throws IOException {
        try (RocksDbStore target = RocksDbStore.open(directory, 16 << 20)) {
            KeyValueStore store = new WriteBackStore(target, 1 << 20);
            IndexFlushSchedule schedule = new IndexFlushSchedule(store);
            assertThat(schedule.addIndexedBytes(INTERVAL_BYTES - 1)).isFalse();
            store.flush();
            assertThat(schedule.addIndexedBytes(INTERVAL_BYTES - 1)).isFalse();
            assertThat(schedule.addIndexedBytes(1)).isTrue();

            // The requested flush has failed, or is still running.
            assertThat(schedule.addIndexedBytes(INTERVAL_BYTES - 1)).isFalse();
            assertThat(schedule.addIndexedBytes(1)).isTrue();
        }
    }
}

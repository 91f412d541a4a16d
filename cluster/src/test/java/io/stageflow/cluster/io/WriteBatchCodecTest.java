package io.stageflow.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.KeyValueStore.Mutation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

class WriteBatchCodecTest {
    @Test
    void encodesTheSameBytesAsRocksDb(@TempDir Path directory) throws IOException, RocksDBException {
        Random random = new Random(1);
        List<Mutation> batch = new ArrayList<>();
        // The store loads the native library.
        try (RocksDbStore _ = RocksDbStore.open(directory, 16 << 20);
                WriteBatch expected = new WriteBatch()) {
            assertThat(WriteBatchCodec.encodeBatch(batch)).isEqualTo(expected.data());
            for (int sizeBytes : List.of(0, 1, 127, 128, 16_383, 16_384, 3 << 20)) {
                byte[] bytes = new byte[sizeBytes];
                random.nextBytes(bytes);
                byte[] key = {(byte) sizeBytes};
                batch.addAll(List.of(new Mutation(key, bytes), new Mutation(bytes, key), new Mutation(bytes, null)));
                expected.put(key, bytes);
                expected.put(bytes, key);
                expected.delete(bytes);
                assertThat(WriteBatchCodec.encodeBatch(batch)).isEqualTo(expected.data());
            }
        }
    }
}

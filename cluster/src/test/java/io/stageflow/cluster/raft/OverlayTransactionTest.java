package io.stageflow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.io.RocksDbStore;
import io.stageflow.cluster.raft.wal.PrefixedReader;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.OverlayTransaction;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverlayTransactionTest {
    private static final int KEY_COUNT = 12;

    @Test
    void readsMatchTheStoreAfterTheWritesAreApplied(@TempDir Path directory) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        try (RocksDbStore store = RocksDbStore.open(directory, 16 << 20)) {
            PrefixedReader base = new PrefixedReader(store, new byte[] {7});
            for (int round = 0; round < 500; round++) {
                OverlayTransaction transaction = new OverlayTransaction(base);
                for (int writeCount = random.nextInt(8); writeCount > 0; writeCount--) {
                    if (random.nextInt(3) == 0) {
                        transaction.delete(drawKey(random));
                    } else {
                        transaction.put(drawKey(random), new byte[] {(byte) random.nextInt()});
                    }
                }
                List<String> bufferedReads = readRandomly(transaction, round);
                transaction.visitWrites(
                        (key, value) -> store.write(List.of(new KeyValueStore.Mutation(base.addPrefix(key), value))));
                assertThat(bufferedReads).isEqualTo(readRandomly(base, round));
            }
        }
    }

    private static byte[] drawKey(SplittableRandom random) {
        return new byte[] {(byte) (random.nextInt(KEY_COUNT) * 20)};
    }

    private static List<String> readRandomly(KeyValueReader reader, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<String> results = new ArrayList<>();
        KeyValueReader.EntryVisitor visitor =
                (key, value) -> results.add(key[0] + "=" + value[0]) && random.nextInt(5) > 0;
        for (int count = 0; count < 10; count++) {
            results.add(Arrays.toString(reader.get(drawKey(random))));
            reader.scan(drawKey(random), drawKey(random), visitor);
        }
        return results;
    }
}

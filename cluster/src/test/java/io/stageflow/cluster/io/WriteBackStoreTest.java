package io.stageflow.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.KeyValueReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WriteBackStoreTest {
    private static final int KEY_COUNT = 60;

    @TempDir
    Path directory;

    @Test
    void readsLikeItsTargetWhichHoldsAPrefixOfTheBatches() throws IOException {
        try (RocksDbStore target = RocksDbStore.open(directory.resolve("target"), 16 << 20);
                RocksDbStore expected = RocksDbStore.open(directory.resolve("expected"), 16 << 20)) {
            WriteBackStore store = new WriteBackStore(target, 4000);
            Random random = new Random(1);
            List<List<String>> statesSinceFlush = new ArrayList<>(List.of(List.of()));
            for (int step = 0; step < 3000; step++) {
                int start = random.nextInt(KEY_COUNT);
                switch (random.nextInt(40)) {
                    case 0 ->
                        List.of(store, expected)
                                .forEach(each -> each.deleteRange(createKey(start), createKey(start + 5)));
                    case 1 -> {
                        store.flush();
                        statesSinceFlush.clear();
                    }
                    case 2 -> {
                        try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
                            assertThat(listEntries(snapshot, 0, KEY_COUNT)).isEqualTo(statesSinceFlush.getLast());
                        }
                    }
                    case 3, 4, 5 ->
                        assertThat(listEntries(store, start, start + 2))
                                .isEqualTo(listEntries(expected, start, start + 2));
                    default -> {
                        List<KeyValueStore.Mutation> batch = random.ints(3, 0, KEY_COUNT)
                                .mapToObj(key -> new KeyValueStore.Mutation(
                                        createKey(key), random.nextInt(4) == 0 ? null : createKey(random.nextInt())))
                                .toList();
                        List.of(store, expected).forEach(each -> each.write(batch));
                    }
                }
                assertThat(store.get(createKey(start))).isEqualTo(expected.get(createKey(start)));
                statesSinceFlush.add(listEntries(expected, 0, KEY_COUNT));
                assertThat(statesSinceFlush).contains(listEntries(target, 0, KEY_COUNT));
            }
        }
    }

    @Test
    void cachedScansFollowEveryWrite() throws IOException {
        try (RocksDbStore target = RocksDbStore.open(directory.resolve("target"), 16 << 20);
                RocksDbStore expected = RocksDbStore.open(directory.resolve("expected"), 16 << 20)) {
            WriteBackStore store = new WriteBackStore(target, 1 << 20);
            Random random = new Random(1);
            for (int step = 1; step <= 20_000; step++) {
                int start = 256 * random.nextInt(3) + random.nextInt(20);
                byte[] startKey = createLongKey(start);
                byte[] endKey = createLongKey(start + (random.nextInt(9) == 0 ? 256 : random.nextInt(20) - 1));
                if (step % 5000 == 0) {
                    List.of(store, expected).forEach(each -> each.deleteRange(startKey, createLongKey(start + 9)));
                } else if (random.nextBoolean()) {
                    byte[] value = random.nextInt(3) == 0 ? null : new byte[random.nextInt(9000)];
                    List.of(store, expected)
                            .forEach(each -> each.write(List.of(new KeyValueStore.Mutation(startKey, value))));
                } else {
                    int maxCount = 1 + random.nextInt(20);
                    assertThat(store.get(startKey)).isEqualTo(expected.get(startKey));
                    assertThat(listLengths(store, startKey, endKey, maxCount))
                            .isEqualTo(listLengths(expected, startKey, endKey, maxCount));
                }
            }
        }
    }

    /** Returns a key whose filtered prefix ends before the last byte of {@code number}. */
    private static byte[] createLongKey(int number) {
        int sizeBytes = RocksDbStore.FILTERED_PREFIX_BYTES + 1;
        return ByteBuffer.allocate(sizeBytes)
                .putInt(sizeBytes - Integer.BYTES, number)
                .array();
    }

    private static List<Integer> listLengths(KeyValueReader reader, byte[] startKey, byte[] endKey, int maxCount) {
        List<Integer> lengths = new ArrayList<>();
        reader.scan(startKey, endKey, (_, value) -> lengths.add(value.length) && lengths.size() < maxCount);
        return lengths;
    }

    @Test
    void eachThreadReadsItsOwnBatchesDuringWriteBacks() throws Exception {
        try (RocksDbStore target = RocksDbStore.open(directory, 64 << 20);
                ExecutorService writeBackThread = Executors.newSingleThreadExecutor();
                ExecutorService clients = Executors.newCachedThreadPool()) {
            WriteBackStore store = new WriteBackStore(target, 4 << 20, writeBackThread);
            List<Callable<Object>> tasks = IntStream.range(0, 3)
                    .mapToObj(client -> Executors.callable(() -> writeAndVerifyBatches(store, target, 256 * client)))
                    .toList();
            for (Future<Object> result : clients.invokeAll(tasks)) {
                result.get();
            }
            store.flush();
            assertThat(listLengths(target, createLongKey(0), createLongKey(3 * 256), 3 * KEY_COUNT))
                    .isEqualTo(listLengths(store, createLongKey(0), createLongKey(3 * 256), 3 * KEY_COUNT));
        }
    }

    /** Each batch gives two adjacent keys the same value, so a partial batch shows as an odd count. */
    private static void writeAndVerifyBatches(WriteBackStore store, KeyValueStore target, int firstKey) {
        Random random = new Random(firstKey);
        Map<Integer, Integer> expectedLengths = new TreeMap<>();
        byte[] startKey = createLongKey(firstKey);
        for (int step = 0; step < 3000; step++) {
            int key = firstKey + 2 * random.nextInt(KEY_COUNT / 2);
            byte[] value = random.nextInt(4) == 0 ? null : new byte[random.nextInt(1000)];
            store.write(List.of(
                    new KeyValueStore.Mutation(createLongKey(key), value),
                    new KeyValueStore.Mutation(createLongKey(key + 1), value)));
            List.of(key, key + 1)
                    .forEach(each -> expectedLengths.compute(each, (_, _) -> value == null ? null : value.length));

            // A range that spans two filtered prefixes is never cached.
            byte[] endKey = createLongKey(firstKey + (random.nextBoolean() ? KEY_COUNT : 256));
            try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
                assertThat(listLengths(random.nextBoolean() ? store : snapshot, startKey, endKey, KEY_COUNT))
                        .isEqualTo(List.copyOf(expectedLengths.values()));
            }
            int readKey = firstKey + random.nextInt(KEY_COUNT);
            byte[] readValue = store.get(createLongKey(readKey));
            assertThat(readValue == null ? null : readValue.length).isEqualTo(expectedLengths.get(readKey));
            assertThat(listLengths(target, startKey, endKey, KEY_COUNT).size()).isEven();
        }
    }

    @Test
    void readsDoNotWriteToTheTarget() throws IOException {
        try (RocksDbStore target = RocksDbStore.open(directory, 16 << 20)) {
            WriteBackStore store = new WriteBackStore(target, 4000);
            store.write(List.of(new KeyValueStore.Mutation(createKey(1), createKey(2))));
            try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
                store.write(List.of(new KeyValueStore.Mutation(createKey(1), createKey(3))));
                assertThat(listEntries(snapshot, 0, KEY_COUNT)).containsExactly("1=2");
                assertThat(listEntries(store, 0, KEY_COUNT)).containsExactly("1=3");
            }
            assertThat(listEntries(target, 0, KEY_COUNT)).isEmpty();
        }
    }

    private static byte[] createKey(int value) {
        return new byte[] {(byte) value};
    }

    private static List<String> listEntries(KeyValueReader reader, int start, int end) {
        List<String> entries = new ArrayList<>();
        reader.scan(createKey(start), createKey(end), (key, value) -> entries.add(key[0] + "=" + value[0]));
        return entries;
    }
}

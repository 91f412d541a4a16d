package io.stageflow.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.cluster.io.KeyValueStore.WriteStatus;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

class RocksDbStoreTest {
    private static final long MEMORY_BYTES = 16 << 20;

    @TempDir
    Path directory;

    @Test
    void erasesADeletedValueFromAnIdleStore() throws Exception {
        byte[] key = {1};
        byte[] value = new byte[64];
        new SplittableRandom(1).nextBytes(value);
        try (RocksDbStore store = RocksDbStore.open(directory, MEMORY_BYTES, Duration.ofSeconds(3))) {
            store.write(List.of(new KeyValueStore.Mutation(key, value)));
            store.database.compactRange();
            store.write(List.of(new KeyValueStore.Mutation(key, null)));
            assertThat(isInAnyFile(store, value)).isTrue();
            for (int count = 0; count < 100 && isInAnyFile(store, value); count++) {
                // Fewer flushes than level 0 holds, so that only the age can start a compaction.
                if (count < 5) {
                    store.flush();
                }
                Thread.sleep(700);
            }
            assertThat(isInAnyFile(store, value)).isFalse();
        }
    }

    private boolean isInAnyFile(RocksDbStore store, byte[] value) throws Exception {
        store.database.disableFileDeletions();
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1)
                        .contains(new String(value, StandardCharsets.ISO_8859_1))) {
                    return true;
                }
            }
            return false;
        } finally {
            store.database.enableFileDeletions();
        }
    }

    @Test
    @Timeout(30)
    void compactionOfLevel0IncludesTheFilesOfEmptyFlushes() throws Exception {
        try (RocksDbStore store = RocksDbStore.open(directory, MEMORY_BYTES)) {
            store.flush();
            store.database.compactRange();
            for (int count = 1; count < RocksDbStore.LEVEL_0_FILE_COUNT; count++) {
                store.flush();
            }
            putKeys(store, 1, 2);
            store.flush();
            while (countLevel0Files(store) == RocksDbStore.LEVEL_0_FILE_COUNT) {
                Thread.sleep(10);
            }
            assertThat(countLevel0Files(store)).isZero();
        }
    }

    private static int countLevel0Files(RocksDbStore store) throws RocksDBException {
        return Integer.parseInt(store.database.getProperty("rocksdb.num-files-at-level0"));
    }

    @Test
    void scansHalfOpenRangesInUnsignedOrder() throws IOException {
        try (RocksDbStore store = RocksDbStore.open(directory, MEMORY_BYTES)) {
            putKeys(store, 1, 2, 200, 201);
            List<Integer> visitedKeys = new ArrayList<>();
            store.scan(createKey(2), createKey(201), (key, value) -> visitedKeys.add(key[0] & 0xFF));
            assertThat(visitedKeys).containsExactly(2, 200);
        }
    }

    @Test
    void scansWithinAndAcrossFilteredPrefixes() throws IOException {
        Random random = new Random(1);
        NavigableSet<byte[]> expectedKeys = new TreeSet<>(Arrays::compareUnsigned);
        try (RocksDbStore store = RocksDbStore.open(directory, MEMORY_BYTES)) {
            for (int step = 1; step <= 60_000; step++) {
                byte[] key = createLongKey(random, random.nextInt(20_000));
                boolean isDeletion = random.nextInt(4) == 0;
                store.write(List.of(new KeyValueStore.Mutation(key, isDeletion ? null : key)));
                var _ = isDeletion ? expectedKeys.remove(key) : expectedKeys.add(key);
                if (step % 5000 == 0) {
                    store.flush();
                }
                int prefixNumber = random.nextInt(20_000);
                byte[] startKey = createLongKey(random, prefixNumber);
                byte[] endKey = createLongKey(random, prefixNumber + random.nextInt(2));
                if (step % 5 == 0 && Arrays.compareUnsigned(startKey, endKey) < 0) {
                    List<byte[]> keys = new ArrayList<>();
                    store.scan(startKey, endKey, (entryKey, _) -> keys.add(entryKey));
                    assertThat(keys).containsExactlyElementsOf(expectedKeys.subSet(startKey, endKey));
                }
            }
        }
    }

    @Test
    void consecutiveAndNestedScansSeeAllEarlierChanges() throws IOException {
        Random random = new Random(1);
        NavigableSet<byte[]> expectedKeys = new TreeSet<>(Arrays::compareUnsigned);
        try (RocksDbStore store = RocksDbStore.open(directory, MEMORY_BYTES)) {
            for (int step = 1; step <= 20_000; step++) {
                int prefixNumber = random.nextInt(4);
                byte[] startKey = createNumberedKey(prefixNumber, random.nextInt(2000));
                byte[] endKey = createNumberedKey(prefixNumber + random.nextInt(2), random.nextInt(2000));
                store.write(List.of(new KeyValueStore.Mutation(startKey, new byte[200])));
                expectedKeys.add(startKey);
                if (step % 1000 == 0) {
                    store.flush();
                }
                if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
                    continue;
                }
                if (step % 300 == 0) {
                    store.deleteRange(startKey, endKey);
                    expectedKeys.subSet(startKey, endKey).clear();
                }
                int maxCount = 1 + random.nextInt(60);
                List<byte[]> keys = new ArrayList<>();
                store.scan(startKey, endKey, (entryKey, _) -> {
                    if (keys.isEmpty()) {
                        store.scan(createNumberedKey(0, 0), createNumberedKey(0, 1), (_, _) -> true);
                    }
                    return keys.add(entryKey) && keys.size() < maxCount;
                });
                assertThat(keys.toArray())
                        .isEqualTo(expectedKeys.subSet(startKey, endKey).stream()
                                .limit(maxCount)
                                .toArray());
            }
        }
    }

    @Test
    void unusedIteratorRetainsNoCompactedFile() throws Exception {
        byte[] value = new byte[64];
        new SplittableRandom(1).nextBytes(value);
        try (RocksDbStore store = RocksDbStore.open(directory, MEMORY_BYTES)) {
            store.write(List.of(new KeyValueStore.Mutation(createKey(1), value)));
            store.flush();
            assertThat(listKeys(store)).containsExactly(1);
            store.write(List.of(new KeyValueStore.Mutation(createKey(1), null)));
            // Files that do not overlap would only be moved.
            putKeys(store, 0, 2);
            store.database.compactRange();
            assertThat(isInAnyFile(store, value)).isTrue();

            for (int count = 0; count < RocksDbStore.PROBES_PER_ITERATOR; count++) {
                assertThat(store.probeWrite()).isEqualTo(KeyValueStore.WriteStatus.WRITABLE);
            }

            assertThat(isInAnyFile(store, value)).isFalse();
        }
    }

    private static byte[] createNumberedKey(int prefixNumber, int number) {
        return ByteBuffer.allocate(RocksDbStore.FILTERED_PREFIX_BYTES + Integer.BYTES)
                .putInt(0, prefixNumber)
                .putInt(RocksDbStore.FILTERED_PREFIX_BYTES, number)
                .array();
    }

    /** Returns a key that ends just before, at or after the end of the filtered prefix. */
    private static byte[] createLongKey(Random random, int prefixNumber) {
        int prefixBytes = RocksDbStore.FILTERED_PREFIX_BYTES;
        ByteBuffer key = ByteBuffer.allocate(prefixBytes + 2)
                .putInt(prefixBytes - Integer.BYTES, prefixNumber)
                .put(prefixBytes, (byte) random.nextInt(4));
        return Arrays.copyOf(key.array(), prefixBytes + (random.nextInt(50) == 0 ? -1 : random.nextInt(3)));
    }

    @Test
    void snapshotIgnoresLaterWrites() throws IOException {
        try (RocksDbStore store = RocksDbStore.open(directory, MEMORY_BYTES)) {
            putKeys(store, 1, 2);
            try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
                store.deleteRange(createKey(0), createKey(2));
                putKeys(store, 3);
                assertThat(listKeys(snapshot)).containsExactly(1, 2);
                assertThat(listKeys(store)).containsExactly(2, 3);
            }
        }
    }

    @Test
    void keepsFlushedBatchesAfterReopening() throws IOException {
        try (RocksDbStore store = RocksDbStore.open(directory, MEMORY_BYTES)) {
            putKeys(store, 1, 2);
            store.write(List.of(new KeyValueStore.Mutation(createKey(1), null)));
            store.flush();
        }
        try (RocksDbStore store = RocksDbStore.open(directory, MEMORY_BYTES)) {
            assertThat(store.get(createKey(1))).isNull();
            assertThat(store.get(createKey(2))).isEqualTo(createKey(2));
        }
    }

    @Test
    void refusesAnotherFormatVersionWithoutReplacingTheStore() throws IOException {
        Path storeDirectory = directory.resolve("state");
        try (RocksDbStore store = RocksDbStore.open(storeDirectory, MEMORY_BYTES)) {
            assertThat(store.get(createKey(255))).containsExactly(1);
            store.write(List.of(new KeyValueStore.Mutation(createKey(255), new byte[] {2})));
            store.flush();
        }
        assertThatIOException()
                .isThrownBy(() -> RocksDbStore.open(storeDirectory, MEMORY_BYTES))
                .withMessageContaining("formatVersion=2");
        assertThat(directory).isDirectoryNotContaining("glob:**/state.damaged-*");
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST", "CURRENT"})
    void renamesADamagedStoreAndStartsEmpty(String fileNamePart) throws IOException {
        Path storeDirectory = directory.resolve("state");
        try (RocksDbStore store = RocksDbStore.open(storeDirectory, MEMORY_BYTES)) {
            putKeys(store, 1, 2);
            store.flush();
        }
        flipBit(storeDirectory, fileNamePart);
        assertOpensEmpty(storeDirectory);
    }

    @Test
    @ExpectedFailure(issue = "KB31", message = "Cannot open the store")
    void replacesAStoreWithAnUnreadableFile() throws IOException {
        Path storeDirectory = directory.resolve("state");
        try (RocksDbStore store = RocksDbStore.open(storeDirectory, MEMORY_BYTES)) {
            putKeys(store, 1, 2);
            store.flush();
        }
        // A directory can be opened, and fails every read.
        Path manifest = findFile(storeDirectory, "MANIFEST");
        Files.delete(manifest);
        Files.createDirectory(manifest);
        assertThatCode(() -> assertOpensEmpty(storeDirectory)).doesNotThrowAnyException();
    }

    @Test
    void verificationKeepsTheLockOfTheDirectory() throws IOException {
        try (RocksDbStore store = RocksDbStore.open(directory.resolve("state"), MEMORY_BYTES)) {
            String lockPattern = ".* %d \\S+:%s .*"
                    .formatted(
                            ProcessHandle.current().pid(),
                            Files.getAttribute(directory.resolve("state/LOCK"), "unix:ino"));

            store.verifyChecksums();

            assertThat(Files.readAllLines(Path.of("/proc/locks"))).anyMatch(line -> line.matches(lockPattern));
        }
    }

    @Test
    void keepsAStoreThroughRepeatedReadErrors() throws IOException {
        Path storeDirectory = directory.resolve("state");
        try (RocksDbStore store = RocksDbStore.open(storeDirectory, MEMORY_BYTES)) {
            putKeys(store, 1, 2);
            store.flush();
        }
        Path manifest = findFile(storeDirectory, "MANIFEST");
        Path intactManifest = Files.move(manifest, directory.resolve("manifest"));
        Files.createDirectory(manifest);
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() ->
                            RocksDbStore.open(storeDirectory, MEMORY_BYTES).close())
                    .hasMessageContaining("Cannot open the store");
        }

        Files.delete(manifest);
        Files.move(intactManifest, manifest);

        try (RocksDbStore store = RocksDbStore.open(storeDirectory, MEMORY_BYTES)) {
            assertThat(listKeys(store)).containsExactly(1, 2);
        }
    }

    @Test
    void replacesADamagedStoreThatCannotBeRenamed() throws IOException {
        // As for a mount point, the rename fails: the new name is too long.
        Path storeDirectory = directory.resolve("s".repeat(250));
        try (RocksDbStore store = RocksDbStore.open(storeDirectory, MEMORY_BYTES)) {
            putKeys(store, 1, 2);
            store.flush();
        }
        flipBit(storeDirectory, ".sst");
        try (RocksDbStore store = RocksDbStore.open(storeDirectory, MEMORY_BYTES)) {
            assertThat(listKeys(store)).isEmpty();
        }
        assertThat(RocksDbStore.listDamagedStores(storeDirectory).getFirst()).isDirectoryContaining("glob:**.sst");
    }

    @Test
    void failsOnDamageInAnOpenStoreAndThenStartsEmpty() throws IOException {
        Path storeDirectory = directory.resolve("state");
        try (RocksDbStore store = RocksDbStore.open(storeDirectory, MEMORY_BYTES)) {
            putKeys(store, 1, 2);
            store.flush();
            flipBit(storeDirectory, ".sst");
            assertThatIllegalStateException().isThrownBy(() -> listKeys(store));
        }
        assertOpensEmpty(storeDirectory);
    }

    @ParameterizedTest
    @CsvSource({".sst,true", ".sst,false", "MANIFEST,true", "MANIFEST,false", "CURRENT,true", "CURRENT,false"})
    void findsAMissingOrTruncatedFileOfAnOpenStore(String fileNamePart, boolean deletesFile) throws IOException {
        Path storeDirectory = directory.resolve("state");
        try (RocksDbStore store = RocksDbStore.open(storeDirectory, MEMORY_BYTES)) {
            putKeys(store, 1, 2);
            store.flush();
            store.verifyFileSizes();
            Path file = findFile(storeDirectory, fileNamePart);
            if (deletesFile) {
                Files.delete(file);
            } else {
                Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 1));
            }
            assertThatIllegalStateException()
                    .isThrownBy(store::verifyFileSizes)
                    .isInstanceOf(RestartRequiredException.class);
            assertThat(store.probeWrite()).isEqualTo(WriteStatus.FAILED);
        }
        assertOpensEmpty(storeDirectory);
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST", "CURRENT"})
    void verificationFindsDamageThatNoReadReaches(String fileNamePart) throws IOException {
        Path storeDirectory = directory.resolve("state");
        try (RocksDbStore store = RocksDbStore.open(storeDirectory, MEMORY_BYTES)) {
            putKeys(store, 1, 2);
            store.flush();
            assertThat(listKeys(store)).containsExactly(1, 2);
            store.verifyChecksums();
            flipBit(storeDirectory, fileNamePart);
            assertThatThrownBy(store::verifyChecksums).isInstanceOf(RestartRequiredException.class);
        }
        assertOpensEmpty(storeDirectory);
    }

    @Test
    void reportsAFailedFlushAndKeepsTheEarlierBatches() throws IOException {
        List<Path> tablePaths = IntStream.range(0, 50)
                .mapToObj(number -> directory.resolve("%06d.sst".formatted(number)))
                .collect(Collectors.toCollection(ArrayList::new));
        try (RocksDbStore store = RocksDbStore.open(directory, MEMORY_BYTES)) {
            putKeys(store, 1);
            store.flush();
            assertThat(store.probeWrite()).isEqualTo(WriteStatus.WRITABLE);
            // The next table file cannot be created where a directory has its name.
            tablePaths.removeIf(path -> !path.toFile().mkdir());
            putKeys(store, 2);
            assertThatThrownBy(store::flush).isInstanceOf(UncheckedIOException.class);
            for (Path path : tablePaths) {
                Files.deleteIfExists(path);
            }
            assertThat(store.probeWrite()).isEqualTo(WriteStatus.FAILED);
        }
        try (RocksDbStore store = RocksDbStore.open(directory, MEMORY_BYTES)) {
            putKeys(store, 3);
            assertThat(listKeys(store)).containsExactly(1, 3);
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void writesDuringAStallFillTheCacheAndThenFailWithoutBlocking() throws Exception {
        try (RocksDbStore store = RocksDbStore.open(directory, MEMORY_BYTES)) {
            store.database.pauseBackgroundWork();
            WriteBackStore cache = new WriteBackStore(store, 1 << 20);
            List<KeyValueStore.Mutation> largeBatch =
                    List.of(new KeyValueStore.Mutation(createKey(1), new byte[100_000]));
            while (cache.probeWrite() == WriteStatus.WRITABLE) {
                cache.write(largeBatch);
            }
            assertThat(cache.probeWrite()).isEqualTo(WriteStatus.STALLED);
            Collections.nCopies(5, largeBatch).forEach(cache::write);
            putKeys(cache, 2);
            assertThatThrownBy(() -> Collections.nCopies(10, largeBatch).forEach(cache::write))
                    .isInstanceOf(UncheckedIOException.class);
            store.database.continueBackgroundWork();
            store.flush();
            cache.flush();
            assertThat(listKeys(store)).containsExactly(1, 2);
        }
    }

    private static Path findFile(Path storeDirectory, String fileNamePart) throws IOException {
        try (Stream<Path> files = Files.list(storeDirectory)) {
            return files.filter(path -> path.getFileName().toString().contains(fileNamePart))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static void flipBit(Path storeDirectory, String fileNamePart) throws IOException {
        Path file = findFile(storeDirectory, fileNamePart);
        byte[] content = Files.readAllBytes(file);
        content[10] ^= 1;
        Files.write(file, content);
    }

    private void assertOpensEmpty(Path storeDirectory) throws IOException {
        try (RocksDbStore store = RocksDbStore.open(storeDirectory, MEMORY_BYTES)) {
            assertThat(listKeys(store)).isEmpty();
        }
        assertThat(directory).isDirectoryContaining("glob:**/state.damaged-*");
        assertThat(RocksDbStore.listDamagedStores(storeDirectory)).hasSize(1);
    }

    private static byte[] createKey(int value) {
        return new byte[] {(byte) value};
    }

    private static void putKeys(KeyValueStore store, int... keys) {
        store.write(IntStream.of(keys)
                .mapToObj(key -> new KeyValueStore.Mutation(createKey(key), createKey(key)))
                .toList());
    }

    private static List<Integer> listKeys(KeyValueReader reader) {
        List<Integer> keys = new ArrayList<>();
        reader.scan(new byte[0], createKey(255), (key, value) -> keys.add(key[0] & 0xFF));
        return keys;
    }
}

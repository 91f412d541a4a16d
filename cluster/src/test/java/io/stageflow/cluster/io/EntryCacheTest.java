package io.stageflow.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.KeyValueStore.Mutation;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EntryCacheTest {
    private static final int MAX_SIZE_BYTES = 1000;

    private final EntryCache cache = new EntryCache();

    @Test
    void keepsAKeyThatIsReadAmongKeysThatAreNot() {
        cache.addEntry(createKey(0), null);
        for (int number = 1; number < 100; number++) {
            assertThat(cache.findEntry(createKey(0))).isNotNull();
            cache.addEntry(createKey(number), null);
            cache.evictEntries(MAX_SIZE_BYTES);
        }
        assertThat(IntStream.range(0, 100).filter(number -> cache.findEntry(createKey(number)) != null))
                .hasSizeBetween(5, 10)
                .contains(0, 99);
    }

    @Test
    void countsTheSizeOfAReplacedValue() {
        cache.addEntry(createKey(0), null);
        cache.applyMutation(new Mutation(createKey(0), new byte[MAX_SIZE_BYTES]));
        cache.evictEntries(2 * MAX_SIZE_BYTES);
        assertThat(cache.findEntry(createKey(0)))
                .extracting(EntryCache.Entry::getValue)
                .isEqualTo(new byte[MAX_SIZE_BYTES]);
        cache.evictEntries(MAX_SIZE_BYTES);
        assertThat(cache.findEntry(createKey(0))).isNull();
    }

    @Test
    void keepsOnlyTheFirstOfTwoKeysWithOneChecksum() {
        byte[] firstKey = new byte[5];
        // The generator polynomial of CRC-32C, with its bits in the order of the input.
        byte[] secondKey = {(byte) 0xF1, 0x76, (byte) 0xEC, 0x05, 0x01};
        cache.addEntry(firstKey, new byte[] {1});
        cache.addEntry(secondKey, new byte[] {2});
        cache.applyMutation(new Mutation(secondKey, new byte[] {3}));
        assertThat(cache.findEntry(secondKey)).isNull();
        assertThat(cache.findEntry(firstKey))
                .extracting(EntryCache.Entry::getValue)
                .isEqualTo(new byte[] {1});

        cache.evictEntries(0);
        cache.addEntry(secondKey, null);
        assertThat(cache.findEntry(firstKey)).isNull();
        assertThat(cache.findEntry(secondKey)).isNotNull();
    }

    private static byte[] createKey(int number) {
        return new byte[] {(byte) number};
    }
}

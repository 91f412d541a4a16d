package io.stageflow.server.node;

import static io.stageflow.server.node.HugePages.HUGE_PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HugePagesTest {
    @Test
    void selectsDenseAlignedRunsWithinEachWritableAnonymousMapping() {
        String mappings = """
                001ff000-00a00000 rw-p 00000000 00:00 0                          [heap]
                00a00000-00dff000 rw-p 00000000 00:00 0\s
                01000000-02000000 ---p 00000000 00:00 0\s
                02000000-03000000 rw-p 00000000 fe:00 1234                       /lib/libjvm.so
                7f0000001000-7f0000101000 rw-p 00000000 00:00 0\s
                ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0          [vsyscall]
                """;

        assertThat(HugePages.listDenseRanges(mappings, address -> address != 3 * HUGE_PAGE_BYTES))
                .containsExactly(createRange(1, 3), createRange(4, 5), createRange(5, 6));
    }

    @Test
    void passKeepsTheContentOfMemory() throws IOException {
        byte[] expected = new byte[(int) (4 * HUGE_PAGE_BYTES)];
        new SplittableRandom(1).nextBytes(expected);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment memory = arena.allocate(expected.length).copyFrom(MemorySegment.ofArray(expected));
            HugePages.collapsePages();
            assertThat(memory.mismatch(MemorySegment.ofArray(expected))).isEqualTo(-1);
        }
    }

    private static HugePages.Range createRange(int startIndex, int endIndex) {
        return new HugePages.Range(startIndex * HUGE_PAGE_BYTES, endIndex * HUGE_PAGE_BYTES);
    }
}

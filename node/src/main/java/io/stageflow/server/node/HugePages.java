package io.stageflow.server.node;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.Libc;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandleProxies;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.slf4j.LoggerFactory;

/**
 * Moves the memory outside the Java heap to huge pages: class metadata, socket buffers, RocksDB and TLS. The JVM asks
 * for them only for its heap and its code. See journal/front-end-cost.md.
 */
public final class HugePages {
    static final long HUGE_PAGE_BYTES = 2 << 20;

    private static final int PAGE_BYTES = 4096;
    private static final int PAGE_COUNT = (int) (HUGE_PAGE_BYTES / PAGE_BYTES);
    /** A huge page makes its whole range resident, so this bounds the added memory. */
    private static final int MIN_RESIDENT_PAGE_COUNT = PAGE_COUNT * 7 / 8;

    private static final Duration INTERVAL = Duration.ofSeconds(15);
    /** With fragmented memory, each huge page costs a compaction. */
    private static final Duration MAX_PASS_DURATION = Duration.ofMillis(30);

    private static final Path SETTINGS_DIRECTORY = Path.of("/sys/kernel/mm/transparent_hugepage");
    private static final Pattern ANONYMOUS_MAPPING =
            Pattern.compile("^(\\w+)-(\\w+) rw-p \\w+ 00:00 0 ", Pattern.MULTILINE);
    /** Since Linux 6.1. An earlier one returns an error. */
    private static final int MADV_COLLAPSE = 25;

    private static final MemoryCall MADVISE = MethodHandleProxies.asInterfaceInstance(
            MemoryCall.class, Libc.findFunction("madvise", JAVA_LONG, JAVA_LONG, JAVA_LONG));
    private static final MemoryCall MINCORE = MethodHandleProxies.asInterfaceInstance(
            MemoryCall.class, Libc.findFunction("mincore", JAVA_LONG, JAVA_LONG, JAVA_LONG));

    /** {@code madvise(2)} or {@code mincore(2)}. Neither changes the content of a range. */
    public interface MemoryCall {
        int call(long address, long sizeBytes, long argument);
    }

    record Range(long startAddress, long endAddress) {}

    private HugePages() {}

    /** Repeats {@link #collapsePages}, because memory grows, and releasing a part of a huge page splits it. */
    static void schedulePasses(NodeEnvironment environment) {
        TaskExecutor executor = environment.createBlockingExecutor("huge-pages", 1);
        environment.scheduleMaintenance(
                INTERVAL,
                () -> Futures.handleResult(
                        environment,
                        executor.submit(Priority.REPAIR, HugePages::collapsePages),
                        _ -> {},
                        failure -> LoggerFactory.getLogger(HugePages.class)
                                .debug("Cannot use huge pages: {}", failure.toString())));
    }

    /** Returns false if the system has no huge pages of {@link #HUGE_PAGE_BYTES}, or forbids them. Blocks. */
    static boolean collapsePages() throws IOException {
        if (!Files.exists(SETTINGS_DIRECTORY)
                || Files.readString(SETTINGS_DIRECTORY.resolve("enabled")).contains("[never]")
                || Long.parseLong(Files.readString(SETTINGS_DIRECTORY.resolve("hpage_pmd_size"))
                                .strip())
                        != HUGE_PAGE_BYTES) {
            return false;
        }
        String mappings = Files.readString(Path.of("/proc/self/maps"), ISO_8859_1);
        List<Range> ranges;
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment flags = arena.allocate(PAGE_COUNT, Long.BYTES);
            ranges =
                    listDenseRanges(mappings, address -> countResidentPages(address, flags) >= MIN_RESIDENT_PAGE_COUNT);
        }
        // A range that fails or takes long must not always precede the others.
        Collections.shuffle(ranges);
        long deadlineNanos = System.nanoTime() + MAX_PASS_DURATION.toNanos();
        for (Range range : ranges) {
            if (System.nanoTime() - deadlineNanos < 0) {
                MADVISE.call(range.startAddress(), range.endAddress() - range.startAddress(), MADV_COLLAPSE);
            }
        }
        return true;
    }

    /** Returns the runs of aligned huge pages in the writable anonymous {@code mappings} that are dense. */
    static List<Range> listDenseRanges(String mappings, LongPredicate isDense) {
        List<Range> ranges = new ArrayList<>();
        for (Matcher matcher = ANONYMOUS_MAPPING.matcher(mappings); matcher.find(); ) {
            long address = Math.ceilDiv(Long.parseLong(matcher.group(1), 16), HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
            long endAddress = Long.parseLong(matcher.group(2), 16);
            // One call cannot span two mappings.
            for (long runAddress = address; address + HUGE_PAGE_BYTES <= endAddress; address += HUGE_PAGE_BYTES) {
                if (!isDense.test(address)) {
                    runAddress = address + HUGE_PAGE_BYTES;
                    continue;
                }
                if (runAddress < address) {
                    ranges.removeLast();
                }
                ranges.add(new Range(runAddress, address + HUGE_PAGE_BYTES));
            }
        }
        return ranges;
    }

    private static long countResidentPages(long address, MemorySegment flags) {
        return MINCORE.call(address, HUGE_PAGE_BYTES, flags.address()) != 0
                ? 0
                : LongStream.of(flags.toArray(JAVA_LONG))
                        .map(word -> Long.bitCount(word & 0x0101_0101_0101_0101L))
                        .sum();
    }
}

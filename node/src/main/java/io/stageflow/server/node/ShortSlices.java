package io.stageflow.server.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.stageflow.cluster.io.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandleProxies;
import java.util.regex.Pattern;

/**
 * Gives the shortest time slice to the threads that the event loop wakes for one short step of a client's request. From
 * Linux 6.12, such a thread runs at once instead of after the loop's slice, and its share of the CPU stays the same.
 * Earlier kernels ignore the value. See journal/imap-visits.md.
 */
public final class ShortSlices {
    static final long SLICE_NANOS = 100_000;

    private static final Pattern THREADS = Pattern.compile("-query|^(ForkJoinPool-|raft-wal|log-read)");

    /** The C library has no function for it before version 2.41. */
    private static final long SCHED_SETATTR = System.getProperty("os.arch").equals("amd64") ? 314 : 274;

    /** A worker that such a thread starts must not inherit its slice. */
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    // The first version of struct sched_attr, whose policy 0 is SCHED_OTHER.
    private static final int ATTRIBUTES_SIZE_BYTES = 48;
    private static final int FLAGS_OFFSET = 8;
    private static final int NICE_OFFSET = 16;
    private static final int RUNTIME_OFFSET = 24;

    private static final SystemCall SYSTEM_CALL = MethodHandleProxies.asInterfaceInstance(
            SystemCall.class, Libc.findFunction("syscall", JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG));

    /** {@code syscall(2)} with the arguments of {@code sched_setattr(2)}. */
    public interface SystemCall {
        int setAttributes(long number, long threadId, MemorySegment attributes, long flags);
    }

    private ShortSlices() {}

    /** Does nothing unless {@code threadName} names such a thread. {@code niceValue} is its present value. */
    static void shortenSlice(int threadId, String threadName, int niceValue) {
        if (!THREADS.matcher(threadName).find()) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_SIZE_BYTES, Long.BYTES);
            attributes.set(JAVA_INT, 0, ATTRIBUTES_SIZE_BYTES);
            attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
            attributes.set(JAVA_INT, NICE_OFFSET, niceValue);
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, SLICE_NANOS);
            SYSTEM_CALL.setAttributes(SCHED_SETATTR, threadId, attributes, 0);
        }
    }
}

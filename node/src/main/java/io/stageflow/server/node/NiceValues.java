package io.stageflow.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.stageflow.cluster.io.Libc;
import java.lang.invoke.MethodHandleProxies;
import java.util.Map;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Lets the threads for which clients wait run before those that process accepted mail. A client's request visits them
 * up to twenty times, and on a saturated CPU each visit would wait for the time slices of all other threads. See
 * journal/imap-latency.md and journal/thread-priorities.md.
 *
 * <p>A Java thread does not inherit its creator's value, because with the options of bin/node.options the JVM sets it.
 */
public final class NiceValues {
    static final int EVENT_LOOP_NICE_VALUE = -12;

    /**
     * Such a thread gets a quarter of a CPU beside a saturated event loop, and at most six times as much as a worker.
     * The first answers ten times the peak. The second leaves mail most of the CPU in any flood of connections.
     */
    static final int CLIENT_NICE_VALUE = -8;

    /** Set in bin/node.options. */
    static final int COMPILER_NICE_VALUE = 4;

    /** The last is the garbage collector's. During a pause, it competes with the compilers and with native code. */
    private static final Pattern FIRST_THREADS = Pattern.compile("^(event-loop|cpu-meter|VM Thread)");

    private static final Pattern CLIENT_THREADS =
            Pattern.compile("-accept|-query|^(ForkJoinPool-|front-end|transport|partition|raft-wal|log-read)");
    private static final Pattern COMPILER_THREADS = Pattern.compile("^C[12] Compiler");
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD_ID = 0;
    private static final NiceSetter SETTER = MethodHandleProxies.asInterfaceInstance(
            NiceSetter.class, Libc.findFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT));

    /** {@code setpriority(2)}, which on Linux applies to one thread. */
    public interface NiceSetter {
        int setNiceValue(int which, int threadId, int niceValue);
    }

    private NiceValues() {}

    /** Whether a thread of this name gets a negative value, where the process may. */
    static boolean isUrgent(String threadName) {
        return FIRST_THREADS.matcher(threadName).find()
                || CLIENT_THREADS.matcher(threadName).find();
    }

    /** Called on the event loop. */
    static void raiseEventLoop() {
        if (!raiseCurrentThread()) {
            LoggerFactory.getLogger(NiceValues.class)
                    .info(
                            "The event loop may not have niceValue={}, so IMAP is slower in an overload; see docs/imap.md",
                            EVENT_LOOP_NICE_VALUE);
        }
    }

    /** Gives the calling thread the event loop's priority, and returns whether the process may. */
    static boolean raiseCurrentThread() {
        return SETTER.setNiceValue(PRIO_PROCESS, CALLING_THREAD_ID, EVENT_LOOP_NICE_VALUE) == 0;
    }

    /**
     * Raises the JIT compilers of a cold node, and restores them afterwards. Beside a saturated event loop they would
     * get 2% of a CPU each, so the node would stay slow and saturated for minutes. See journal/zone-outage.md.
     */
    static void updateCompilerThreads(Map<Integer, ThreadStatus> threadsById, boolean isCold) {
        threadsById.forEach((threadId, status) -> {
            if ((status.niceValue() == CLIENT_NICE_VALUE) != isCold
                    && COMPILER_THREADS.matcher(status.name()).find()) {
                SETTER.setNiceValue(PRIO_PROCESS, threadId, isCold ? CLIENT_NICE_VALUE : COMPILER_NICE_VALUE);
            }
        });
    }

    /**
     * Raises the threads that have started since the last call. The JVM creates some, so only a name identifies them.
     */
    static void raiseNewThreads(Map<Integer, ThreadStatus> threadsById) {
        threadsById.forEach((threadId, status) -> {
            if (status.niceValue() != 0) {
                return;
            }
            if (FIRST_THREADS.matcher(status.name()).find()) {
                SETTER.setNiceValue(PRIO_PROCESS, threadId, EVENT_LOOP_NICE_VALUE);
            } else if (CLIENT_THREADS.matcher(status.name()).find()
                    && SETTER.setNiceValue(PRIO_PROCESS, threadId, CLIENT_NICE_VALUE) == 0) {
                ShortSlices.shortenSlice(threadId, status.name(), CLIENT_NICE_VALUE);
            }
        });
    }
}

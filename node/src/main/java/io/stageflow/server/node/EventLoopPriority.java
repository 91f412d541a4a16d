package io.stageflow.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.stageflow.cluster.io.Libc;
import java.lang.invoke.MethodHandleProxies;
import org.slf4j.LoggerFactory;

/**
 * Lets the event loop run before the node's other threads. A client's request visits event loops up to eight times, and
 * on a saturated CPU each visit would wait for the time slices of all those threads. The loop takes no more CPU,
 * because it has only the work that they and admission give it. See journal/imap-latency.md.
 */
public final class EventLoopPriority {
    private static final int NICE_VALUE = -12;
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD_ID = 0;

    /** {@code setpriority(2)}, which on Linux applies to one thread. */
    public interface NiceSetter {
        int setNiceValue(int which, int threadId, int niceValue);
    }

    private EventLoopPriority() {}

    /**
     * Called on the event loop. Java threads that it starts do not keep the value, because with the options of
     * bin/node.options the JVM sets theirs.
     */
    static void raisePriority() {
        if (!raiseCurrentThread()) {
            LoggerFactory.getLogger(EventLoopPriority.class)
                    .info(
                            "The event loop may not have niceValue={}, so IMAP is slower in an overload; see docs/imap.md",
                            NICE_VALUE);
        }
    }

    /** Gives the calling thread the event loop's priority, and returns whether the process may. */
    static boolean raiseCurrentThread() {
        NiceSetter setter = MethodHandleProxies.asInterfaceInstance(
                NiceSetter.class, Libc.findFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT));
        return setter.setNiceValue(PRIO_PROCESS, CALLING_THREAD_ID, NICE_VALUE) == 0;
    }
}

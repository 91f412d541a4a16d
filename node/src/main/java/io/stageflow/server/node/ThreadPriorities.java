package io.stageflow.server.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.stageflow.cluster.io.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandleProxies;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * While the node is starved, gives the threads whose work can wait the policy {@code SCHED_IDLE}. They cannot be told
 * to pause, and any other thread preempts them at once. A nice value would let them finish a time slice, which is
 * several periods of a small CPU quota. One thread at a time may use this class.
 *
 * <p>A process that may not leave that policy again lowers only the optimizing JIT compiler, for good. Starvation takes
 * new branches, whose compilation lasts minutes.
 */
public final class ThreadPriorities {
    static final int SCHED_OTHER = 0;
    static final int SCHED_BATCH = 3;
    static final int SCHED_IDLE = 5;

    private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");
    private static final int CALLING_THREAD_ID = 0;
    private static final Pattern COMPILER_THREADS = Pattern.compile("C2 Compiler");
    private static final Pattern NONESSENTIAL_THREADS =
            Pattern.compile("C[12] Compiler|worker-low|worker-due|-commit|rocksdb");

    /** {@code sched_setscheduler(2)}, which on Linux applies to one thread and keeps its nice value. */
    public interface PolicySetter {
        int setPolicy(int threadId, int policy, MemorySegment parameters);
    }

    private final PolicySetter setter = MethodHandleProxies.asInterfaceInstance(
            PolicySetter.class, Libc.findFunction("sched_setscheduler", JAVA_INT, JAVA_INT, ADDRESS));
    private final MemorySegment zeroPriority = Arena.ofAuto().allocate(JAVA_INT);

    final boolean canRestorePriorities;
    /** The threads that were seen during the current starvation. */
    private final Set<Integer> seenThreadIds = new HashSet<>();

    ThreadPriorities() {
        canRestorePriorities = CompletableFuture.supplyAsync(
                        () -> setPolicy(CALLING_THREAD_ID, SCHED_IDLE) && setPolicy(CALLING_THREAD_ID, SCHED_OTHER),
                        task -> Thread.ofPlatform().start(task))
                .join();
    }

    boolean areLowered() {
        return !seenThreadIds.isEmpty();
    }

    void updatePriorities(boolean isStarved) {
        if (isStarved) {
            Pattern names = canRestorePriorities ? NONESSENTIAL_THREADS : COMPILER_THREADS;
            for (int threadId : ThreadStatus.listThreadIds(PROCESS_DIRECTORY)) {
                if (seenThreadIds.add(threadId)) {
                    ThreadStatus.findStatus(PROCESS_DIRECTORY, threadId)
                            .filter(status -> names.matcher(status.name()).find())
                            .ifPresent(_ -> setPolicy(threadId, SCHED_IDLE));
                }
            }
        } else if (areLowered()) {
            seenThreadIds.clear();
            // A new thread inherits the policy of its creator.
            ThreadStatus.listThreadIds(PROCESS_DIRECTORY).forEach(threadId -> setPolicy(threadId, SCHED_OTHER));
        }
    }

    /**
     * Gives {@code SCHED_BATCH} to the threads for which no client waits, so that waking one preempts no other. That
     * saves a sixth of the thread switches of a saturated node. The others may have inherited it.
     */
    void updateBatchThreads(Map<Integer, ThreadStatus> threadsById) {
        threadsById.forEach((threadId, status) -> {
            int policy = NiceValues.isUrgent(status.name()) ? SCHED_OTHER : SCHED_BATCH;
            if (status.policy() != policy && (status.policy() == SCHED_OTHER || status.policy() == SCHED_BATCH)) {
                setPolicy(threadId, policy);
            }
        });
    }

    private boolean setPolicy(int threadId, int policy) {
        return setter.setPolicy(threadId, policy, zeroPriority) == 0;
    }
}

package io.stageflow.server.node;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandleProxies;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * While the node lacks CPU, lowers the priority of the threads that no client and no other node waits for. The kernel
 * would otherwise give each of them as much time as the event loop, which sends heartbeats, votes and commits. Owned by
 * the event loop.
 *
 * <p>A process that may not raise a priority again lowers only the optimizing JIT compiler, for good. Starvation takes
 * new branches, whose compilation lasts minutes.
 */
public final class ThreadPriorities {
    private static final Path PROCESS_DIRECTORY = Path.of("/proc/self");
    private static final int PRIO_PROCESS = 0;
    private static final int CALLING_THREAD_ID = 0;
    private static final int MAX_NICE_VALUE = 19;
    private static final int PERMANENT_NICE_VALUE = 10;
    private static final Pattern COMPILER_THREADS = Pattern.compile("C2 Compiler");
    /** Client sessions and their queries keep their priority, or they would time out. */
    private static final Pattern NONESSENTIAL_THREADS = Pattern.compile("C2 Compiler|worker-low|-commit|rocksdb");

    /** {@code setpriority(2)}, which on Linux applies to one thread. */
    public interface PrioritySetter {
        int setPriority(int which, int threadId, int niceValue);
    }

    @SuppressWarnings("restricted") // The launcher enables native access.
    private final PrioritySetter setter = MethodHandleProxies.asInterfaceInstance(
            PrioritySetter.class,
            Linker.nativeLinker()
                    .downcallHandle(
                            Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"),
                            FunctionDescriptor.of(
                                    ValueLayout.JAVA_INT,
                                    ValueLayout.JAVA_INT,
                                    ValueLayout.JAVA_INT,
                                    ValueLayout.JAVA_INT)));

    final boolean canRestorePriorities;
    /** The original nice values by thread name, because a new thread can inherit a lowered one from its creator. */
    private final Map<String, Integer> niceValuesByName = new HashMap<>();
    /** The threads that were seen during the current shortage. */
    private final Set<Integer> seenThreadIds = new HashSet<>();

    ThreadPriorities() {
        canRestorePriorities = CompletableFuture.supplyAsync(
                        () -> setter.setPriority(PRIO_PROCESS, CALLING_THREAD_ID, MAX_NICE_VALUE) == 0
                                && setter.setPriority(PRIO_PROCESS, CALLING_THREAD_ID, 0) == 0,
                        task -> Thread.ofPlatform().start(task))
                .join();
    }

    void updatePriorities(boolean lacksCpu) {
        if (lacksCpu) {
            ThreadStatus.listThreadIds(PROCESS_DIRECTORY).stream()
                    .filter(seenThreadIds::add)
                    .forEach(threadId -> updatePriority(threadId, true));
        } else if (!seenThreadIds.isEmpty()) {
            seenThreadIds.clear();
            ThreadStatus.listThreadIds(PROCESS_DIRECTORY).forEach(threadId -> updatePriority(threadId, false));
        }
    }

    private void updatePriority(int threadId, boolean lacksCpu) {
        ThreadStatus.findStatus(PROCESS_DIRECTORY, threadId).ifPresent(status -> {
            Matcher name = (canRestorePriorities ? NONESSENTIAL_THREADS : COMPILER_THREADS).matcher(status.name());
            if (name.find()) {
                int originalValue = niceValuesByName.merge(name.group(), status.niceValue(), Math::min);
                int loweredValue = canRestorePriorities ? MAX_NICE_VALUE : PERMANENT_NICE_VALUE;
                setter.setPriority(PRIO_PROCESS, threadId, lacksCpu ? loweredValue : originalValue);
            }
        });
    }
}

package io.stageflow.server.node;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandleProxies;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the optimizing JIT compiler once the node is CPU-starved. Starvation takes new branches, whose
 * compilation would otherwise get as much CPU as the event loop for many minutes. Raising a priority needs a privilege,
 * so the compiler stays at the priority of deferred work. Owned by the event loop.
 */
public final class CompilerPriority {
    private static final Logger LOGGER = LoggerFactory.getLogger(CompilerPriority.class);
    private static final int PRIO_PROCESS = 0;
    private static final int NICE_VALUE = 10;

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

    private boolean wasStarved;

    CompilerPriority() {}

    void updatePriority(boolean isStarved) {
        if (isStarved && !wasStarved) {
            try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
                for (Path thread : threads.toList()) {
                    if (Files.readString(thread.resolve("comm")).startsWith("C2 Compiler")) {
                        setter.setPriority(
                                PRIO_PROCESS,
                                Integer.parseInt(thread.getFileName().toString()),
                                NICE_VALUE);
                    }
                }
            } catch (IOException exception) {
                LOGGER.debug("A thread ended while its name was read: {}", exception.toString());
            }
        }
        wasStarved = isStarved;
    }
}

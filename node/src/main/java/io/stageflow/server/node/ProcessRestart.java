package io.stageflow.server.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.stageflow.cluster.io.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;

/** Starts this JVM again with its command line and process id, so that recovery needs no supervisor. */
final class ProcessRestart {
    private static final int FIRST_NONSTANDARD_DESCRIPTOR = 3;
    private static final int CLOSE_RANGE_CLOEXEC = 4;

    private ProcessRestart() {}

    /** Ends all threads at once, as a crash would. Throws {@link IOException} if the process cannot be replaced. */
    static void replaceProcess() throws IOException {
        byte[] commandLine = Files.readAllBytes(Path.of("/proc/self/cmdline"));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment strings = arena.allocateFrom(JAVA_BYTE, commandLine);
            MemorySegment arguments = arena.allocate(ADDRESS, commandLine.length + 1L);
            int argumentCount = 0;
            for (int offset = 0; offset < commandLine.length; offset++) {
                if (offset == 0 || commandLine[offset - 1] == 0) {
                    arguments.setAtIndex(ADDRESS, argumentCount++, strings.asSlice(offset));
                }
            }
            // The JVM's descriptors would otherwise survive, with their ports and file locks.
            if ((int) Libc.findFunction("close_range", JAVA_INT, JAVA_INT, JAVA_INT)
                            .invoke(FIRST_NONSTANDARD_DESCRIPTOR, Integer.MAX_VALUE, CLOSE_RANGE_CLOEXEC)
                    == 0) {
                Libc.findFunction("execv", ADDRESS, ADDRESS)
                        .invoke(arena.allocateFrom(System.getProperty("java.home") + "/bin/java"), arguments);
            }
        } catch (Throwable failure) {
            throw new IOException("cannot call close_range and execv", failure);
        }
        throw new IOException("close_range or execv failed");
    }
}

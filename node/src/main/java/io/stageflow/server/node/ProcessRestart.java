package io.stageflow.server.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.cluster.io.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Replaces this process and keeps its process id, so that a restart needs no supervisor. The methods end all threads at
 * once, as a crash would, or throw {@link IOException}.
 */
final class ProcessRestart {
    private static final int FIRST_NONSTANDARD_DESCRIPTOR = 3;
    private static final int CLOSE_RANGE_CLOEXEC = 4;

    private ProcessRestart() {}

    /** Starts this JVM again with its command line. */
    static void replaceProcess() throws IOException {
        executeProgram(
                System.getProperty("java.home") + "/bin/java", Files.readAllBytes(Path.of("/proc/self/cmdline")));
    }

    static void replaceProcess(List<String> command) throws IOException {
        executeProgram(command.getFirst(), (String.join("\0", command) + "\0").getBytes(UTF_8));
    }

    /** Each argument in {@code commandLine} ends with a NUL byte. */
    private static void executeProgram(String path, byte[] commandLine) throws IOException {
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
                Libc.findFunction("execv", ADDRESS, ADDRESS).invoke(arena.allocateFrom(path), arguments);
            }
        } catch (Throwable failure) {
            throw new IOException("cannot call close_range and execv", failure);
        }
        throw new IOException("close_range or execv failed");
    }
}

package io.stageflow.server.node;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The {@code stat} file of a thread or a process; see proc_pid_stat(5).
 *
 * @param cpuTicks user and system time, in {@link #TICKS_PER_SECOND}
 */
record ThreadStatus(String name, int niceValue, int policy, long cpuTicks) {
    /** {@code USER_HZ}, which is part of the kernel's ABI. */
    static final int TICKS_PER_SECOND = 100;

    // Among the fields that follow the name.
    private static final int USER_TIME_INDEX = 11;
    private static final int SYSTEM_TIME_INDEX = 12;
    private static final int NICE_INDEX = 16;
    private static final int POLICY_INDEX = 38;

    static int readCurrentThreadId() {
        try {
            return Integer.parseInt(
                    Path.of("/proc/thread-self").toRealPath().getFileName().toString());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Returns no thread if the process has no file descriptor left. */
    static List<Integer> listThreadIds(Path processDirectory) {
        File directory = processDirectory.resolve("task").toFile();
        return Stream.of(Objects.requireNonNullElse(directory.list(), new String[0]))
                .map(Integer::valueOf)
                .toList();
    }

    /** Returns nothing if the thread has ended. */
    static Optional<ThreadStatus> findStatus(Path processDirectory, int threadId) {
        try {
            return Optional.of(readStatus(processDirectory.resolve("task/" + threadId)));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    static ThreadStatus readStatus(Path directory) throws IOException {
        String text = Files.readString(directory.resolve("stat"), StandardCharsets.ISO_8859_1);
        int nameEnd = text.lastIndexOf(')');
        String[] fields = text.substring(nameEnd + 2).split(" ", POLICY_INDEX + 2);
        return new ThreadStatus(
                text.substring(text.indexOf('(') + 1, nameEnd),
                Integer.parseInt(fields[NICE_INDEX]),
                Integer.parseInt(fields[POLICY_INDEX]),
                Long.parseLong(fields[USER_TIME_INDEX]) + Long.parseLong(fields[SYSTEM_TIME_INDEX]));
    }
}

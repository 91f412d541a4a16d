package io.stageflow.cluster.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The page cache of Linux, which hides a bad sector for as long as it holds the page. */
final class PageCache {
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final MethodHandle OPEN = Libc.findFunction("open", ADDRESS, JAVA_INT);
    private static final MethodHandle FADVISE =
            Libc.findFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final MethodHandle CLOSE = Libc.findFunction("close", JAVA_INT);

    private PageCache() {}

    /** Evicts the clean pages of the files in {@code directory}. Skips a file that was deleted meanwhile. Blocks. */
    static void evictFiles(Path directory) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            for (Path file : files) {
                // Closing RocksDB's empty LOCK would release this process's lock on it.
                if (file.toFile().length() > 0) {
                    evictFile(file);
                }
            }
        }
    }

    private static void evictFile(Path file) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invoke(arena.allocateFrom(file.toString()), O_RDONLY);
            if (descriptor >= 0) {
                FADVISE.invoke(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
                CLOSE.invoke(descriptor);
            }
        } catch (Throwable failure) {
            throw new IOException("cannot call posix_fadvise for file=" + file, failure);
        }
    }
}

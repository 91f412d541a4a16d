package io.stageflow.mail.maildir;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;

/** Makes exported and backed-up mail durable. */
public final class FileSystemSync {
    private FileSystemSync() {}

    /**
     * Makes all files of the file system with {@code path} durable. One syncfs(2) costs far less than an fsync per
     * file.
     */
    public static void syncFileSystem(Path path) throws IOException {
        Process process = new ProcessBuilder("sync", "-f", path.toAbsolutePath().toString()).start();
        String error = new String(process.getErrorStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(error.strip());
        }
    }
}

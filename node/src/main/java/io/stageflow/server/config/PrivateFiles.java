package io.stageflow.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Files and directories that only their owner can read. */
public final class PrivateFiles {
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private PrivateFiles() {}

    public static Path createDirectories(Path directory) throws IOException {
        return Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    }

    /** Creates {@code directory}, or removes all access by others from an existing one. */
    public static Path restrictDirectory(Path directory) throws IOException {
        return Files.setPosixFilePermissions(createDirectories(directory), OWNER_ONLY);
    }

    public static void writeString(Path file, String content) throws IOException {
        writeBytes(file, content.getBytes(UTF_8));
    }

    /** Replaces {@code file} atomically. */
    public static void writeBytes(Path file, byte[] content) throws IOException {
        Files.move(writeTemporaryFile(file, content), file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Creates {@code file} atomically. Of several concurrent processes, the first one sets the content. */
    public static void createIfAbsent(Path file, String content) throws IOException {
        Path temporaryFile = writeTemporaryFile(file, content.getBytes(UTF_8));
        try {
            Files.createLink(file, temporaryFile);
        } catch (FileAlreadyExistsException _) {
            // The existing content stays.
        } finally {
            Files.delete(temporaryFile);
        }
    }

    private static Path writeTemporaryFile(Path file, byte[] content) throws IOException {
        Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".stageflow", ".tmp");
        return Files.write(temporaryFile, content, StandardOpenOption.SYNC);
    }
}

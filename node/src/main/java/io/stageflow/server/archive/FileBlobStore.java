package io.stageflow.server.archive;

import io.stageflow.cluster.archive.ArchiveException;
import io.stageflow.cluster.archive.ArchiveException.Reason;
import io.stageflow.cluster.archive.BlobStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The files below a directory that all nodes share, such as an NFS mount. A write that is interrupted leaves a short
 * file under its final name, where a listing finds it for deletion; a temporary file would keep keys for ever.
 */
public final class FileBlobStore implements BlobStore {
    /** A channel copies through a direct buffer of the size of each call, and its thread keeps that buffer. */
    private static final int STEP_SIZE_BYTES = 1 << 20;

    private interface FileOperation<T> {
        T runOperation(Path path) throws IOException;
    }

    private final Path root;

    /** {@code root} is never created, since it may be below a missing mount. */
    public FileBlobStore(Path root) {
        this.root = root;
    }

    @Override
    public void putBlob(String name, ByteBuffer content) throws IOException {
        runOperation(name, path -> {
            Files.createDirectories(
                    path.getParent(),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            try (FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                for (ByteBuffer rest = content.duplicate(); rest.hasRemaining(); ) {
                    int sizeBytes =
                            file.write(rest.slice(rest.position(), Math.min(STEP_SIZE_BYTES, rest.remaining())));
                    rest.position(rest.position() + sizeBytes);
                }
                file.force(true);
            }
            for (Path directory = path.getParent();
                    directory != null && directory.startsWith(root);
                    directory = directory.getParent()) {
                syncDirectory(directory);
            }
            return true;
        });
    }

    @Override
    public Optional<byte[]> getBlob(String name) throws IOException {
        return getRange(name, 0, Integer.MAX_VALUE);
    }

    @Override
    public Optional<byte[]> getRange(String name, int offset, int sizeBytes) throws IOException {
        return runOperation(name, path -> {
            try (FileChannel file = FileChannel.open(path)) {
                byte[] bytes = new byte[Math.clamp(file.size() - offset, 0, sizeBytes)];
                InputStream source = Channels.newInputStream(file.position(offset));
                for (int start = 0; start < bytes.length; start += STEP_SIZE_BYTES) {
                    source.readNBytes(bytes, start, Math.min(STEP_SIZE_BYTES, bytes.length - start));
                }
                return Optional.of(bytes);
            } catch (NoSuchFileException _) {
                return Optional.empty();
            }
        });
    }

    @Override
    public List<String> listBlobs(String directory) throws IOException {
        return runOperation(directory, path -> {
            List<String> names = new ArrayList<>();
            Files.walkFileTree(path, new SimpleFileVisitor<>() {
                @Override
                public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                    names.add(path.relativize(file).toString());
                    return FileVisitResult.CONTINUE;
                }

                @Override
                public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                    return failure instanceof NoSuchFileException
                            ? FileVisitResult.CONTINUE
                            : super.visitFileFailed(file, failure);
                }
            });
            return names;
        });
    }

    @Override
    public void deleteBlob(String name) throws IOException {
        runOperation(name, Files::deleteIfExists);
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    private <T> T runOperation(String name, FileOperation<T> operation) throws IOException {
        if (!Files.isDirectory(root)) {
            throw new ArchiveException(Reason.WRONG_STORE, "directory=" + root + " does not exist", null);
        }
        try {
            return operation.runOperation(root.resolve(name));
        } catch (AccessDeniedException failure) {
            throw new ArchiveException(Reason.ACCESS_DENIED, "no permission for file=" + failure.getFile(), failure);
        }
    }
}

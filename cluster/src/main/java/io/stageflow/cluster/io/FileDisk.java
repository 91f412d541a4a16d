package io.stageflow.cluster.io;

import io.stageflow.core.metrics.Metrics;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The production {@link Disk}: files below one directory, readable by their owner only. */
public final class FileDisk implements Disk {
    private static final String RESERVE_FILE = "reserve";
    private static final int RESERVE_BLOCK_SIZE_BYTES = 128 << 10;

    private final Path root;

    private final LongAdder syncCount = new LongAdder();
    private final LongAdder syncNanos = new LongAdder();

    public FileDisk(Path root) {
        this.root = root;
    }

    public void registerMetrics(Metrics metrics) {
        metrics.registerCounter("disk_syncs", "Completed fsyncs of files", syncCount::doubleValue);
        metrics.registerCounter("disk_sync_seconds", "Time spent in them", () -> syncNanos.doubleValue() / 1e9);
    }

    @Override
    public DiskFile openFile(String path) throws IOException {
        Path file = root.resolve(path);
        if (!Files.isDirectory(file.resolveSibling(""))) {
            Files.createDirectories(file.resolveSibling(""), createPermissions("rwx------"));
            syncDirectory("");
        }
        return new ChannelFile(
                this,
                FileChannel.open(
                        file,
                        Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
                        createPermissions("rw-------")));
    }

    @Override
    public DiskFile openAppendFile(String path, BooleanSupplier bypassesCache) throws IOException {
        DiskFile cachedFile = openFile(path);
        Path file = root.resolve(path);
        try {
            return Files.getFileStore(file).getBlockSize() > DirectAppendFile.BLOCK_BYTES
                    ? cachedFile
                    : new DirectAppendFile(
                            cachedFile,
                            new ChannelFile(this, FileChannel.open(file, StandardOpenOption.WRITE, findDirectOption())),
                            bypassesCache);
        } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
            return cachedFile; // Not every file system has O_DIRECT.
        }
    }

    /** The compiler warns of any reference to this class, and that warning cannot be suppressed. */
    private static OpenOption findDirectOption() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }

    @Override
    public long getFileSizeBytes(String path) throws IOException {
        try {
            return Files.size(root.resolve(path));
        } catch (NoSuchFileException _) {
            return 0;
        }
    }

    @Override
    public List<String> listFiles(String directory) throws IOException {
        if (!Files.isDirectory(root.resolve(directory))) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(root.resolve(directory))) {
            return files.map(file -> String.valueOf(file.getFileName()))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        Files.move(root.resolve(sourcePath), root.resolve(targetPath), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void deleteFile(String path) throws IOException {
        Files.deleteIfExists(root.resolve(path));
    }

    @Override
    public void syncDirectory(String directory) throws IOException {
        try (FileChannel channel = FileChannel.open(root.resolve(directory))) {
            channel.force(true);
        }
    }

    @Override
    public void evictCachedPages(String directory) throws IOException {
        PageCache.evictFiles(root.resolve(directory));
    }

    @Override
    public long getFreeBytes() {
        return root.toFile().getUsableSpace();
    }

    @Override
    public long getReservedBytes() {
        return root.resolve(RESERVE_FILE).toFile().length();
    }

    @Override
    public void setReservedBytes(long sizeBytes) throws IOException {
        try (DiskFile file = openFile(RESERVE_FILE)) {
            byte[] block = new byte[RESERVE_BLOCK_SIZE_BYTES];
            for (long offset = file.getSizeBytes(); offset < sizeBytes; offset += block.length) {
                new SplittableRandom(offset).nextBytes(block); // Zeros occupy nothing on a compressing file system.
                file.write(offset, ByteBuffer.wrap(block));
            }
            file.truncate(sizeBytes);
        }
    }

    private static FileAttribute<?> createPermissions(String permissions) {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    }

    private record ChannelFile(FileDisk disk, FileChannel channel) implements DiskFile {
        @Override
        public void write(long offset, ByteBuffer source) throws IOException {
            int startPosition = source.position();
            while (source.hasRemaining()) {
                channel.write(source, offset + source.position() - startPosition);
            }
        }

        @Override
        public int read(long offset, ByteBuffer target) throws IOException {
            int startPosition = target.position();
            boolean isAtEnd = false;
            while (target.hasRemaining() && !isAtEnd) {
                isAtEnd = channel.read(target, offset + target.position() - startPosition) < 0;
            }
            return target.position() - startPosition;
        }

        @Override
        public long getSizeBytes() throws IOException {
            return channel.size();
        }

        @Override
        public void truncate(long sizeBytes) throws IOException {
            channel.truncate(sizeBytes);
        }

        @Override
        public void sync() throws IOException {
            long startNanos = System.nanoTime();
            channel.force(false);
            disk.syncNanos.add(System.nanoTime() - startNanos);
            disk.syncCount.increment();
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}

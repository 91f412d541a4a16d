package io.stageflow.simulation;

import io.stageflow.cluster.io.Disk;
import io.stageflow.cluster.io.DiskFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory {@link Disk} with a page cache. Operations consume virtual time, and only what was synced is sure to
 * survive a power loss.
 */
public final class SimulatedDisk implements Disk {
    public static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

    private static final long MAX_QUEUE_DELAY_NANOS = 200_000;
    private static final long SYNC_NANOS = 300_000;
    private static final long ACCESS_NANOS = 10_000;
    private static final long NANOS_PER_BYTE = 1;

    /** An unsynced change of one directory, which takes effect atomically. */
    private record DirectoryChange(String directory, Consumer<Map<String, FileContent>> action) {}

    private final Simulation simulation;
    private final SplittableRandom random;
    private final NavigableMap<String, FileContent> files = new TreeMap<>();
    private final NavigableMap<String, FileContent> durableFiles = new TreeMap<>();
    private final List<DirectoryChange> directoryChanges = new ArrayList<>();
    private long capacityBytes = DEFAULT_CAPACITY_BYTES;
    private long reservedBytes;
    private double slowdown = 1;
    private long slowdownEndNanos = Long.MAX_VALUE;
    private double syncFailureProbability;
    private long syncCount;

    /** Whether a write or a sync of this disk or its key-value store has failed. Each start resets it. */
    boolean hasInjectedError;

    private boolean isWritable = true;
    private int operationsUntilInterruption;
    private @Nullable Runnable interruption;
    private @Nullable Consumer<byte[]> syncListener;

    public SimulatedDisk(Simulation simulation) {
        this.simulation = simulation;
        this.random = simulation.getRandom().split();
    }

    @Override
    public DiskFile openFile(String path) {
        FileContent existingContent = files.get(path);
        if (existingContent != null) {
            return new OpenFile(existingContent);
        }
        FileContent content = new FileContent(this::reportDurableSectors);
        changeDirectory(path, target -> target.put(path, content));
        return new OpenFile(content);
    }

    @Override
    public long getFileSizeBytes(String path) {
        FileContent content = files.get(path);
        return content == null ? 0 : content.getSizeBytes();
    }

    @Override
    public List<String> listFiles(String directory) {
        String prefix = toPrefix(directory);
        return files.keySet().stream()
                .filter(path -> getDirectoryPrefix(path).equals(prefix))
                .map(path -> path.substring(prefix.length()))
                .toList();
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) throws IOException {
        FileContent content = files.get(sourcePath);
        if (content == null) {
            throw new NoSuchFileException(sourcePath);
        }
        changeDirectory(targetPath, target -> {
            target.remove(sourcePath);
            target.put(targetPath, content);
        });
    }

    @Override
    public void deleteFile(String path) {
        changeDirectory(path, target -> target.remove(path));
    }

    @Override
    public void syncDirectory(String directory) {
        beginMutation(SYNC_NANOS);
        Predicate<DirectoryChange> isCovered = change -> change.directory().equals(toPrefix(directory));
        directoryChanges.stream()
                .filter(isCovered)
                .forEach(change -> change.action().accept(durableFiles));
        directoryChanges.removeIf(isCovered);
    }

    /** Injected damage also changes the cached pages. */
    @Override
    public void evictCachedPages(String directory) {}

    @Override
    public long getFreeBytes() {
        return Math.max(0, capacityBytes - getUsedBytes());
    }

    @Override
    public long getReservedBytes() {
        return reservedBytes;
    }

    @Override
    public void setReservedBytes(long sizeBytes) {
        reservedBytes = Math.min(sizeBytes, reservedBytes + getFreeBytes());
    }

    public long getUsedBytes() {
        long usedBytes = reservedBytes;
        for (FileContent content : files.values()) {
            usedBytes += content.getSizeBytes();
        }
        return usedBytes;
    }

    public long getSyncCount() {
        return syncCount;
    }

    /** Returns the paths of all files, sorted. */
    public List<String> listPaths() {
        return List.copyOf(files.keySet());
    }

    /** Returns the concatenated files of {@code directory}, without simulating a read. */
    public byte[] readFiles(String directory) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (String name : listFiles(directory)) {
            FileContent content = Objects.requireNonNull(files.get(toPrefix(directory) + name));
            ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(content.getSizeBytes()));
            content.read(0, buffer);
            bytes.writeBytes(buffer.array());
        }
        return bytes.toByteArray();
    }

    /** Passes the sectors that reach the device, by a sync or just before a power loss, to {@code syncListener}. */
    public void setSyncListener(Consumer<byte[]> syncListener) {
        this.syncListener = syncListener;
    }

    /** A write that would grow the files beyond {@code capacityBytes} stores the part that fits and fails. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Multiplies the duration of all operations by {@code factor}. */
    public void setSlowdown(double factor) {
        slowdown = factor;
        slowdownEndNanos = Long.MAX_VALUE;
    }

    /** Ends the slowdown after {@code duration}, even within a task, which no event can interrupt. */
    public void setSlowdown(double factor, Duration duration) {
        slowdown = factor;
        slowdownEndNanos = simulation.getNanoTime() + duration.toNanos();
    }

    public void setSyncFailureProbability(double probability) {
        syncFailureProbability = probability;
    }

    public void flipBit(String path, long offset) {
        Objects.requireNonNull(files.get(path), path).flipBit(offset, random.nextInt(Byte.SIZE));
    }

    /** Fails every read of the sector at {@code offset}, until a write replaces the whole sector. */
    public void makeSectorUnreadable(String path, long offset) {
        Objects.requireNonNull(files.get(path), path).makeSectorUnreadable(offset);
    }

    public void endReadErrors() {
        files.values().forEach(FileContent::endReadErrors);
    }

    /** Flips one bit of a random non-empty file under {@code pathPrefix}, and returns false if there is none. */
    public boolean flipRandomBit(String pathPrefix) {
        List<FileContent> candidates = files.subMap(pathPrefix, pathPrefix + Character.MAX_VALUE).values().stream()
                .filter(content -> content.getSizeBytes() > 0)
                .toList();
        if (!candidates.isEmpty()) {
            FileContent content = candidates.get(random.nextInt(candidates.size()));
            content.flipBit(random.nextLong(content.getSizeBytes()), random.nextInt(Byte.SIZE));
        }
        return !candidates.isEmpty();
    }

    /** Deletes a file durably, from outside the process. Handles that are open keep its content. */
    public void destroyFile(String path) {
        FileContent content = files.remove(path);
        DirectoryChange deletion =
                new DirectoryChange(getDirectoryPrefix(path), target -> target.remove(path, content));
        durableFiles.remove(path);
        directoryChanges.add(deletion);
    }

    public void truncateRandomly(String path) {
        FileContent content = Objects.requireNonNull(files.get(path), path);
        content.truncateDurably(random.nextInt(4) == 0 ? 0 : random.nextLong(content.getSizeBytes() + 1));
    }

    /** Replaces a random range of the file with zeros or with random bytes. */
    public void overwriteRandomRange(String path) {
        FileContent content = Objects.requireNonNull(files.get(path), path);
        long startOffset = random.nextInt(4) == 0 ? 0 : random.nextLong(content.getSizeBytes() + 1);
        content.overwrite(
                startOffset,
                random.nextLong(startOffset, content.getSizeBytes() + 1),
                random.nextBoolean() ? () -> 0 : random::nextInt);
    }

    /** Applies a power loss: a prefix of the unsynced directory changes and a part of the unsynced writes survive. */
    public void discardUnsyncedWrites() {
        directoryChanges
                .subList(0, random.nextInt(directoryChanges.size() + 1))
                .forEach(change -> change.action().accept(durableFiles));
        for (FileContent content : durableFiles.values()) {
            content.discardUnsyncedWrites(random);
        }
        replaceFiles(new TreeMap<>(durableFiles));
    }

    Map<String, FileContent> copyDurableFiles() {
        Map<String, FileContent> copies = new TreeMap<>(durableFiles);
        copies.replaceAll((_, content) -> content.copyDurableContent());
        return copies;
    }

    void replaceFiles(Map<String, FileContent> newFiles) {
        directoryChanges.clear();
        durableFiles.clear();
        newFiles.forEach((path, content) -> durableFiles.put(path, content.copyDurableContent()));
        files.clear();
        files.putAll(durableFiles);
    }

    long drawQueueDelayNanos() {
        return (long) (random.nextLong(MAX_QUEUE_DELAY_NANOS) * slowdown);
    }

    void setWritable(boolean isWritable) {
        this.isWritable = isWritable;
    }

    void interruptAfterOperations(int operationCount, Runnable action) {
        operationsUntilInterruption = operationCount;
        interruption = action;
    }

    void cancelInterruption() {
        interruption = null;
    }

    void checkWritable() {
        if (!isWritable) {
            throw new ProcessTerminatedError();
        }
    }

    /** Takes the time of a sync, and returns whether it succeeds. */
    boolean attemptSync() {
        beginMutation(SYNC_NANOS);
        syncCount++;
        boolean isSynced = random.nextDouble() >= syncFailureProbability;
        hasInjectedError |= !isSynced;
        return isSynced;
    }

    private void beginMutation(long durationNanos) {
        if (interruption != null && operationsUntilInterruption-- == 0) {
            interruption.run();
        }
        checkWritable();
        consumeTime(durationNanos);
    }

    private void reportDurableSectors(byte[] sectors) {
        if (syncListener != null) {
            syncListener.accept(sectors);
        }
    }

    private void consumeTime(long durationNanos) {
        simulation.consumeTime(
                simulation.getNanoTime() < slowdownEndNanos ? (long) (durationNanos * slowdown) : durationNanos);
    }

    private void changeDirectory(String path, Consumer<Map<String, FileContent>> action) {
        beginMutation(ACCESS_NANOS);
        action.accept(files);
        directoryChanges.add(new DirectoryChange(getDirectoryPrefix(path), action));
    }

    private static String getDirectoryPrefix(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }

    private static String toPrefix(String directory) {
        return directory.isEmpty() || directory.equals(".") ? "" : directory + "/";
    }

    private final class OpenFile implements DiskFile {
        private final FileContent content;
        private boolean isClosed;

        OpenFile(FileContent content) {
            this.content = content;
        }

        @Override
        public void write(long offset, ByteBuffer source) throws IOException {
            checkOpen();
            beginMutation(ACCESS_NANOS + source.remaining() * NANOS_PER_BYTE);
            int writableBytes = Math.clamp(content.getSizeBytes() - offset + getFreeBytes(), 0, source.remaining());
            if (writableBytes < source.remaining()) {
                content.write(offset, source.slice(source.position(), writableBytes));
                hasInjectedError = true;
                throw new IOException("No space left on device");
            }
            content.write(offset, source);
        }

        @Override
        public int read(long offset, ByteBuffer target) throws IOException {
            checkOpen();
            if (!content.isReadable(offset, target.remaining())) {
                consumeTime(ACCESS_NANOS);
                throw new IOException("Input/output error");
            }
            int readBytes = content.read(offset, target);
            consumeTime(ACCESS_NANOS + readBytes * NANOS_PER_BYTE);
            return readBytes;
        }

        @Override
        public long getSizeBytes() throws IOException {
            checkOpen();
            return content.getSizeBytes();
        }

        @Override
        public void truncate(long sizeBytes) throws IOException {
            checkOpen();
            beginMutation(ACCESS_NANOS);
            content.truncate(sizeBytes);
        }

        @Override
        public void sync() throws IOException {
            checkOpen();
            if (!attemptSync()) {
                content.failSync(random);
                throw new IOException("Input/output error");
            }

            content.sync();
        }

        @Override
        public void close() {
            isClosed = true;
        }

        private void checkOpen() throws ClosedChannelException {
            if (isClosed) {
                throw new ClosedChannelException();
            }
        }
    }
}

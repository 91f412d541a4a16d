package io.stageflow.mail.search;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.IndexManifest;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.lucene.util.IOUtils;

/** The files of an index. Each ends with the CRC32C of its content. Thread-safe. */
final class IndexDirectory {
    private static final String MANIFEST_NAME = "manifest";

    /** One sync of a whole merge would delay the syncs that acknowledgments wait for. */
    private static final long MAX_UNSYNCED_BYTES = 2 << 20;

    /** A file is damaged or has another version, so the index must be rebuilt. */
    static final class UnusableIndexException extends IOException {
        UnusableIndexException(String message) {
            super(message);
        }
    }

    interface ContentWriter {
        void writeContent(OutputStream output) throws IOException;
    }

    /** A mapped segment. It starts with one reference, and the last release unmaps it. */
    static final class SegmentFile {
        final long fileId;
        final Segment segment;
        private final Arena arena;
        private final MemorySegment mapping;
        private final AtomicInteger referenceCount = new AtomicInteger(1);

        private SegmentFile(long fileId, Arena arena, MemorySegment mapping) throws IOException {
            this.fileId = fileId;
            this.arena = arena;
            this.mapping = mapping;
            this.segment = new Segment(verifyContent(Long.toString(fileId), mapping));
        }

        void verifyChecksum() throws IOException {
            verifyContent(Long.toString(fileId), mapping);
        }

        void addReference() {
            referenceCount.incrementAndGet();
        }

        void releaseReference() {
            if (referenceCount.decrementAndGet() == 0) {
                arena.close();
            }
        }
    }

    private final Path path;
    private final AtomicLong lastFileId = new AtomicLong();

    IndexDirectory(Path path) throws IOException {
        this.path = Files.createDirectories(path);
    }

    /** Returns the last commit, or an empty one, and deletes the files that it does not name. */
    IndexManifest recoverManifest() throws IOException {
        IndexManifest manifest = IndexManifest.getDefaultInstance();
        if (Files.exists(path.resolve(MANIFEST_NAME))) {
            manifest = IndexManifest.parseFrom(readContent(MANIFEST_NAME));
            if (manifest.getAnalyzerVersion() != IndexSchema.ANALYZER_VERSION) {
                throw new UnusableIndexException(
                        "analyzerVersion=" + manifest.getAnalyzerVersion() + " is not " + IndexSchema.ANALYZER_VERSION);
            }
        }
        Set<String> usedNames = new HashSet<>(List.of(MANIFEST_NAME));
        for (IndexManifest.SegmentFile file : manifest.getSegmentsList()) {
            for (long fileId : List.of(file.getFileId(), file.getDeletionsFileId())) {
                usedNames.add(Long.toString(fileId));
                lastFileId.accumulateAndGet(fileId, Math::max);
            }
        }
        try (var files = Files.newDirectoryStream(
                path, file -> !usedNames.contains(path.relativize(file).toString()))) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
        return manifest;
    }

    /** Replaces the manifest atomically and durably. One call at a time. */
    void writeManifest(IndexManifest manifest) throws IOException {
        Path temporary = resolveFile(writeFile(manifest::writeTo));
        IOUtils.fsync(path, true);
        Files.move(temporary, path.resolve(MANIFEST_NAME), StandardCopyOption.ATOMIC_MOVE);
        IOUtils.fsync(path, true);
    }

    void deleteManifest() throws IOException {
        Files.deleteIfExists(path.resolve(MANIFEST_NAME));
    }

    /** Writes and syncs a new file, and returns its id. */
    long writeFile(ContentWriter content) throws IOException {
        long fileId = lastFileId.incrementAndGet();
        try (FileChannel channel =
                FileChannel.open(resolveFile(fileId), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            CheckedOutputStream output = new CheckedOutputStream(Channels.newOutputStream(channel), new CRC32C()) {
                private long unsyncedBytes;

                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    super.write(bytes, offset, length);
                    unsyncedBytes += length;
                    if (unsyncedBytes > MAX_UNSYNCED_BYTES) {
                        channel.force(false);
                        unsyncedBytes = 0;
                    }
                }
            };
            content.writeContent(output);
            output.write(ByteBuffer.allocate(Integer.BYTES)
                    .putInt((int) output.getChecksum().getValue())
                    .array());
            channel.force(false);
        } catch (IOException failure) {
            deleteFile(fileId);
            throw failure;
        }
        return fileId;
    }

    ByteBuffer readFile(long fileId) throws IOException {
        return readContent(Long.toString(fileId));
    }

    @SuppressWarnings("MustBeClosedChecker") // The last release of the file closes its arena.
    SegmentFile openSegment(long fileId) throws IOException {
        Arena arena = Arena.ofShared();
        try (FileChannel channel = FileChannel.open(resolveFile(fileId))) {
            return new SegmentFile(fileId, arena, channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena));
        } catch (IOException failure) {
            arena.close();
            throw failure;
        }
    }

    long getUsableBytes() {
        return path.toFile().getUsableSpace();
    }

    void deleteFile(long fileId) throws IOException {
        Files.deleteIfExists(resolveFile(fileId));
    }

    private Path resolveFile(long fileId) {
        return path.resolve(Long.toString(fileId));
    }

    private ByteBuffer readContent(String name) throws IOException {
        return verifyContent(name, MemorySegment.ofArray(Files.readAllBytes(path.resolve(name))))
                .asByteBuffer();
    }

    /** Returns {@code file} without its checksum. */
    static MemorySegment verifyContent(String name, MemorySegment file) throws IOException {
        MemorySegment content = file.asSlice(0, Math.max(0, file.byteSize() - Integer.BYTES));
        CRC32C checksum = new CRC32C();
        // One call for a whole file would delay a safepoint for as long as it reads.
        for (long offset = 0; offset < content.byteSize(); offset += Body.CHUNK_SIZE_BYTES) {
            MemorySegment chunk = content.asSlice(offset, Math.min(Body.CHUNK_SIZE_BYTES, content.byteSize() - offset));
            checksum.update(chunk.asByteBuffer());
            if (chunk.isMapped()) {
                // The pages stay in the page cache, but the whole index no longer counts as resident memory.
                chunk.unload();
            }
        }
        if (content.byteSize() == 0
                || file.asSlice(content.byteSize()).asByteBuffer().getInt() != (int) checksum.getValue()) {
            throw new UnusableIndexException("the checksum of file=" + name + " is wrong");
        }
        return content;
    }
}

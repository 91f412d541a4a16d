package io.stageflow.mail.search;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.store.OutputStreamIndexOutput;
import org.jspecify.annotations.Nullable;

/**
 * Stores files in pages with checksums, which each read verifies. Lucene has one checksum per file, which no query can
 * afford. Files are not mapped, so a read error is an exception and not a signal.
 */
final class IndexDirectory extends NIOFSDirectory {
    /** A page is its data, followed by the checksum. Only the last page of a file may be shorter. */
    static final int PAGE_BYTES = 4096;

    static final int PAGE_DATA_BYTES = PAGE_BYTES - Integer.BYTES;

    private final AtomicLong temporaryFileCount = new AtomicLong();
    private volatile @Nullable String damagedName;

    IndexDirectory(Path path) throws IOException {
        // The node holds the lock of its data directory.
        super(path, NoLockFactory.INSTANCE);
    }

    /** The index of the page detects a write to a wrong offset. */
    static int computeChecksum(byte[] bytes, int offset, int length, long pageIndex) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) (checksum.getValue() + pageIndex);
    }

    /** Whether a read has failed. */
    boolean isDamaged() {
        return damagedName != null;
    }

    /**
     * Deletes the file whose read has failed if it fails again. The next start, which verifies only small segments,
     * then discards the index.
     */
    void deleteCorruptFile() throws IOException {
        String name = damagedName;
        if (name != null) {
            try (IndexInput input = openInput(name, IOContext.READONCE)) {
                CodecUtil.checksumEntireFile(input);
            } catch (CorruptIndexException | EOFException _) {
                deleteFile(name);
            } catch (NoSuchFileException _) {
                // A merge has replaced it.
            }
            damagedName = null;
        }
    }

    @Override
    public String[] listAll() throws IOException {
        return Arrays.stream(super.listAll())
                .filter(name -> !name.startsWith(IndexVolumes.NAME_PREFIX) && !name.equals(IndexCopier.DIRECTORY_NAME))
                .toArray(String[]::new);
    }

    /** Links the file, which {@link SegmentImport} has verified, so that adding a copy writes nothing. */
    @Override
    public void copyFrom(Directory source, String sourceName, String name, IOContext context) throws IOException {
        Files.createLink(directory.resolve(name), ((IndexDirectory) source).directory.resolve(sourceName));
    }

    @Override
    public long fileLength(String name) throws IOException {
        return countDataBytes(super.fileLength(name));
    }

    static long countDataBytes(long fileBytes) {
        return Math.max(0, fileBytes - Integer.BYTES * Math.ceilDiv(fileBytes, PAGE_BYTES));
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        return new OutputStreamIndexOutput(name, name, new PageOutputStream(directory.resolve(name)), 2 * PAGE_BYTES);
    }

    @Override
    public IndexOutput createTempOutput(String prefix, String suffix, IOContext context) throws IOException {
        // The IndexWriter has deleted the temporary files of earlier processes.
        return createOutput(getTempFileName(prefix, suffix, temporaryFileCount.getAndIncrement()), context);
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
        IndexInput file = super.openInput(name, context);
        return new PageInput(file, () -> damagedName = name);
    }
}

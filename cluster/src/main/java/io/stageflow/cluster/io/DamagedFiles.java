package io.stageflow.cluster.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads checksummed files that may have bad sectors. A read error then has the same effect as wrong bytes: a checksum
 * fails, and the file's owner repairs or skips that part. Every method blocks. Thread-safe.
 */
public final class DamagedFiles {
    public static final int PAGE_SIZE_BYTES = 4096;

    /** Zeros could be taken for padding. */
    private static final byte UNREADABLE_BYTE = (byte) 0xFF;

    private static final Logger LOGGER = LoggerFactory.getLogger(DamagedFiles.class);
    private static final AtomicLong ERROR_COUNT = new AtomicLong();

    private DamagedFiles() {}

    /**
     * Returns {@code sizeBytes} at {@code offset}, with unreadable pages filled. The buffer's limit is the end of the
     * file, and the rest of its array is zero.
     */
    public static ByteBuffer readBytes(DiskFile file, long offset, int sizeBytes) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(sizeBytes);
        if (tryRead(file, offset, bytes)) {
            return bytes.flip();
        }
        bytes.clear().limit(Math.clamp(file.getSizeBytes() - offset, 0, sizeBytes));
        Arrays.fill(bytes.array(), 0, bytes.limit(), UNREADABLE_BYTE);
        visitReadablePages(file, offset, bytes.limit(), (pageOffset, page) -> {
            bytes.put((int) (pageOffset - offset), page, 0, page.remaining());
        });
        return bytes;
    }

    /**
     * Writes a range again with its own content. An unreadable page stays as it is, since the error may be transient.
     */
    public static void rewriteRange(DiskFile file, long offset, int sizeBytes) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(sizeBytes);
        if (tryRead(file, offset, bytes)) {
            file.write(offset, bytes.flip());
        } else {
            visitReadablePages(file, offset, sizeBytes, file::write);
        }
    }

    /** Overwrites the readable pages of a range with zeros. */
    public static void eraseRange(DiskFile file, long offset, int sizeBytes) throws IOException {
        visitReadablePages(file, offset, sizeBytes, (pageOffset, page) -> {
            ByteBuffer zeros = ByteBuffer.allocate(page.remaining());
            if (!page.equals(zeros)) {
                file.write(pageOffset, zeros);
            }
        });
    }

    private interface PageVisitor {
        void visitPage(long offset, ByteBuffer page) throws IOException;
    }

    private static void visitReadablePages(DiskFile file, long startOffset, int sizeBytes, PageVisitor visitor)
            throws IOException {
        long endOffset = startOffset + sizeBytes;
        for (long offset = startOffset; offset < endOffset; ) {
            ByteBuffer page =
                    ByteBuffer.allocate((int) Math.min(endOffset - offset, PAGE_SIZE_BYTES - offset % PAGE_SIZE_BYTES));
            if (tryRead(file, offset, page)) {
                visitor.visitPage(offset, page.flip());
            }
            offset += page.capacity();
        }
    }

    private static boolean tryRead(DiskFile file, long offset, ByteBuffer target) throws ClosedChannelException {
        try {
            file.read(offset, target);
            return true;
        } catch (ClosedChannelException exception) {
            throw exception;
        } catch (IOException exception) {
            long errorCount = ERROR_COUNT.incrementAndGet();
            if (Long.bitCount(errorCount) == 1) {
                LOGGER.error(
                        "A disk read failed, so its bytes count as damaged (errorCount={}): {}",
                        errorCount,
                        exception.toString());
            }
            return false;
        }
    }
}

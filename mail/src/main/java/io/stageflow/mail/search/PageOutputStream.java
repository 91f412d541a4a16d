package io.stageflow.mail.search;

import static io.stageflow.mail.search.IndexDirectory.PAGE_BYTES;
import static io.stageflow.mail.search.IndexDirectory.PAGE_DATA_BYTES;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Writes a file of the {@link IndexDirectory}, and syncs it meanwhile. One sync of a whole merge would delay the syncs
 * that acknowledgments wait for.
 */
final class PageOutputStream extends OutputStream {
    private static final int BUFFERED_PAGE_COUNT = 16;
    private static final int MAX_UNSYNCED_PAGE_COUNT = 32 * BUFFERED_PAGE_COUNT;

    private final FileChannel channel;
    private final ByteBuffer pages =
            ByteBuffer.allocate(BUFFERED_PAGE_COUNT * PAGE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private long pageIndex;

    PageOutputStream(Path file) throws IOException {
        channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int start = offset; start < offset + length; ) {
            if (!pages.hasRemaining()) {
                writePages();
            }
            int count = Math.min(offset + length - start, PAGE_DATA_BYTES - pages.position() % PAGE_BYTES);
            pages.put(bytes, start, count);
            start += count;
            if (pages.position() % PAGE_BYTES == PAGE_DATA_BYTES) {
                endPage();
            }
        }
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            if (pages.position() % PAGE_BYTES > 0) {
                endPage();
            }
            writePages();
        }
    }

    private void endPage() {
        int length = pages.position() % PAGE_BYTES;
        pages.putInt(IndexDirectory.computeChecksum(pages.array(), pages.position() - length, length, pageIndex++));
    }

    private void writePages() throws IOException {
        for (ByteBuffer remaining = pages.slice(0, pages.position()); remaining.hasRemaining(); ) {
            channel.write(remaining);
        }
        if (!pages.hasRemaining() && pageIndex % MAX_UNSYNCED_PAGE_COUNT == 0) {
            channel.force(false);
        }
        pages.clear();
    }
}

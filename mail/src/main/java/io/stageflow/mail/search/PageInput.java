package io.stageflow.mail.search;

import static io.stageflow.mail.search.IndexDirectory.PAGE_BYTES;
import static io.stageflow.mail.search.IndexDirectory.PAGE_DATA_BYTES;

import java.io.EOFException;
import java.io.IOException;
import java.util.Objects;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BitUtil;

/** Reads a file of the {@link IndexDirectory}, or a slice of one, through one verified page. */
final class PageInput extends IndexInput {
    private static final byte[] NO_PAGE = {};

    private final IndexInput file;
    private final Runnable onDamage;
    private final long startOffset;
    private final long endOffset;
    private byte[] page = NO_PAGE;
    /** The offset of {@code page[0]} in the file's data. */
    private long pageOffset;

    private int position;
    /** The end of the verified bytes of {@code page} that are in this slice. */
    private int limit;

    PageInput(IndexInput file, Runnable onDamage) {
        this(file, onDamage, 0, IndexDirectory.countDataBytes(file.length()));
    }

    private PageInput(IndexInput file, Runnable onDamage, long startOffset, long endOffset) {
        super(file.toString());
        this.file = file;
        this.onDamage = onDamage;
        this.startOffset = startOffset;
        this.endOffset = endOffset;
        pageOffset = startOffset;
    }

    @Override
    public byte readByte() throws IOException {
        if (position == limit) {
            readPage();
        }
        return page[position++];
    }

    @Override
    public short readShort() throws IOException {
        if (limit - position < Short.BYTES) {
            return super.readShort();
        }
        position += Short.BYTES;
        return (short) BitUtil.VH_LE_SHORT.get(page, position - Short.BYTES);
    }

    @Override
    public int readInt() throws IOException {
        if (limit - position < Integer.BYTES) {
            return super.readInt();
        }
        position += Integer.BYTES;
        return (int) BitUtil.VH_LE_INT.get(page, position - Integer.BYTES);
    }

    @Override
    public void readBytes(byte[] bytes, int offset, int length) throws IOException {
        for (int start = offset; start < offset + length; ) {
            if (position == limit) {
                readPage();
            }
            int count = Math.min(offset + length - start, limit - position);
            System.arraycopy(page, position, bytes, start, count);
            position += count;
            start += count;
        }
    }

    private void readPage() throws IOException {
        long offset = pageOffset + position;
        if (offset >= endOffset) {
            throw new EOFException("offset=" + offset + " is at the end of " + this);
        }
        page = page.length == 0 ? new byte[PAGE_BYTES] : page;
        discardPage(offset);
        long pageIndex = offset / PAGE_DATA_BYTES;
        int length = (int) Math.min(PAGE_BYTES, file.length() - pageIndex * PAGE_BYTES) - Integer.BYTES;
        try {
            file.seek(pageIndex * PAGE_BYTES);
            file.readBytes(page, 0, length + Integer.BYTES);
            if ((int) BitUtil.VH_LE_INT.get(page, length)
                    != IndexDirectory.computeChecksum(page, 0, length, pageIndex)) {
                throw new CorruptIndexException("the checksum does not match", this);
            }
        } catch (IOException failure) {
            onDamage.run();
            throw new CorruptIndexException("pageIndex=" + pageIndex + " is unreadable", this, failure);
        }
        pageOffset = pageIndex * PAGE_DATA_BYTES;
        position = (int) (offset - pageOffset);
        limit = (int) Math.min(length, endOffset - pageOffset);
    }

    private void discardPage(long offset) {
        pageOffset = offset;
        position = 0;
        limit = 0;
    }

    @Override
    public void seek(long filePointer) throws IOException {
        if (filePointer < 0 || filePointer > length()) {
            throw new EOFException("filePointer=" + filePointer + " is outside " + this);
        }
        long offset = startOffset + filePointer;
        if (offset >= pageOffset && offset <= pageOffset + limit) {
            position = (int) (offset - pageOffset);
        } else {
            discardPage(offset);
        }
    }

    @Override
    public long getFilePointer() {
        return pageOffset + position - startOffset;
    }

    @Override
    public long length() {
        return endOffset - startOffset;
    }

    @Override
    public PageInput slice(String description, long offset, long length) {
        Objects.checkFromIndexSize(offset, length, length());
        return new PageInput(file.clone(), onDamage, startOffset + offset, startOffset + offset + length);
    }

    @Override
    public PageInput clone() {
        PageInput copy = slice("", 0, length());
        copy.discardPage(pageOffset + position);
        return copy;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}

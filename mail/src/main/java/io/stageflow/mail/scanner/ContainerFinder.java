package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.mime.MimeExtractor;
import io.stageflow.mail.mime.MimeHandler;
import io.stageflow.mail.mime.MimePart;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/**
 * Finds the compressed containers in a message that clamd skips without an alert, or whose content is unknown.
 *
 * <p>It looks for headers at every offset of each decoded part, which covers tar files, disk images and self-extracting
 * programs. It inflates the ZIP entries and gzip members that it finds, and searches them in the same way. Not
 * thread-safe.
 */
final class ContainerFinder implements MimeHandler {
    /** What the search found. {@code hasAttachment} tells whether clamd needs temporary files for the message. */
    record Result(Set<Container> containers, boolean hasAttachment, long inflatedBytes) {}

    private static final int MAX_OPEN_ENTRY_COUNT = 64;

    /** The default of clamd's MaxScanSize. */
    private static final long MAX_INFLATED_BYTES = 400L << 20;

    /** The fixed part of a ZIP entry's header, which is also longer than every magic number. */
    private static final int HEADER_SIZE_BYTES = 30;

    private static final int BUFFER_SIZE_BYTES = 8192;
    private static final byte[] ZIP_MAGIC = "PK\3\4".getBytes(ISO_8859_1);
    private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b, 8};
    private static final int GZIP_HEADER_SIZE_BYTES = 10;
    private static final int GZIP_HAS_CRC = 2;
    private static final int GZIP_HAS_EXTRA = 4;
    private static final int GZIP_HAS_NAME = 8;
    private static final int GZIP_HAS_COMMENT = 16;
    private static final Container[] CONTAINERS = Container.values();

    /** By the first two bytes of a header, whether it may have a magic number. */
    private static final boolean[] IS_CANDIDATE = new boolean[1 << 16];

    static {
        IS_CANDIDATE[getPair(ZIP_MAGIC, 0)] = true;
        IS_CANDIDATE[getPair(GZIP_MAGIC, 0)] = true;
        for (Container container : CONTAINERS) {
            container.magicNumbers.forEach(magic -> IS_CANDIDATE[getPair(magic, 0)] = true);
        }
    }

    private final Set<Container> containers = EnumSet.noneOf(Container.class);
    private final Level part = new Level();
    private boolean hasAttachment;
    private long inflatedBytes;
    private int openEntryCount;

    private ContainerFinder() {}

    static Result findContainers(Body body) throws IOException {
        ContainerFinder finder = new ContainerFinder();
        try {
            MimeExtractor.extractMessage(body, finder);
        } finally {
            finder.part.endContent();
        }
        return new Result(finder.containers, finder.hasAttachment, finder.inflatedBytes);
    }

    @Override
    public void startPart(MimePart mimePart) {
        hasAttachment |= !mimePart.isText() || !mimePart.fileName().isEmpty();
    }

    @Override
    public void onContent(byte[] bytes, int offset, int length) {
        part.addContent(bytes, offset, length);
    }

    @Override
    public void endPart() {
        part.endContent();
    }

    private static int getPair(byte[] bytes, int index) {
        return (bytes[index] & 0xff) << 8 | (bytes[index + 1] & 0xff);
    }

    /** Searches one file, which arrives in chunks. Entries may overlap, so that a false header hides no other. */
    private final class Level {
        private final List<Entry> entries = new ArrayList<>();
        private final byte[] buffer = new byte[BUFFER_SIZE_BYTES + HEADER_SIZE_BYTES];
        private final ByteBuffer fields = ByteBuffer.wrap(buffer).order(ByteOrder.LITTLE_ENDIAN);
        private int length;
        private boolean isAtStart = true;

        /** The index in {@link #buffer} of the first byte that {@link #entries} have not received. */
        private int entryIndex;

        void addContent(byte[] bytes, int offset, int byteCount) {
            for (int index = offset; index < offset + byteCount; ) {
                int copyCount = Math.min(offset + byteCount - index, buffer.length - length);
                System.arraycopy(bytes, index, buffer, length, copyCount);
                index += copyCount;
                length += copyCount;
                if (length == buffer.length) {
                    searchBuffer(BUFFER_SIZE_BYTES);
                    System.arraycopy(buffer, BUFFER_SIZE_BYTES, buffer, 0, HEADER_SIZE_BYTES);
                    length = HEADER_SIZE_BYTES;
                }
            }
        }

        /** Ends the file. The level can then search another. */
        void endContent() {
            Arrays.fill(buffer, length, Math.min(buffer.length, length + HEADER_SIZE_BYTES), (byte) 0);
            int end = length;
            if (length > BUFFER_SIZE_BYTES) {
                searchBuffer(BUFFER_SIZE_BYTES);
                end = length - BUFFER_SIZE_BYTES;
                System.arraycopy(buffer, BUFFER_SIZE_BYTES, buffer, 0, HEADER_SIZE_BYTES);
                Arrays.fill(buffer, end, end + HEADER_SIZE_BYTES, (byte) 0);
            }
            searchBuffer(end);
            entries.forEach(Entry::close);
            entries.clear();
            length = 0;
            isAtStart = true;
        }

        /** Examines the headers that start before {@code end}. */
        private void searchBuffer(int end) {
            for (int index = 0; index < end; index++) {
                if (IS_CANDIDATE[getPair(buffer, index)]) {
                    examineHeader(index, isAtStart && index == 0);
                }
            }
            feedEntries(end);
            entryIndex = 0;
            isAtStart = false;
        }

        private void examineHeader(int index, boolean isFileStart) {
            for (Container container : CONTAINERS) {
                for (byte[] magic : container.magicNumbers) {
                    if ((isFileStart || magic.length >= Container.MIN_UNANCHORED_MAGIC_LENGTH)
                            && hasMagic(index, magic)) {
                        containers.add(container);
                    }
                }
            }
            if (hasMagic(index, ZIP_MAGIC)) {
                examineZipEntry(index);
            } else if (hasMagic(index, GZIP_MAGIC) && isGzipHeader(index, isFileStart)) {
                startEntry(index, GZIP_HEADER_SIZE_BYTES, buffer[index + 3]);
            }
        }

        private boolean isGzipHeader(int index, boolean isFileStart) {
            // RFC 1952 reserves three flags, and defines two values of XFL.
            return isFileStart || ((buffer[index + 3] & 0xe0) == 0 && (buffer[index + 8] & ~6) == 0);
        }

        private void examineZipEntry(int index) {
            int method = Short.toUnsignedInt(fields.getShort(index + 8));
            switch (method) {
                case 0 -> {} // Stored.
                case 8 ->
                    startEntry(
                            index,
                            HEADER_SIZE_BYTES
                                    + Short.toUnsignedInt(fields.getShort(index + 26))
                                    + Short.toUnsignedInt(fields.getShort(index + 28)),
                            0);
                case 6, 9, 12 -> containers.add(Container.ZIP_OTHER_METHOD); // Implode, Deflate64 and bzip2.
                default -> {
                    // Other data has the magic number once in 4 GiB, but rarely with a method that APPNOTE defines.
                    if (method < 100) {
                        containers.add(Container.ZIP_UNSUPPORTED_METHOD);
                    }
                }
            }
        }

        private void startEntry(int index, int headerSizeBytes, int gzipFlags) {
            feedEntries(index);
            if (openEntryCount == MAX_OPEN_ENTRY_COUNT || inflatedBytes > MAX_INFLATED_BYTES) {
                containers.add(Container.BEYOND_LIMITS);
            } else {
                entries.add(new Entry(headerSizeBytes, gzipFlags));
            }
        }

        private void feedEntries(int end) {
            for (Iterator<Entry> iterator = entries.iterator(); iterator.hasNext(); ) {
                Entry entry = iterator.next();
                if (!entry.addInput(buffer, entryIndex, end)) {
                    iterator.remove();
                    entry.close();
                }
            }
            entryIndex = end;
        }

        private boolean hasMagic(int index, byte[] magic) {
            return Arrays.equals(buffer, index, index + magic.length, magic, 0, magic.length);
        }
    }

    /** A header and the Deflate stream that follows it. */
    private final class Entry {
        private final Inflater inflater = new Inflater(/* nowrap= */ true);
        private final byte[] output = new byte[BUFFER_SIZE_BYTES];
        private final Level content = new Level();
        private int skipCount;

        /** The optional fields of a gzip header that have not been passed. */
        private int gzipFlags;

        private int extraLengthLowByte = -1;

        Entry(int headerSizeBytes, int gzipFlags) {
            openEntryCount++;
            this.skipCount = headerSizeBytes;
            this.gzipFlags = gzipFlags & (GZIP_HAS_CRC | GZIP_HAS_EXTRA | GZIP_HAS_NAME | GZIP_HAS_COMMENT);
            // Many tiny entries cost as much as a large one.
            inflatedBytes += BUFFER_SIZE_BYTES;
        }

        /** Returns false once the stream has ended or is invalid. */
        boolean addInput(byte[] bytes, int start, int end) {
            int index = start;
            while (index < end && (skipCount > 0 || gzipFlags != 0)) {
                skipHeaderByte(bytes[index++] & 0xff);
            }
            inflater.setInput(bytes, index, end - index);
            try {
                for (int count = inflater.inflate(output); count > 0; count = inflater.inflate(output)) {
                    inflatedBytes += count;
                    if (inflatedBytes > MAX_INFLATED_BYTES) {
                        containers.add(Container.BEYOND_LIMITS);
                        return false;
                    }
                    content.addContent(output, 0, count);
                }
            } catch (DataFormatException _) {
                return false;
            }
            return !inflater.finished();
        }

        private void skipHeaderByte(int value) {
            if (skipCount > 0) {
                skipCount--;
            } else if ((gzipFlags & GZIP_HAS_EXTRA) != 0 && extraLengthLowByte < 0) {
                extraLengthLowByte = value;
            } else if ((gzipFlags & GZIP_HAS_EXTRA) != 0) {
                skipCount = value << 8 | extraLengthLowByte;
                gzipFlags &= ~GZIP_HAS_EXTRA;
            } else if (gzipFlags == GZIP_HAS_CRC) {
                skipCount = 1;
                gzipFlags = 0;
            } else if (value == 0) {
                gzipFlags &= (gzipFlags & GZIP_HAS_NAME) != 0 ? ~GZIP_HAS_NAME : ~GZIP_HAS_COMMENT;
            }
        }

        void close() {
            inflater.end();
            content.endContent();
            openEntryCount--;
        }
    }
}

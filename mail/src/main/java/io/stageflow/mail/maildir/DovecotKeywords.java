package io.stageflow.mail.maildir;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.Keywords;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reads keywords from Dovecot's index files, which alone hold those beyond the 26th of a folder. */
final class DovecotKeywords {
    private static final int KEYWORD_UPDATE = 0x400;
    private static final int KEYWORD_RESET = 0x800;
    private static final int TYPE_MASK = 0x0fffffff;
    private static final int EXTENSION_HEADER_BYTES = 16;

    private final Map<String, SequenceSet> uidsByKeyword = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    private DovecotKeywords() {}

    /** Returns the UIDs of each keyword. Applying a log record that the index includes changes nothing. */
    static Map<String, SequenceSet> readKeywords(Path directory, long uidValidity) throws IOException {
        DovecotKeywords reader = new DovecotKeywords();
        for (String suffix : List.of("", ".log.2", ".log")) {
            Path file = directory.resolve("dovecot.index" + suffix);
            if (!Files.isRegularFile(file, NOFOLLOW_LINKS)) {
                continue;
            }
            ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
            try {
                if (suffix.isEmpty() && bytes.get(0) == DovecotIndex.INDEX_VERSION) {
                    if (Integer.toUnsignedLong(bytes.getInt(24)) != uidValidity) {
                        break;
                    }
                    reader.readIndex(bytes);
                } else if (!suffix.isEmpty() && bytes.get(0) == DovecotIndex.LOG_VERSION) {
                    reader.readLog(bytes);
                }
            } catch (IndexOutOfBoundsException failure) {
                throw new IOException("file=" + file + " is damaged, so its keywords cannot be read", failure);
            }
        }
        reader.uidsByKeyword.values().removeIf(SequenceSet::isEmpty);
        if (!reader.uidsByKeyword.keySet().stream().allMatch(Keywords::isValidName)) {
            throw new IOException("Dovecot's index has a keyword that is not an atom of up to 100 characters");
        }
        return reader.uidsByKeyword;
    }

    private void readIndex(ByteBuffer bytes) {
        int headerBytes = bytes.getInt(4);
        for (int offset = alignOffset(bytes.getChar(2), Long.BYTES); offset < headerBytes; ) {
            int nameLength = bytes.getChar(offset + 14);
            int dataOffset = alignOffset(offset + EXTENSION_HEADER_BYTES + nameLength, Long.BYTES);
            if (readText(bytes, offset + EXTENSION_HEADER_BYTES, nameLength).equals("keywords")) {
                readExtension(bytes, dataOffset, /* bitmapOffset= */ bytes.getChar(offset + 8));
            }
            offset = alignOffset(dataOffset + Math.max(0, bytes.getInt(offset)), Long.BYTES);
        }
    }

    /** The extension lists the names, and each message's record has one bit per name. */
    private void readExtension(ByteBuffer bytes, int dataOffset, int bitmapOffset) {
        int headerBytes = bytes.getInt(4);
        int recordBytes = bytes.getInt(8);
        int messageCount = bytes.getInt(32);
        int keywordCount = bytes.getInt(dataOffset);
        for (int number = 0; number < keywordCount; number++) {
            int nameOffset = dataOffset + 4 + 8 * keywordCount + bytes.getInt(dataOffset + 8 + 8 * number);
            int nameLength = 0;
            while (bytes.get(nameOffset + nameLength) != 0) {
                nameLength++;
            }
            SequenceSet uids = getUids(readText(bytes, nameOffset, nameLength));
            for (int index = 0; index < messageCount; index++) {
                int recordOffset = headerBytes + index * recordBytes;
                if ((bytes.get(recordOffset + bitmapOffset + number / 8) & (1 << (number % 8))) != 0) {
                    uids.add(Integer.toUnsignedLong(bytes.getInt(recordOffset)));
                }
            }
        }
    }

    private void readLog(ByteBuffer bytes) {
        for (int offset = bytes.getChar(2); offset + 8 <= bytes.limit(); ) {
            int endOffset = offset + DovecotIndex.decodeRecordSize(Integer.reverseBytes(bytes.getInt(offset)));
            if (endOffset < offset + 8 || endOffset > bytes.limit()) {
                // Dovecot has not finished this record.
                return;
            }
            int type = bytes.getInt(offset + 4) & TYPE_MASK;
            if (type == KEYWORD_UPDATE) {
                int nameLength = bytes.getChar(offset + 10);
                applyRanges(
                        getUids(readText(bytes, offset + 12, nameLength)),
                        /* isAddition= */ bytes.get(offset + 8) == 0,
                        bytes,
                        alignOffset(offset + 12 + nameLength, Integer.BYTES),
                        endOffset);
            } else if (type == KEYWORD_RESET) {
                for (SequenceSet uids : uidsByKeyword.values()) {
                    applyRanges(uids, /* isAddition= */ false, bytes, offset + 8, endOffset);
                }
            }
            offset = endOffset;
        }
    }

    private static void applyRanges(
            SequenceSet uids, boolean isAddition, ByteBuffer bytes, int startOffset, int endOffset) {
        for (int offset = startOffset; offset < endOffset; offset += 8) {
            long firstUid = Integer.toUnsignedLong(bytes.getInt(offset));
            long lastUid = Integer.toUnsignedLong(bytes.getInt(offset + 4));
            if (isAddition) {
                uids.addRange(firstUid, lastUid + 1);
            } else {
                uids.removeRange(firstUid, lastUid + 1);
            }
        }
    }

    private SequenceSet getUids(String keyword) {
        return uidsByKeyword.computeIfAbsent(keyword, _ -> new SequenceSet());
    }

    private static String readText(ByteBuffer bytes, int offset, int length) {
        return ISO_8859_1.decode(bytes.slice(offset, length)).toString();
    }

    private static int alignOffset(int offset, int alignment) {
        return Math.ceilDiv(offset, alignment) * alignment;
    }
}

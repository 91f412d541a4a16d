package io.stageflow.mail.maildir;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.stageflow.core.util.SequenceSet;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Reads the expunged UIDs from Dovecot's little-endian index files. An expunged message stays in
 * {@code dovecot-uidlist} for a long time, so only these files tell it from a file that is missing in a copy.
 */
final class DovecotIndex {
    static final int INDEX_VERSION = 7;
    static final int LOG_VERSION = 1;

    /** The types of log records for an expunge that has happened. One that was only requested lacks the high bit. */
    private static final int EXPUNGED_RANGES = 0x1000cd91;

    private static final int EXPUNGED_GUIDS = 0x1000ed90;
    private static final int TYPE_MASK = 0x1fffffff;
    private static final int GUID_BYTES = 16;

    private DovecotIndex() {}

    /** An absent or truncated file, or one of another version, gives fewer UIDs. */
    static SequenceSet readExpungedUids(Path directory, long uidValidity) throws IOException {
        SequenceSet uids = new SequenceSet();
        for (String suffix : List.of("", ".log.2", ".log")) {
            Path file = directory.resolve("dovecot.index" + suffix);
            if (!Files.isRegularFile(file, NOFOLLOW_LINKS)) {
                continue;
            }
            try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
                int version = input.readByte();
                input.skipNBytes(1);
                if (suffix.isEmpty() && version == INDEX_VERSION && !readIndex(input, uidValidity, uids)) {
                    return uids;
                } else if (!suffix.isEmpty() && version == LOG_VERSION) {
                    readLog(input, uids);
                }
            } catch (EOFException _) {
                // A log has no other end marker.
            }
        }
        return uids;
    }

    /** Adds the gaps between the UIDs of the records. Returns false if the index has another UIDVALIDITY. */
    private static boolean readIndex(DataInputStream input, long uidValidity, SequenceSet uids) throws IOException {
        input.skipNBytes(Short.BYTES);
        long headerBytes = readUnsignedInt(input);
        long recordBytes = readUnsignedInt(input);
        input.skipNBytes(3 * Integer.BYTES);
        long remainingHeaderBytes = headerBytes - 9 * Integer.BYTES;
        if (readUnsignedInt(input) != uidValidity || remainingHeaderBytes < 0 || recordBytes < Integer.BYTES) {
            return false;
        }
        long nextUid = readUnsignedInt(input);
        long messageCount = readUnsignedInt(input);
        input.skipNBytes(remainingHeaderBytes);
        long previousUid = 0;
        for (long index = 0; index < messageCount; index++) {
            long uid = readUnsignedInt(input);
            input.skipNBytes(recordBytes - Integer.BYTES);
            uids.addRange(previousUid + 1, uid);
            previousUid = uid;
        }
        uids.addRange(previousUid + 1, nextUid);
        return true;
    }

    private static void readLog(DataInputStream input, SequenceSet uids) throws IOException {
        long remainingBytes = Short.toUnsignedLong(Short.reverseBytes(input.readShort())) - Integer.BYTES;
        while (remainingBytes >= 0) {
            input.skipNBytes(remainingBytes);
            long sizeBytes = decodeRecordSize(input.readInt());
            long type = readUnsignedInt(input) & TYPE_MASK;
            remainingBytes = sizeBytes - 2 * Integer.BYTES;
            for (; type == EXPUNGED_RANGES && remainingBytes > 0; remainingBytes -= 2 * Integer.BYTES) {
                uids.addRange(readUnsignedInt(input), readUnsignedInt(input) + 1);
            }
            for (; type == EXPUNGED_GUIDS && remainingBytes > 0; remainingBytes -= Integer.BYTES + GUID_BYTES) {
                uids.add(readUnsignedInt(input));
                input.skipNBytes(GUID_BYTES);
            }
        }
    }

    /** The size of a log record is big-endian, in units of 4 bytes and with 7 bits per byte. */
    static int decodeRecordSize(int encodedSize) {
        return 4 * Integer.compress(encodedSize, 0x7f7f7f7f);
    }

    private static long readUnsignedInt(DataInputStream input) throws IOException {
        return Integer.toUnsignedLong(Integer.reverseBytes(input.readInt()));
    }
}

package io.stageflow.mail.maildir;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/** The identity and the content of a message file. */
public final class MessageFiles {
    private MessageFiles() {}

    /** Hashes the base name, which is unique and outlasts flag changes. The result is not 0. */
    static long computeFileId(Path file) {
        String baseName = MessageFileIndex.getBaseName(file.getFileName().toString());
        // The rename of an exported folder can change the UIDVALIDITY in its file names.
        return computeMessageId(ExportedFolder.isExportedFile(file) ? baseName.replaceFirst("V[0-9]+", "") : baseName);
    }

    /** Hashes a text that identifies a message of a source. The result is not 0. */
    public static long computeMessageId(String text) {
        return hashText(text) | 1;
    }

    /** Returns the content that an exported file of {@code message} has. */
    static InputStream openContent(StoredMessage message, Body body) {
        return new SequenceInputStream(message.getHeaderPrefix().newInput(), body.openStream());
    }

    static long hashText(String text) {
        return ByteBuffer.wrap(DigestUtils.sha256(text)).getLong();
    }

    /**
     * Returns the size of the content. A bare LF becomes CRLF, as Dovecot serves it. An export has the exact bytes
     * already.
     */
    static long readContent(Path file, ImportSource.ChunkConsumer consumer) throws IOException {
        long sizeBytes = 0;
        boolean convertsBreaks = !ExportedFolder.isExportedFile(file);
        byte previous = 0;
        try (InputStream stream = Files.newInputStream(file)) {
            for (byte[] chunk = stream.readNBytes(Body.CHUNK_SIZE_BYTES / 4);
                    chunk.length > 0;
                    chunk = stream.readNBytes(Body.CHUNK_SIZE_BYTES / 4)) {
                if (sizeBytes == 0 && isCompressed(chunk)) {
                    throw new IOException(
                            "file=" + file + " is compressed or encrypted; convert the Maildir to plain files first");
                }
                ByteBuffer converted = ByteBuffer.allocate(2 * chunk.length);
                for (byte value : chunk) {
                    if (convertsBreaks && value == '\n' && previous != '\r') {
                        converted.put((byte) '\r');
                    }
                    converted.put(value);
                    previous = value;
                }
                sizeBytes += converted.position();
                consumer.acceptChunk(converted.flip());
            }
        }
        return sizeBytes;
    }

    /** Recognizes gzip, zstd, bzip2, xz, and Dovecot's LZ4 and encrypted formats. */
    private static boolean isCompressed(byte[] start) {
        return Stream.of("1f8b", "28b52ffd", "425a68", "fd377a58", "446f7665636f742d4c5a34", "43525950544544")
                .anyMatch(HexFormat.of().formatHex(Arrays.copyOf(start, 11))::startsWith);
    }
}

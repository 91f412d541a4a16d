package io.stageflow.mail.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.apache.commons.codec.digest.MurmurHash2;

/**
 * The file that was at {@code path} when it was opened. It stays readable after a rename has replaced it.
 *
 * @param attributes those at the time of opening
 */
record OpenUserFile(Path path, FileChannel channel, BasicFileAttributes attributes) implements Closeable {
    static OpenUserFile openFile(Path path) throws IOException {
        while (true) {
            BasicFileAttributes attributes = readAttributes(path);
            OpenUserFile file = new OpenUserFile(path, FileChannel.open(path), attributes);
            if (!file.isReplaced()) {
                return file;
            }
            file.close();
        }
    }

    /** Whether {@code path} still names this file, and it has not been written. */
    boolean isCurrent() throws IOException {
        return formatAttributes(attributes).equals(formatAttributes(readAttributes(path)));
    }

    /** Whether {@code path} names another file. */
    boolean isReplaced() throws IOException {
        return !Objects.equals(attributes.fileKey(), readAttributes(path).fileKey());
    }

    /** Identifies the inputs of an index. */
    long computeFingerprint(LocalDomains domains) {
        return MurmurHash2.hash64((domains.canForward ? "forward " : "")
                + "%s %s %s"
                        .formatted(
                                formatAttributes(attributes),
                                domains.getSortedNames(),
                                domains.getPostmasterAddress()));
    }

    /** Reads from the start. Closing the reader closes this file. */
    Reader createReader() throws IOException {
        return Channels.newReader(channel.position(0), UTF_8);
    }

    boolean endsWithLineBreak() throws IOException {
        ByteBuffer lastByte = ByteBuffer.allocate(1);
        channel.read(lastByte, Math.max(0, channel.size() - 1));
        return lastByte.get(0) == '\n' || lastByte.get(0) == '\r';
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    private static BasicFileAttributes readAttributes(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class);
    }

    private static String formatAttributes(BasicFileAttributes attributes) {
        return "%s %s %d".formatted(attributes.fileKey(), attributes.lastModifiedTime(), attributes.size());
    }
}

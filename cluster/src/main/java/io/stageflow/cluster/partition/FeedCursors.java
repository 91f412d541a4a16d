package io.stageflow.cluster.partition;

import io.stageflow.cluster.keyed.proto.FeedCursor;
import io.stageflow.cluster.keyed.proto.FeedPosition;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The text of a cursor of the change feed. Gzip removes what the partitions share, and adds a checksum. */
final class FeedCursors {
    private static final int MAX_SIZE_BYTES = 4 << 20;

    private FeedCursors() {}

    static String encodeCursor(List<FeedPosition> positions) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            FeedCursor.newBuilder().addAllPositions(positions).build().writeTo(output);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.toByteArray());
    }

    static List<FeedPosition> decodeCursor(String cursor) {
        try (InputStream input = new GZIPInputStream(
                new ByteArrayInputStream(Base64.getUrlDecoder().decode(cursor)))) {
            byte[] bytes = input.readNBytes(MAX_SIZE_BYTES);
            if (input.read() >= 0) {
                throw new IOException("the cursor exceeds sizeBytes=" + MAX_SIZE_BYTES);
            }
            return FeedCursor.parseFrom(bytes).getPositionsList();
        } catch (IOException | IllegalArgumentException failure) {
            throw new IllegalArgumentException("the cursor is malformed or truncated", failure);
        }
    }
}

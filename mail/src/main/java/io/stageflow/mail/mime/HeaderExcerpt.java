package io.stageflow.mail.mime;

import io.stageflow.core.graph.Body;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The header fields that clients list messages by, exactly as they were sent, followed by the header's empty line. The
 * mailbox stores them, so that a list reads no body (journal/header-excerpts.md).
 */
public final class HeaderExcerpt {
    public static final int MAX_SIZE_BYTES = 1024;

    /** In lower case. */
    public static final Set<String> FIELD_NAMES = Stream.concat(
                    StructureParser.ENVELOPE_FIELDS.stream(),
                    Stream.of("content-type", "references", "priority", "x-priority", "newsgroups"))
            .collect(Collectors.toUnmodifiableSet());

    private static final int MAX_HEADER_BYTES = 32 * 1024;
    private static final byte[] NO_EXCERPT = {};

    private HeaderExcerpt() {}

    /**
     * Returns no bytes if the header is too large, or no content follows it. Blocks unless {@code body} is in memory.
     */
    public static byte[] extractFields(Body body) throws IOException {
        byte[] bytes = Objects.requireNonNullElseGet(
                body.getBytesIfInMemory(),
                () -> body.readRange(0, MAX_HEADER_BYTES)
                        .exceptionally(_ -> NO_EXCERPT)
                        .join());
        ByteArrayOutputStream excerpt = new ByteArrayOutputStream(MAX_SIZE_BYTES / 2);
        AtomicBoolean isComplete = new AtomicBoolean();
        HeaderParser.locateFields(Body.wrap(bytes), 0, MAX_HEADER_BYTES, (name, start, end) -> {
            if (name == null || !(name.isEmpty() || FIELD_NAMES.contains(name))) {
                return true;
            }
            if (excerpt.size() + end - start > MAX_SIZE_BYTES) {
                return false;
            }
            excerpt.write(bytes, (int) start, (int) (end - start));
            isComplete.set(name.isEmpty() && end < bytes.length);
            return !name.isEmpty();
        });
        return isComplete.get() ? excerpt.toByteArray() : NO_EXCERPT;
    }
}

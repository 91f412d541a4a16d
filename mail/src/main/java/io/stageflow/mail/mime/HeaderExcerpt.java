package io.stageflow.mail.mime;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The header fields that clients list messages by, exactly as they were sent, followed by the header's empty line. The
 * mailbox stores them, so that a list reads no body (journal/header-excerpts.md). An instance collects them from one
 * message.
 */
public final class HeaderExcerpt implements MimeHandler {
    public static final int MAX_SIZE_BYTES = 1024;

    /** In lower case. */
    public static final Set<String> FIELD_NAMES = Stream.concat(
                    StructureParser.ENVELOPE_FIELDS.stream(),
                    Stream.of("content-type", "references", "priority", "x-priority", "newsgroups"))
            .collect(Collectors.toUnmodifiableSet());

    private final byte[] bytes = new byte[MAX_SIZE_BYTES];

    /** Above {@link #MAX_SIZE_BYTES} after a field that did not fit. */
    private long length;

    private boolean isComplete;

    @Override
    public void onHeader(HeaderField field) {
        if (field.isTopLevel() && FIELD_NAMES.contains(field.getName())) {
            if (field.followsByteOrderMark()) {
                appendBytes(HeaderParser.BYTE_ORDER_MARK);
            }
            if (length + field.getRawLength() <= MAX_SIZE_BYTES) {
                field.copyRawBytes(bytes, (int) length);
            }
            length += field.getRawLength();
        }
    }

    @Override
    public void startBody(boolean followsCarriageReturn) {
        appendBytes(followsCarriageReturn ? new byte[] {'\r', '\n'} : new byte[] {'\n'});
        isComplete = length <= MAX_SIZE_BYTES;
    }

    /** Returns no bytes if the fields are too large, or no content follows the header. */
    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, isComplete ? (int) length : 0);
    }

    private void appendBytes(byte[] source) {
        if (length + source.length <= MAX_SIZE_BYTES) {
            System.arraycopy(source, 0, bytes, (int) length, source.length);
        }
        length += source.length;
    }
}

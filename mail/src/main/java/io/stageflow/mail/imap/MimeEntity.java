package io.stageflow.mail.imap;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A message or a part, with its byte offsets in the message.
 *
 * @param fields the unfolded, undecoded values of the fields that ENVELOPE and BODYSTRUCTURE use, by lower-case name
 * @param children the parts of a multipart, or the message inside a message/rfc822
 */
record MimeEntity(
        long headerStart,
        long bodyStart,
        long bodyEnd,
        long lineCount,
        String mediaType,
        Map<String, String> fields,
        List<MimeEntity> children) {
    static final String MESSAGE_TYPE = "message/rfc822";

    boolean isMultipart() {
        return mediaType.startsWith("multipart/");
    }

    boolean isMessage() {
        return mediaType.equals(MESSAGE_TYPE);
    }

    /** Returns the part of this message that {@code path} names (RFC 3501 6.4.5), or null. */
    @Nullable
    MimeEntity findPart(List<Long> path) {
        MimeEntity part = this;
        List<MimeEntity> numberedParts = listMessageParts();
        for (long number : path) {
            if (number > numberedParts.size()) {
                return null;
            }
            part = numberedParts.get((int) number - 1);
            numberedParts = part.isMessage() ? part.children.getFirst().listMessageParts() : part.children;
        }
        return part;
    }

    private List<MimeEntity> listMessageParts() {
        return isMultipart() ? children : List.of(this);
    }
}

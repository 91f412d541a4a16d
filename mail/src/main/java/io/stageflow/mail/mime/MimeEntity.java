package io.stageflow.mail.mime;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A message or a part, with its byte offsets in the message.
 *
 * @param lineCount valid for text and for attached messages
 * @param fields the raw values of the fields that ENVELOPE and BODYSTRUCTURE use, by lower-case name
 * @param children the parts of a multipart, or an attached message
 */
public record MimeEntity(
        long headerStart,
        long bodyStart,
        long bodyEnd,
        long lineCount,
        String mediaType,
        Map<String, String> fields,
        List<MimeEntity> children) {
    public boolean isMultipart() {
        return mediaType.startsWith("multipart/");
    }

    public boolean isMessage() {
        return mediaType.equals(ContentFields.MESSAGE_TYPE);
    }

    /** Returns the part of this message that {@code path} names (RFC 3501 6.4.5), or null. */
    public @Nullable MimeEntity findPart(List<Long> path) {
        MimeEntity part = this;
        List<MimeEntity> numberedParts = listMessageParts();
        for (long number : path) {
            if (number > numberedParts.size()) {
                return null;
            }
            part = numberedParts.get((int) number - 1);
            numberedParts = part.isMessage()
                    ? part.children.getFirst().listMessageParts()
                    : part.isMultipart() ? part.children : List.of();
        }
        return part;
    }

    private List<MimeEntity> listMessageParts() {
        return isMultipart() ? children : List.of(this);
    }
}

package io.stageflow.mail.mime;

/**
 * A leaf part. {@code mediaType} and {@code charsetName} are in lower case; {@code fileName} is decoded. An absent
 * value is empty.
 */
public record MimePart(
        String mediaType,
        String charsetName,
        TransferEncoding transferEncoding,
        LineFolding lineFolding,
        String fileName) {
    static final MimePart PLAIN_TEXT = new MimePart("text/plain", "", TransferEncoding.IDENTITY, LineFolding.NONE, "");

    /** The values of Content-Transfer-Encoding that differ in their decoding. */
    public enum TransferEncoding {
        IDENTITY,
        QUOTED_PRINTABLE,
        BASE64
    }

    /** The ways in which a text format breaks lines inside words. */
    public enum LineFolding {
        NONE,
        /** Plain text with format=flowed and delsp=yes. */
        FLOWED,
        /** The lines of iCalendar and vCard. */
        CONTENT_LINES
    }

    /** Whether the part is read as text. A container is a leaf only if its structure could not be parsed. */
    public boolean isText() {
        return mediaType.startsWith("text/") || mediaType.startsWith("message/") || mediaType.startsWith("multipart/");
    }
}

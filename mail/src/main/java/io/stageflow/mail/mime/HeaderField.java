package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

/** A header field in the parser's buffer. Its value is decoded on request. */
public final class HeaderField {
    private final String name;
    private final byte[] bytes;
    private final int nameStart;
    private final int valueStart;
    private final int valueEnd;
    private final boolean isTopLevel;
    private final boolean followsByteOrderMark;

    HeaderField(
            String name,
            byte[] bytes,
            int nameStart,
            int valueStart,
            int valueEnd,
            boolean isTopLevel,
            boolean followsByteOrderMark) {
        this.name = name;
        this.bytes = bytes;
        this.nameStart = nameStart;
        this.valueStart = valueStart;
        this.valueEnd = valueEnd;
        this.isTopLevel = isTopLevel;
        this.followsByteOrderMark = followsByteOrderMark;
    }

    /** Returns the name in lower case. */
    public String getName() {
        return name;
    }

    /** Whether the field belongs to the message itself, not to a part or an attached message. */
    public boolean isTopLevel() {
        return isTopLevel;
    }

    /** Whether the field's line starts with a byte order mark, which its raw bytes omit. */
    boolean followsByteOrderMark() {
        return followsByteOrderMark;
    }

    /** Returns the length of the whole field as it was sent. */
    public int getRawLength() {
        return valueEnd - nameStart;
    }

    public void copyRawBytes(byte[] target, int offset) {
        System.arraycopy(bytes, nameStart, target, offset, getRawLength());
    }

    /** Whether the field has no 8-bit byte and no encoded word, so that decoding changes only its white space. */
    public boolean isPlainAscii() {
        return ByteSearch.isPlainAscii(bytes, nameStart, valueEnd);
    }

    /** Returns the unfolded and trimmed value, with its 8-bit bytes and encoded words (RFC 2047) decoded. */
    public String decodeValue() {
        return isPlainAscii() ? getRawValue() : EncodedWords.decodeText(getRawValue());
    }

    /** Returns the unfolded and trimmed value, with one character per byte. */
    String getRawValue() {
        int start = valueStart;
        int end = valueEnd;
        while (start < end && InputWindow.isWhitespace(bytes[start])) {
            start++;
        }
        while (start < end && InputWindow.isWhitespace(bytes[end - 1])) {
            end--;
        }
        String value = new String(bytes, start, end - start, ISO_8859_1);
        return value.indexOf('\n') < 0 ? value : value.replace("\r\n", "").replace("\n", "");
    }
}

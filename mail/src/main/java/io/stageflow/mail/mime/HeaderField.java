package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;
import org.apache.james.mime4j.codec.DecodeMonitor;
import org.apache.james.mime4j.codec.DecoderUtil;

/** A header field in the parser's buffer. Its value is decoded on request. */
public final class HeaderField {
    // The charset name, and the language that RFC 2231 allows after it.
    private static final Pattern ENCODED_WORD_START =
            Pattern.compile("=\\?([\\w.:-]++)(?:\\*[\\w-]++)?(?=\\?[BbQq]\\?[^?]*+\\?=)");

    private final String name;
    private final byte[] bytes;
    private final int nameStart;
    private final int valueStart;
    private final int valueEnd;
    private final boolean isTopLevel;

    HeaderField(String name, byte[] bytes, int nameStart, int valueStart, int valueEnd, boolean isTopLevel) {
        this.name = name;
        this.bytes = bytes;
        this.nameStart = nameStart;
        this.valueStart = valueStart;
        this.valueEnd = valueEnd;
        this.isTopLevel = isTopLevel;
    }

    /** Returns the name in lower case. */
    public String getName() {
        return name;
    }

    /** Whether the field belongs to the message itself, not to a part or an attached message. */
    public boolean isTopLevel() {
        return isTopLevel;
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

    public String decodeValue() {
        return decodeValue(bytes, valueStart, valueEnd);
    }

    /** Unfolds and trims a field value, and decodes its 8-bit bytes and encoded words (RFC 2047). */
    public static String decodeValue(byte[] bytes, int start, int end) {
        return decodeEncodedWords(unfoldValue(bytes, start, end));
    }

    static String decodeEncodedWords(String value) {
        if (!value.contains("=?")) {
            return value;
        }
        String normalized = ENCODED_WORD_START
                .matcher(value)
                .replaceAll(
                        match -> "=?" + TextDecoder.findCharset(match.group(1)).name());
        return DecoderUtil.decodeEncodedWords(normalized, DecodeMonitor.SILENT, UTF_8);
    }

    String unfoldValue() {
        return unfoldValue(bytes, valueStart, valueEnd);
    }

    private static String unfoldValue(byte[] bytes, int start, int end) {
        while (start < end && InputWindow.isWhitespace(bytes[start])) {
            start++;
        }
        while (start < end && InputWindow.isWhitespace(bytes[end - 1])) {
            end--;
        }
        String value = TextDecoder.decodeUndeclared(bytes, start, end - start);
        return value.indexOf('\n') < 0 ? value : value.replace("\r\n", "").replace("\n", "");
    }
}

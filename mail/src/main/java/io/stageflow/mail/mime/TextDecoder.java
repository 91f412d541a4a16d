package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An incremental charset decoder. Text without a usable charset is UTF-8. A byte that is invalid in its charset is read
 * as windows-1252, the usual real charset of mislabelled mail.
 */
final class TextDecoder {
    private static final Charset WINDOWS_1252 = Charset.forName("windows-1252");
    private static final String WINDOWS_1252_CHARACTERS = IntStream.range(0, 256)
            .mapToObj(value -> new String(new byte[] {(byte) value}, WINDOWS_1252))
            .collect(Collectors.joining());
    // Charset.forName searches the class path for each unknown name, which takes milliseconds.
    private static final Map<String, Charset> CHARSETS_BY_NAME = indexCharsets();
    private static final int MAX_PENDING_BYTES = 32;

    private final ByteBuffer input = ByteBuffer.allocate(PartDecoder.CHUNK_SIZE + MAX_PENDING_BYTES);
    private final CharBuffer output = CharBuffer.allocate(2 * input.capacity());
    private CharsetDecoder decoder = UTF_8.newDecoder();

    /** Returns the superset that senders mean by a charset name, as in the WHATWG Encoding Standard. */
    static Charset findCharset(String name) {
        Charset charset = CHARSETS_BY_NAME.getOrDefault(name.toLowerCase(Locale.ROOT), UTF_8);
        return switch (charset.name()) {
            case "US-ASCII" -> UTF_8;
            case "ISO-8859-1" -> WINDOWS_1252;
            case "GB2312", "GBK" -> Charset.forName("GB18030");
            case "EUC-KR" -> Charset.forName("x-windows-949");
            case "Shift_JIS" -> Charset.forName("windows-31j");
            default -> charset;
        };
    }

    static char decodeWindows1252(int value) {
        return WINDOWS_1252_CHARACTERS.charAt(value & 0xff);
    }

    static String decodeUndeclared(byte[] bytes, int offset, int length) {
        String text = new String(bytes, offset, length, UTF_8);
        if (text.indexOf(0xfffd) < 0) {
            return text;
        }
        CharBuffer characters = CharBuffer.allocate(length);
        decodeBuffer(UTF_8.newDecoder(), ByteBuffer.wrap(bytes, offset, length), characters, true);
        return characters.flip().toString();
    }

    void startText(String charsetName) {
        decoder = findCharset(charsetName).newDecoder();
        input.clear();
    }

    void decodeChunk(byte[] bytes, int offset, int length, MimeHandler handler) {
        input.put(bytes, offset, length);
        emitText(handler, false);
    }

    void endText(MimeHandler handler) {
        if (input.position() > 0) {
            emitText(handler, true);
        }
    }

    private static Map<String, Charset> indexCharsets() {
        Map<String, Charset> charsets = new HashMap<>();
        Charset.availableCharsets().forEach((name, charset) -> {
            charsets.put(name.toLowerCase(Locale.ROOT), charset);
            charset.aliases().forEach(alias -> charsets.put(alias.toLowerCase(Locale.ROOT), charset));
        });
        return charsets;
    }

    private void emitText(MimeHandler handler, boolean isEndOfInput) {
        decodeBuffer(decoder, input.flip(), output.clear(), isEndOfInput);
        input.compact();
        handler.onText(output.array(), 0, output.position());
    }

    private static void decodeBuffer(
            CharsetDecoder decoder, ByteBuffer input, CharBuffer output, boolean isEndOfInput) {
        while (decoder.decode(input, output, isEndOfInput).isError() && input.hasRemaining()) {
            output.put(decodeWindows1252(input.get()));
        }
    }
}

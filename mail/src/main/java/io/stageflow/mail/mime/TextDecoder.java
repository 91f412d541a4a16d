package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    private static final char REPLACEMENT_CHARACTER = 0xfffd;
    private static final int MAX_PENDING_BYTES = 32;
    /** HTML declares its charset within this many bytes. */
    private static final int HTML_PREFIX_BYTES = 1024;

    private static final Pattern META_CHARSET =
            Pattern.compile("(?i)<meta\\s[^<>]*?charset\\s*+=[\\s\"']*+((?!utf-16|unicode)[\\w.:-]++)");

    private final ByteBuffer input =
            ByteBuffer.allocate(HTML_PREFIX_BYTES + PartDecoder.CHUNK_SIZE + MAX_PENDING_BYTES);
    private final CharBuffer output = CharBuffer.allocate(2 * PartDecoder.CHUNK_SIZE);
    private CharsetDecoder decoder = UTF_8.newDecoder();
    private boolean awaitsMetaElement;

    static char decodeWindows1252(int value) {
        return WINDOWS_1252_CHARACTERS.charAt(value & 0xff);
    }

    static String decodeBytes(byte[] bytes, Charset charset) {
        String text = new String(bytes, charset);
        if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
            return text;
        }
        CharBuffer characters = CharBuffer.allocate(2 * bytes.length);
        decodeBuffer(charset.newDecoder(), ByteBuffer.wrap(bytes), characters, true);
        return characters.flip().toString();
    }

    void startText(MimePart part) {
        decoder = CharsetLabels.findCharset(part.charsetName()).newDecoder();
        awaitsMetaElement = part.charsetName().isEmpty() && part.mediaType().equals("text/html");
        input.clear();
    }

    void decodeChunk(byte[] bytes, int offset, int length, MimeHandler handler) {
        input.put(bytes, offset, length);
        if (!awaitsMetaElement || input.position() >= HTML_PREFIX_BYTES) {
            emitText(handler, false);
        }
    }

    void endText(MimeHandler handler) {
        if (input.position() > 0) {
            emitText(handler, true);
        }
    }

    private void applyMetaElement() {
        awaitsMetaElement = false;
        String prefix = new String(input.array(), 0, Math.min(input.position(), HTML_PREFIX_BYTES), ISO_8859_1);
        Matcher element = META_CHARSET.matcher(prefix);
        for (int index = prefix.indexOf('<'); index >= 0; index = prefix.indexOf('<', index + 1)) {
            if (element.region(index, prefix.length()).lookingAt()) {
                decoder = CharsetLabels.findCharset(element.group(1)).newDecoder();
                return;
            }
        }
    }

    private void emitText(MimeHandler handler, boolean isEndOfInput) {
        if (awaitsMetaElement) {
            applyMetaElement();
        }
        decodeBuffer(decoder, input.flip(), output.clear(), isEndOfInput);
        input.compact();
        handler.onText(output.array(), 0, output.position());
    }

    private static void decodeBuffer(
            CharsetDecoder decoder, ByteBuffer input, CharBuffer output, boolean isEndOfInput) {
        for (CoderResult result = decoder.decode(input, output, isEndOfInput);
                result.isError() && input.hasRemaining();
                result = decoder.decode(input, output, isEndOfInput)) {
            if (result.isUnmappable()) {
                // Skipping only a part of the character would misalign the following ones.
                input.position(Math.min(input.limit(), input.position() + result.length()));
                output.put(REPLACEMENT_CHARACTER);
            } else {
                output.put(decodeWindows1252(input.get()));
            }
        }
    }
}

package io.stageflow.mail.mime;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;

/**
 * A piece of HTML, with a copy of one ASCII byte per character that is searched eight characters at a time. Most
 * searches end within 30 characters, where {@code String.indexOf} is slower (journal/text-scanning.md). Not
 * thread-safe.
 */
final class MarkupText {
    /** After a character that the vectorized encoder rejects, this many are converted one by one. */
    private static final int SCALAR_RUN_LENGTH = 64;

    private final byte[] bytes;
    private final ByteBuffer bytesView;
    private final CharsetEncoder encoder = StandardCharsets.US_ASCII.newEncoder();
    private char[] text = {};
    private int end;

    MarkupText(int maxLength) {
        bytes = new byte[maxLength + 2 * Long.BYTES];
        bytesView = ByteBuffer.wrap(bytes);
    }

    /** The other methods take indexes into {@code newText}, from {@code start} to {@code newEnd}. */
    void loadText(char[] newText, int start, int newEnd) {
        text = newText;
        end = newEnd;
        for (int index = start; index < end; ) {
            encoder.encode(CharBuffer.wrap(text, index, end - index), bytesView.position(index), false);
            index = bytesView.position();
            for (int runEnd = Math.min(end, index + SCALAR_RUN_LENGTH); index < runEnd; index++) {
                bytes[index] = (byte) Math.min(text[index], 0x7f);
            }
        }
        // These sentinels end a tag name and every search for two characters.
        bytes[end] = '&';
        bytes[end + 1] = '>';
    }

    /** Returns the index of the first ASCII {@code character} from {@code start} on, or the end. */
    int findCharacter(int start, char character) {
        return ByteSearch.findByte(bytes, start, end, character);
    }

    /** Returns the index of the first tag or entity from {@code start} on, or the end. */
    int findMarkup(int start) {
        return ByteSearch.findEitherByte(bytes, start, '<', '&');
    }

    /** Classifies the tag whose opening bracket precedes {@code start}. */
    HtmlTag classifyTag(int start) {
        return HtmlTag.classifyName(ByteSearch.readWord(bytes, start + (bytes[start] == '/' ? 1 : 0)));
    }

    /** Returns the index of the first {@code >} outside a quoted value, or at least the end. */
    int findTagEnd(int start) {
        int index = ByteSearch.findEitherByte(bytes, start, '>', '\'');
        return index < end && (bytes[index] == '\'' || mayEndInValue(start, index)) ? skipAttributes(start) : index;
    }

    /** Returns the value of the attribute {@code name} in {@code [tagStart, tagEnd)}, or an empty string. */
    String findAttribute(int tagStart, int tagEnd, String name) {
        int equalsIndex = ByteSearch.findByte(bytes, tagStart, tagEnd, '=');
        while (equalsIndex < tagEnd) {
            int nameEnd = equalsIndex;
            while (nameEnd > tagStart && text[nameEnd - 1] <= ' ') {
                nameEnd--;
            }
            int valueStart = equalsIndex + 1;
            while (valueStart < tagEnd && text[valueStart] <= ' ') {
                valueStart++;
            }
            int valueEnd = valueStart;
            if (valueStart < tagEnd && isQuote(text[valueStart])) {
                valueEnd = ByteSearch.findByte(bytes, valueStart + 1, tagEnd, text[valueStart]);
                valueStart++;
            } else {
                while (valueEnd < tagEnd && text[valueEnd] > ' ') {
                    valueEnd++;
                }
            }
            int nameStart = nameEnd - name.length();
            if (nameStart > tagStart && text[nameStart - 1] <= '\'' && matchesName(nameStart, name)) {
                return new String(text, valueStart, valueEnd - valueStart).strip();
            }
            equalsIndex = ByteSearch.findByte(bytes, valueEnd, tagEnd, '=');
        }
        return "";
    }

    /** Whether the last double quote in {@code [start, bracketIndex)} can open a value. */
    private boolean mayEndInValue(int start, int bracketIndex) {
        for (int index = bracketIndex - 1; index >= start; index--) {
            if (bytes[index] == '"') {
                return text[index - 1] == '=' || text[index - 1] <= ' ';
            }
        }
        return false;
    }

    /** Like {@link #findTagEnd}, but reads every attribute. */
    private int skipAttributes(int start) {
        int index = ByteSearch.findEitherByte(bytes, start, '>', '=');
        while (index < end && text[index] == '=') {
            do {
                index++;
            } while (index < end && text[index] <= ' ');
            if (index < end && isQuote(text[index])) {
                index = findCharacter(index + 1, text[index]);
            }
            index = ByteSearch.findEitherByte(bytes, index, '>', '=');
        }
        return index;
    }

    private boolean matchesName(int start, String lowerCaseName) {
        for (int index = 0; index < lowerCaseName.length(); index++) {
            if ((text[start + index] | 0x20) != lowerCaseName.charAt(index)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isQuote(char character) {
        return character == '"' || character == '\'';
    }
}

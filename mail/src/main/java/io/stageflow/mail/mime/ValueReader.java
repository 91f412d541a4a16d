package io.stageflow.mail.mime;

import java.util.regex.Pattern;

/** A position in the value of a structured header field (RFC 5322 3.2). It accepts any input. */
public final class ValueReader {
    /** A token of RFC 2045 and an equals sign that does not start an encoded word. */
    private static final Pattern PARAMETER_START = Pattern.compile("[!#-'*+.0-9A-Z^-~-]++=(?!\\?)");

    private final String text;
    private int position;

    ValueReader(String text) {
        this.text = text;
    }

    /** Returns {@code text} with a space in place of each comment. */
    public static String removeComments(String text) {
        ValueReader reader = new ValueReader(text);
        StringBuilder result = new StringBuilder();
        while (reader.hasRemaining()) {
            if (reader.acceptCharacter('(')) {
                reader.readEnclosed('(', ')');
                result.append(' ');
            } else {
                result.append(reader.readCharacter());
            }
        }
        return result.toString();
    }

    boolean hasRemaining() {
        return position < text.length();
    }

    char readCharacter() {
        return text.charAt(position++);
    }

    boolean acceptCharacter(char expected) {
        boolean isPresent = hasRemaining() && text.charAt(position) == expected;
        position += isPresent ? 1 : 0;
        return isPresent;
    }

    /**
     * After an {@code opening} character, reads past the matching {@code closing} one and returns the unescaped
     * content.
     */
    String readEnclosed(char opening, char closing) {
        StringBuilder content = new StringBuilder();
        for (int depth = 1; hasRemaining(); ) {
            char character = readCharacter();
            depth += character == closing ? -1 : character == opening ? 1 : 0;
            if (depth == 0) {
                break;
            }
            // Senders do not escape the backslashes of Windows paths.
            boolean isEscape = character == '\\' && hasRemaining() && !Character.isLetterOrDigit(text.charAt(position));
            content.append(isEscape ? readCharacter() : character);
        }
        return content.toString();
    }

    /**
     * Reads up to a semicolon or {@code delimiter}. The result has no quotes, and one space for the white space and
     * comments between two words. With the delimiter {@code ;}, it also ends before a word that starts a parameter.
     */
    String readWords(char delimiter) {
        StringBuilder words = new StringBuilder();
        boolean followsSpace = false;
        while (hasRemaining() && text.charAt(position) != ';' && text.charAt(position) != delimiter) {
            if (delimiter == ';'
                    && followsSpace
                    && !words.isEmpty()
                    && PARAMETER_START
                            .matcher(text)
                            .region(position, text.length())
                            .lookingAt()) {
                break;
            }
            char character = readCharacter();
            boolean isSpace = character == ' ' || character == '\t' || character == '(';
            if (followsSpace && !isSpace && !words.isEmpty()) {
                words.append(' ');
            }
            followsSpace = isSpace;
            switch (character) {
                case '(' -> readEnclosed('(', ')');
                case '"' -> words.append(readEnclosed('"', '"'));
                case ' ', '\t' -> {}
                default -> words.append(character);
            }
        }
        return words.toString();
    }
}

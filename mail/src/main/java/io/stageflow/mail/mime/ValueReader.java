package io.stageflow.mail.mime;

/** A position in the value of a structured header field (RFC 5322 3.2). It accepts any input. */
final class ValueReader {
    private final String text;
    private int position;

    ValueReader(String text) {
        this.text = text;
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
     * comments between two words.
     */
    String readWords(char delimiter) {
        StringBuilder words = new StringBuilder();
        boolean followsSpace = false;
        while (hasRemaining() && text.charAt(position) != ';' && text.charAt(position) != delimiter) {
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

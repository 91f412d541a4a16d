package io.stageflow.mail.imap;

import static io.stageflow.mail.imap.ImapSyntax.formatString;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts an address list of RFC 5322 to its ENVELOPE form. Unlike a library parser, it keeps encoded words and 8-bit
 * bytes as they are, and it accepts any input.
 */
final class AddressFormatter {
    private final String text;
    private final StringBuilder formatted = new StringBuilder();
    private final StringBuilder phrase = new StringBuilder();
    private int position;
    private @Nullable String angleAddress;
    private @Nullable String comment;
    private boolean isInGroup;

    private AddressFormatter(String text) {
        this.text = text;
    }

    static String formatAddresses(String text) {
        AddressFormatter formatter = new AddressFormatter(text);
        while (formatter.position < text.length()) {
            formatter.readElement();
        }
        formatter.endGroup();
        return formatter.formatted.isEmpty() ? "NIL" : "(" + formatter.formatted + ")";
    }

    private void readElement() {
        char character = text.charAt(position++);
        switch (character) {
            case '"' -> phrase.append(readEnclosed('"', '"'));
            case '(' -> comment = readEnclosed('(', ')');
            case '<' -> angleAddress = readEnclosed('<', '>').replaceAll("\\([^()]*+\\)|\"", "");
            case ',' -> endAddress();
            case ';' -> endGroup();
            case ':' -> {
                if (!isInGroup) {
                    appendAddress(null, null, phrase.toString().trim(), null);
                    isInGroup = true;
                }
            }
            case ' ', '\t' -> phrase.append(phrase.isEmpty() || phrase.charAt(phrase.length() - 1) == ' ' ? "" : " ");
            default -> phrase.append(character);
        }
    }

    private String readEnclosed(char opening, char closing) {
        StringBuilder content = new StringBuilder();
        for (int depth = 1; position < text.length(); ) {
            char character = text.charAt(position++);
            depth += character == closing ? -1 : character == opening ? 1 : 0;
            if (depth == 0) {
                break;
            }
            content.append(character == '\\' && position < text.length() ? text.charAt(position++) : character);
        }
        return content.toString();
    }

    private void endAddress() {
        String displayName = phrase.toString().trim();
        if (angleAddress == null && displayName.isEmpty()) {
            return;
        }
        String address = angleAddress == null ? displayName : angleAddress.trim();
        int routeEnd = address.startsWith("@") ? address.indexOf(':') : -1;
        int atIndex = address.lastIndexOf('@') > routeEnd ? address.lastIndexOf('@') : address.length();
        appendAddress(
                angleAddress == null || displayName.isEmpty() ? comment : displayName,
                routeEnd < 0 ? null : address.substring(0, routeEnd),
                address.substring(routeEnd + 1, atIndex).trim(),
                address.substring(Math.min(atIndex + 1, address.length())).trim());
    }

    private void endGroup() {
        endAddress();
        if (isInGroup) {
            appendAddress(null, null, null, null);
            isInGroup = false;
        }
    }

    private void appendAddress(
            @Nullable String name, @Nullable String route, @Nullable String localPart, @Nullable String domain) {
        formatted.append(ImapSyntax.formatList(
                Stream.of(formatString(name), formatString(route), formatString(localPart), formatString(domain))));
        phrase.setLength(0);
        angleAddress = null;
        comment = null;
    }
}

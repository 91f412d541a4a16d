package io.stageflow.mail.mime;

import java.util.ArrayDeque;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads an address list of RFC 5322, one address at a time. Unlike a library parser, it keeps encoded words and 8-bit
 * bytes as they are, and it accepts any input.
 */
public final class AddressParser {
    /** As in ENVELOPE: a group starts with an address without a domain, and ends with one without any value. */
    public record Address(
            @Nullable String name,
            @Nullable String route,
            @Nullable String localPart,
            @Nullable String domain) {}

    private static final Pattern COMMENT_OR_QUOTE = Pattern.compile("\\([^()]*+\\)|\"");

    private final ValueReader reader;
    private final ArrayDeque<Address> parsed = new ArrayDeque<>(2);
    private final StringBuilder phrase = new StringBuilder();
    private @Nullable String angleAddress;
    private @Nullable String comment;
    private boolean isInGroup;

    public AddressParser(String text) {
        reader = new ValueReader(text);
    }

    /** Returns null at the end of the list. */
    public @Nullable Address readAddress() {
        while (parsed.isEmpty() && reader.hasRemaining()) {
            readElement();
        }
        if (parsed.isEmpty()) {
            endGroup();
        }
        return parsed.poll();
    }

    private void readElement() {
        char character = reader.readCharacter();
        switch (character) {
            case '"' -> phrase.append(reader.readEnclosed('"', '"'));
            case '(' -> comment = reader.readEnclosed('(', ')');
            case '<' -> angleAddress = removeCommentsAndQuotes(reader.readEnclosed('<', '>'));
            case '[' -> {
                boolean isDomainLiteral = !phrase.isEmpty() && phrase.charAt(phrase.length() - 1) == '@';
                phrase.append(character).append(isDomainLiteral ? reader.readEnclosed('[', ']') + ']' : "");
            }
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

    private static String removeCommentsAndQuotes(String text) {
        return text.indexOf('(') < 0 && text.indexOf('"') < 0
                ? text
                : COMMENT_OR_QUOTE.matcher(text).replaceAll("");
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
        parsed.add(new Address(name, route, localPart, domain));
        phrase.setLength(0);
        angleAddress = null;
        comment = null;
    }
}

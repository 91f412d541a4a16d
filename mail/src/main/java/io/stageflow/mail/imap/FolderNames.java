package io.stageflow.mail.imap;

import io.stageflow.mail.mailbox.Folders;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The syntax of folder names and of LIST patterns. */
final class FolderNames {
    private static final String INBOX = Folders.INBOX.getName();
    /** Printable ASCII in modified UTF-7, without wildcards. */
    private static final Pattern VALID_NAME = Pattern.compile("(?:[ -~&&[^&%*]]|&[A-Za-z0-9+,]*+-)++");

    private FolderNames() {}

    static String normalizeInbox(String name) {
        return (name + "/").regionMatches(true, 0, INBOX + "/", 0, INBOX.length() + 1)
                ? INBOX + name.substring(INBOX.length())
                : name;
    }

    /** Returns {@code name} without a trailing delimiter. */
    static String validateName(String name) {
        String trimmed = name.endsWith("/") ? name.substring(0, name.length() - 1) : name;
        if (trimmed.length() > Folders.MAX_NAME_LENGTH
                || !VALID_NAME.matcher(trimmed).matches()
                || ("/" + trimmed + "/").contains("//")) {
            throw ImapException.createNo("[CANNOT] A name has at most " + Folders.MAX_NAME_LENGTH
                    + " characters of modified UTF-7, no wildcard and no empty level");
        }
        return trimmed;
    }

    static List<String> listAncestors(String name) {
        return IntStream.range(0, name.length())
                .filter(index -> name.charAt(index) == '/')
                .mapToObj(index -> name.substring(0, index))
                .toList();
    }

    /** Matches without backtracking: {@code *} stands for any text, and {@code %} for any text within one level. */
    static boolean matchesPattern(String name, String pattern) {
        int inboxLength = (name + "/").startsWith(INBOX + "/") ? INBOX.length() : 0;
        BitSet prefixLengths = new BitSet();
        prefixLengths.set(0);
        for (int index = 0; index < pattern.length() && !prefixLengths.isEmpty(); index++) {
            char symbol = pattern.charAt(index);
            BitSet previousLengths = (BitSet) prefixLengths.clone();
            if (symbol != '*' && symbol != '%') {
                prefixLengths.clear();
            }
            for (int length = 0; length < name.length(); length++) {
                boolean isExtended = switch (symbol) {
                    case '*' -> prefixLengths.get(length);
                    case '%' -> prefixLengths.get(length) && name.charAt(length) != '/';
                    default ->
                        previousLengths.get(length)
                                && name.charAt(length)
                                        == (length < inboxLength ? Character.toUpperCase(symbol) : symbol);
                };
                if (isExtended) {
                    prefixLengths.set(length + 1);
                }
            }
        }
        return prefixLengths.get(name.length());
    }
}

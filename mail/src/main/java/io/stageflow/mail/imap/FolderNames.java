package io.stageflow.mail.imap;

import io.stageflow.mail.mailbox.Folders;
import java.util.regex.Pattern;

/** The syntax of folder names and of LIST patterns. */
final class FolderNames {
    private static final String INBOX = Folders.INBOX.getName();
    /** Printable ASCII in modified UTF-7. */
    private static final Pattern VALID_NAME = Pattern.compile("(?:[ -~&&[^&]]|&[A-Za-z0-9+,]*+-)++");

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
                    + " characters of modified UTF-7 and no empty level");
        }
        return trimmed;
    }
}

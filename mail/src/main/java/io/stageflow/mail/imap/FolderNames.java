package io.stageflow.mail.imap;

import io.stageflow.mail.mailbox.Folders;

/** Converts between the folder names of clients, which use {@code delimiter}, and stored names, which use a slash. */
record FolderNames(char delimiter) {
    String parseName(String clientName) {
        return Folders.normalizeInbox(swapDelimiters(clientName));
    }

    String formatName(String storedName) {
        return ImapSyntax.formatString(swapDelimiters(storedName));
    }

    String formatDelimiter() {
        return formatName("/");
    }

    String swapDelimiters(String name) {
        return Folders.swapDelimiters(name, delimiter);
    }

    /** Returns the stored {@code name} without a trailing delimiter. */
    static String validateName(String name) {
        String trimmed = name.endsWith("/") ? name.substring(0, name.length() - 1) : name;
        if (!Folders.isValidName(trimmed)) {
            throw ImapException.createNo("[CANNOT] A name has at most " + Folders.MAX_NAME_LENGTH
                    + " characters of modified UTF-7 and no empty level");
        }
        return trimmed;
    }
}

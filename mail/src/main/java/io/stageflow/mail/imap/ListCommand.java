package io.stageflow.mail.imap;

import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.net.TimeSlice;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** LIST and LSUB. Their time is linear in the names and the response, and they hold only the names. */
record ListCommand(ImapConnection connection, MailboxClient client, FolderNames folderNames, String command) {
    private static final int NAME_OVERHEAD_BYTES = 100;

    /** The special-use attributes of top-level folders, by lower-case name. */
    private static final Map<String, String> SPECIAL_USES = Map.of(
            "junk", "\\Junk", "sent", "\\Sent", "drafts", "\\Drafts", "trash", "\\Trash", "archive", "\\Archive");

    void listFolders(CommandReader reader) throws IOException {
        boolean isSpecialUseOnly = reader.peekCharacter() == '(' && readOptions(reader);
        String reference = reader.readString();
        String pattern = reader.readString();
        if (reader.acceptKeyword("RETURN")) {
            readOptions(reader);
        }
        reader.expectEnd();
        if (reference.length() + pattern.length() > Folders.MAX_NAME_LENGTH + 2) {
            throw ImapException.createBad("The pattern is longer than any name");
        }
        if (pattern.isEmpty() && isList()) {
            writeEntry("", "\\Noselect");
        } else {
            writeMatches(
                    readNames(), new ListPattern(folderNames.swapDelimiters(reference + pattern)), isSpecialUseOnly);
        }
    }

    private boolean isList() {
        return command.equals("LIST");
    }

    private NavigableSet<String> readNames() {
        long nameCount = client.countNames();
        // The reply, the catalog that is parsed from it, and the sorted names.
        reserveMemory(nameCount * (3 * Folders.MAX_NAME_LENGTH + NAME_OVERHEAD_BYTES));
        FolderCatalog catalog = client.readCatalog();
        reserveMemory(2L * catalog.getSerializedSize() + nameCount * NAME_OVERHEAD_BYTES);
        return new TreeSet<>(
                isList()
                        ? Folders.listFolders(catalog).stream()
                                .map(FolderEntry::getName)
                                .toList()
                        : Folders.listSubscriptions(catalog));
    }

    private void reserveMemory(long sizeBytes) {
        connection.reserveCommandMemory(Math.max(0, sizeBytes - SessionMemory.UNRESERVED_BYTES));
    }

    private void writeMatches(NavigableSet<String> names, ListPattern pattern, boolean isSpecialUseOnly)
            throws IOException {
        char[] previousDescendant = {};
        for (String name : names) {
            BitSet matchingLengths = pattern.matchPrefixes(name);
            boolean isMatch = matchingLengths.get(name.length());
            // LSUB names an unsubscribed parent only in place of a child that the pattern excludes.
            if (!isSpecialUseOnly && (isList() || !isMatch)) {
                // The descendants of a name are adjacent, so the ancestors within the common prefix are already
                // written.
                char[] descendant = name.toCharArray();
                for (int length = name.indexOf('/', Arrays.mismatch(previousDescendant, descendant));
                        length >= 0;
                        length = name.indexOf('/', length + 1)) {
                    if (matchingLengths.get(length) && !names.contains(name.substring(0, length))) {
                        writeEntry(name.substring(0, length), "\\Noselect", isList() ? "\\HasChildren" : "");
                    }
                }
                previousDescendant = descendant;
            }
            String specialUse = SPECIAL_USES.getOrDefault(name.toLowerCase(Locale.ROOT), "");
            if (isMatch && !(isSpecialUseOnly && specialUse.isEmpty())) {
                writeEntry(
                        name,
                        !isList() ? "" : hasChildren(names, name) ? "\\HasChildren" : "\\HasNoChildren",
                        specialUse);
            }
            TimeSlice.yieldIfExpired();
        }
    }

    private static boolean hasChildren(NavigableSet<String> names, String name) {
        String nextName = names.ceiling(name + "/");
        return nextName != null && nextName.startsWith(name + "/");
    }

    /** Omits empty {@code attributes}. */
    private void writeEntry(String name, String... attributes) throws IOException {
        connection.writeLine("* " + command + " "
                + ImapSyntax.formatList(Stream.of(attributes).filter(attribute -> !attribute.isEmpty())) + " "
                + folderNames.formatDelimiter() + " "
                + folderNames.formatName(name));
    }

    /** Returns whether the option SPECIAL-USE is given. */
    private static boolean readOptions(CommandReader reader) throws IOException {
        List<String> options = reader.readList(reader::readKeyword);
        if (!options.stream().allMatch("SPECIAL-USE"::equals)) {
            throw ImapException.createBad("The only LIST option is SPECIAL-USE");
        }
        return !options.isEmpty();
    }
}

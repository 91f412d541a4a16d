package io.stageflow.mail.imap;

import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.SpecialUses;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.net.TimeSlice;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.MailboxReply;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * LIST, with the options of RFC 5258, 5819 and 6154, and LSUB. Their time is linear in the names and the response, and
 * they hold only the names.
 */
final class ListCommand {
    private static final int MAX_PATTERN_COUNT = 64;
    private static final int NAME_OVERHEAD_BYTES = 100;

    private final ImapConnection connection;
    private final MailboxClient client;
    private final FolderNames folderNames;
    private final StatusCommand status;
    private final String command;
    private final List<String> selectionOptions;
    private final List<String> patternTexts;
    private final NavigableSet<String> folders = new TreeSet<>();
    private final NavigableSet<String> subscriptions = new TreeSet<>();
    private Map<String, String> specialUsesByName = Map.of();
    private boolean returnsSubscribed;
    private List<String> statusItems = List.of();

    ListCommand(StatusCommand status, String command, CommandReader reader) throws IOException {
        this.connection = status.connection();
        this.client = status.client();
        this.folderNames = status.settings().getFolderNames();
        this.status = status;
        this.command = command;
        selectionOptions = reader.peekCharacter() == '(' ? readSelectionOptions(reader) : List.of();
        returnsSubscribed = selectionOptions.contains("SUBSCRIBED");
        String reference = reader.readString();
        List<String> patterns = reader.readList(reader::readString);
        if (reader.acceptKeyword("RETURN")) {
            reader.readList(() -> readReturnOption(reader));
        }
        reader.expectEnd();
        if (patterns.size() > MAX_PATTERN_COUNT) {
            throw ImapException.createBad("[LIMIT] A LIST has at most " + MAX_PATTERN_COUNT + " patterns");
        }
        if (patterns.stream()
                .anyMatch(pattern -> reference.length() + pattern.length() > Folders.MAX_NAME_LENGTH + 2)) {
            throw ImapException.createBad("The pattern is longer than any name");
        }
        patternTexts = isList() && patterns.equals(List.of(""))
                ? List.of()
                : patterns.stream()
                        .map(pattern -> folderNames.swapDelimiters(reference + pattern))
                        .toList();
    }

    private static List<String> readSelectionOptions(CommandReader reader) throws IOException {
        List<String> options = reader.readList(reader::readKeyword);
        if (!Set.of("SUBSCRIBED", "SPECIAL-USE", "REMOTE", "RECURSIVEMATCH").containsAll(options)) {
            throw ImapException.createBad("The selection option is unknown");
        }
        if (options.contains("RECURSIVEMATCH") && !options.contains("SUBSCRIBED")) {
            throw ImapException.createBad("RECURSIVEMATCH needs SUBSCRIBED");
        }
        return options;
    }

    private String readReturnOption(CommandReader reader) throws IOException {
        String option = reader.readKeyword();
        switch (option) {
            case "SUBSCRIBED" -> returnsSubscribed = true;
            case "STATUS" -> statusItems = status.readItems(reader);
            case "CHILDREN", "SPECIAL-USE" -> {} // Every response has these attributes.
            default -> throw ImapException.createBad("The return option is unknown");
        }
        return option;
    }

    void listFolders() throws IOException {
        if (patternTexts.isEmpty()) {
            writeEntry("", Stream.of("\\Noselect"), "");
        } else {
            readNames();
            writeMatches(patternTexts.stream().map(ListPattern::new).toList());
        }
    }

    private boolean isList() {
        return command.equals("LIST");
    }

    private void readNames() {
        long nameCount = client.countNames();
        // The reply, the catalog that is parsed from it, and the sorted names.
        reserveMemory(nameCount * (3 * Folders.MAX_NAME_LENGTH + NAME_OVERHEAD_BYTES));
        FolderCatalog catalog = client.readCatalog();
        reserveMemory(2L * catalog.getSerializedSize() + nameCount * NAME_OVERHEAD_BYTES);
        Folders.listFolders(catalog).forEach(folder -> folders.add(folder.getName()));
        subscriptions.addAll(Folders.listSubscriptions(catalog));
        specialUsesByName = SpecialUses.listAttributes(catalog);
    }

    private void reserveMemory(long sizeBytes) {
        connection.reserveCommandMemory(Math.max(0, sizeBytes - SessionMemory.UNRESERVED_BYTES));
    }

    private void writeMatches(List<ListPattern> patterns) throws IOException {
        boolean listsSubscriptions = !isList() || selectionOptions.contains("SUBSCRIBED");
        boolean isSpecialUseOnly = selectionOptions.contains("SPECIAL-USE");
        boolean listsAncestors = !isSpecialUseOnly
                && (!selectionOptions.contains("SUBSCRIBED") || selectionOptions.contains("RECURSIVEMATCH"));
        NavigableSet<String> names = listsSubscriptions ? subscriptions : folders;
        char[] previousDescendant = {};
        for (String name : names) {
            BitSet matchingLengths = new BitSet();
            patterns.forEach(pattern -> matchingLengths.or(pattern.matchPrefixes(name)));
            boolean isMatch = matchingLengths.get(name.length());
            // An unsubscribed parent appears only in place of a child that the patterns exclude.
            if (listsAncestors && !(listsSubscriptions && isMatch)) {
                // The descendants of a name are adjacent, so the ancestors within the common prefix are already
                // written.
                char[] descendant = name.toCharArray();
                for (int length = name.indexOf('/', Arrays.mismatch(previousDescendant, descendant));
                        length >= 0;
                        length = name.indexOf('/', length + 1)) {
                    if (matchingLengths.get(length) && !names.contains(name.substring(0, length))) {
                        writeName(name.substring(0, length));
                    }
                }
                previousDescendant = descendant;
            }
            if (isMatch && !(isSpecialUseOnly && findSpecialUse(name).isEmpty())) {
                writeName(name);
                writeStatus(name);
            }
            TimeSlice.yieldIfExpired();
        }
    }

    private static boolean hasChildren(NavigableSet<String> names, String name) {
        String nextName = names.ceiling(name + "/");
        return nextName != null && nextName.startsWith(name + "/");
    }

    private String findSpecialUse(String name) {
        return specialUsesByName.getOrDefault(name, "");
    }

    private void writeName(String name) throws IOException {
        if (!isList()) {
            writeEntry(name, Stream.of(subscriptions.contains(name) ? findSpecialUse(name) : "\\Noselect"), "");
            return;
        }
        String absence = selectionOptions.contains("SUBSCRIBED") ? "\\NonExistent" : "\\Noselect";
        writeEntry(
                name,
                Stream.of(
                        returnsSubscribed && subscriptions.contains(name) ? "\\Subscribed" : "",
                        folders.contains(name) ? "" : absence,
                        hasChildren(folders, name) ? "\\HasChildren" : "\\HasNoChildren",
                        findSpecialUse(name)),
                selectionOptions.contains("RECURSIVEMATCH") && hasChildren(subscriptions, name)
                        ? " (\"CHILDINFO\" (\"SUBSCRIBED\"))"
                        : "");
    }

    /** Omits a folder that another session has deleted or renamed. */
    private void writeStatus(String name) throws IOException {
        try {
            if (!statusItems.isEmpty() && folders.contains(name)) {
                status.writeStatus(name, statusItems);
            }
        } catch (MailboxException rejection) {
            if (rejection.getStatus() != MailboxReply.Status.NO_SUCH_FOLDER
                    && rejection.getStatus() != MailboxReply.Status.FOLDER_RENAMED) {
                throw rejection;
            }
        }
    }

    /** Omits empty {@code attributes}. */
    private void writeEntry(String name, Stream<String> attributes, String suffix) throws IOException {
        connection.writeLine("* " + command + " "
                + ImapSyntax.formatList(attributes.filter(attribute -> !attribute.isEmpty())) + " "
                + folderNames.formatDelimiter() + " "
                + folderNames.formatName(name) + suffix);
    }
}

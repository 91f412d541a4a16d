package io.stageflow.mail.imapsource;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.SpecialUses;
import io.stageflow.mail.maildir.ImportOptions;
import io.stageflow.mail.maildir.ImportSource;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.angus.mail.iap.Argument;
import org.eclipse.angus.mail.iap.ParsingException;
import org.eclipse.angus.mail.imap.protocol.IMAPResponse;
import org.eclipse.angus.mail.imap.protocol.Namespaces;
import org.jspecify.annotations.Nullable;

/** The personal folders of an IMAP account. */
public final class ImapSource implements ImportSource, AutoCloseable {
    /**
     * A response to LIST or LSUB. The library's class decodes the name, which does not always return to the same bytes.
     *
     * @param remoteName has one character per byte
     * @param attributes in lower case
     */
    private record ListEntry(String remoteName, char delimiter, Set<String> attributes) {
        static ListEntry parseResponse(IMAPResponse response) throws ParsingException {
            String[] attributes = Objects.requireNonNullElse(response.readSimpleList(), new String[0]);
            String delimiter = Objects.requireNonNullElse(response.readString(), "/");
            String name = response.readAtomString();
            if (name == null) {
                throw new ParsingException("a folder has no name");
            }
            return new ListEntry(
                    name,
                    delimiter.charAt(0),
                    Stream.of(attributes)
                            .map(attribute -> attribute.toLowerCase(Locale.ROOT))
                            .collect(Collectors.toSet()));
        }

        boolean hasAttribute(String attribute) {
            return attributes.contains(attribute.toLowerCase(Locale.ROOT));
        }

        /** RFC 6154 and RFC 8457. */
        boolean isVirtual() {
            return Stream.of("\\All", "\\Flagged", "\\Important").anyMatch(this::hasAttribute);
        }

        String getTargetName() {
            String name = new String(remoteName.getBytes(ISO_8859_1), UTF_8);
            return Folders.convertSourceName(Folders.swapDelimiters(name, delimiter));
        }
    }

    private final SourceSession session;
    private final ImportOptions options;
    private final Map<Folder, String> remoteNames = new HashMap<>();
    private final Set<Folder> virtualFolders = new HashSet<>();
    private final Map<String, Folder> specialUses = new LinkedHashMap<>();
    /** Whether the namespace with each prefix is personal. */
    private final Map<String, Boolean> namespaces = new LinkedHashMap<>();

    private final Set<String> reportedWarnings = new HashSet<>();
    private Consumer<String> onWarning = _ -> {};
    private @Nullable Boolean hasGuids;

    public ImapSource(ImapAccount account, ImportOptions options) {
        this.options = options;
        this.session = new SourceSession(account);
    }

    @Override
    public List<Folder> listFolders(Consumer<String> onWarning, Consumer<String> onError) throws IOException {
        this.onWarning = onWarning;
        readNamespaces();
        Map<String, Folder> folders = new LinkedHashMap<>();
        List<ListEntry> entries = listEntries("LIST");
        for (ListEntry entry : entries) {
            if (entry.hasAttribute("\\Noselect")
                    || entry.hasAttribute("\\NonExistent")
                    || (entry.isVirtual() && options.virtualFolders() == ImportOptions.VirtualFolders.SKIP)) {
                continue;
            }
            Folder folder = new Folder(entry.getTargetName(), "folder=" + SourceSession.escapeText(entry.remoteName()));
            if (!Folders.isValidName(folder.name()) || folders.putIfAbsent(folder.name(), folder) != null) {
                onError.accept(folder.location() + " has an invalid name, or the name of another folder. Rename it.");
                continue;
            }
            remoteNames.put(folder, entry.remoteName());
            if (entry.isVirtual()) {
                virtualFolders.add(folder);
            }
            readSpecialUses(entry, folder);
        }
        if (!folders.containsKey(Folders.INBOX.getName())) {
            throw new IOException("the response to LIST lacks INBOX");
        }
        reportUnlistedFolders(entries, onError);
        return List.copyOf(folders.values());
    }

    /** Only a subscription can name a folder that LIST omits. Some servers ignore the case of names. */
    private void reportUnlistedFolders(List<ListEntry> listedEntries, Consumer<String> onError) throws IOException {
        Set<String> listedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        listedEntries.forEach(entry -> listedNames.add(entry.getTargetName()));
        for (ListEntry entry : listEntries("LSUB")) {
            if (!listedNames.contains(entry.getTargetName()) && hasMessages(entry)) {
                onError.accept("folder=%s exists, but LIST omits it. Make it visible there, or unsubscribe from it."
                        .formatted(SourceSession.escapeText(entry.remoteName())));
            }
        }
    }

    private boolean hasMessages(ListEntry entry) throws IOException {
        try {
            return !readStatus(entry.remoteName(), "MESSAGES")
                    .getOrDefault("MESSAGES", "0")
                    .equals("0");
        } catch (RejectedException _) {
            // A subscription outlasts its folder.
            return false;
        }
    }

    @Override
    public boolean isVirtual(Folder folder) {
        return virtualFolders.contains(folder);
    }

    private void readSpecialUses(ListEntry entry, Folder folder) {
        for (String attribute : SpecialUses.ASSIGNABLE) {
            // Dovecot's default configuration gives one attribute to both Sent and Sent Messages.
            if (entry.hasAttribute(attribute)
                    && (!specialUses.containsKey(attribute) || SpecialUses.isDefaultFolder(attribute, folder.name()))) {
                specialUses.put(attribute, folder);
            }
        }
        if (entry.hasAttribute(SpecialUses.JUNK) && !folder.name().equals(Folders.JUNK.getName())) {
            reportWarning(folder.location() + " loses \\Junk, because spam is delivered to folder=Junk here.");
        }
    }

    @Override
    public Map<String, Folder> getSpecialUses() {
        return specialUses;
    }

    private void reportWarning(String warning) {
        if (reportedWarnings.add(warning)) {
            onWarning.accept(warning);
        }
    }

    private void readNamespaces() throws IOException {
        if (!namespaces.isEmpty() || !session.hasCapability("NAMESPACE")) {
            return;
        }
        session.runCommand("NAMESPACE", null, response -> {
            if (response.keyEquals("NAMESPACE")) {
                Namespaces parsed = new Namespaces(response);
                addNamespaces(parsed.shared, false);
                addNamespaces(parsed.otherUsers, false);
                addNamespaces(parsed.personal, true);
            }
        });
    }

    private void addNamespaces(Namespaces.Namespace @Nullable [] entries, boolean isPersonal) {
        if (entries != null) {
            Stream.of(entries).forEach(entry -> namespaces.put(Folders.encodeName(entry.prefix), isPersonal));
        }
    }

    /** Returns the personal entries. A namespace may be absent from the listing of the root. */
    private List<ListEntry> listEntries(String command) throws IOException {
        Set<String> prefixes = new LinkedHashSet<>(List.of(""));
        namespaces.forEach((prefix, isPersonal) -> prefixes.add(isPersonal ? prefix : ""));
        Map<String, ListEntry> entries = new LinkedHashMap<>();
        for (String prefix : prefixes) {
            session.runCommand(command, new Argument().writeString("").writeString(prefix + "*"), response -> {
                if (response.keyEquals(command)) {
                    ListEntry entry = ListEntry.parseResponse(response);
                    if (isPersonal(entry)) {
                        entries.putIfAbsent(entry.remoteName(), entry);
                    }
                }
            });
        }
        return entries.values().stream()
                .sorted(Comparator.comparing(ListEntry::remoteName))
                .toList();
    }

    /** The longest prefix decides, because the shared namespace may have the empty one. */
    private boolean isPersonal(ListEntry entry) {
        return entry.getTargetName().equals(Folders.INBOX.getName())
                || namespaces.entrySet().stream()
                        .filter(namespace -> (entry.remoteName() + entry.delimiter()).startsWith(namespace.getKey()))
                        .max(Comparator.comparingInt(
                                namespace -> namespace.getKey().length()))
                        .map(Map.Entry::getValue)
                        .orElse(true);
    }

    @Override
    public Identity readIdentity(Folder folder) throws IOException {
        boolean readsGuid = hasGuids();
        Map<String, String> items =
                readStatus(getRemoteName(folder), "UIDVALIDITY UIDNEXT" + (readsGuid ? " X-GUID" : ""));
        String uidValidity = items.getOrDefault("UIDVALIDITY", "");
        String nextUid = items.getOrDefault("UIDNEXT", "");
        String guid = items.getOrDefault("X-GUID", "");
        if (!(uidValidity + " " + nextUid).matches("[1-9][0-9]{0,9} [1-9][0-9]{0,9}")
                || (readsGuid && guid.isEmpty())) {
            throw new IOException(
                    "the response to STATUS is incomplete: " + SourceSession.escapeText(items.toString()));
        }
        return new Identity(Long.parseLong(uidValidity), guid, Long.parseLong(nextUid) - 1, true);
    }

    /** Dovecot has GUIDs of folders and messages, but no capability for them. */
    private boolean hasGuids() throws IOException {
        if (hasGuids == null) {
            try {
                hasGuids = readStatus(Folders.INBOX.getName(), "X-GUID").containsKey("X-GUID");
            } catch (RejectedException _) {
                hasGuids = false;
            }
        }
        return hasGuids;
    }

    private Map<String, String> readStatus(String remoteName, String itemNames) throws IOException {
        Map<String, String> items = new HashMap<>();
        session.runCommand(
                "STATUS", new Argument().writeString(remoteName).writeAtom("(" + itemNames + ")"), response -> {
                    if (response.keyEquals("STATUS")) {
                        response.readAtomString();
                        String[] fields = Objects.requireNonNullElse(response.readAtomStringList(), new String[0]);
                        for (int index = 0; index + 1 < fields.length; index += 2) {
                            items.put(fields[index].toUpperCase(Locale.ROOT), fields[index + 1]);
                        }
                    }
                });
        return items;
    }

    @Override
    public Listing openListing(Folder folder) throws IOException {
        return new ImapListing(
                new ExaminedFolder(session, getRemoteName(folder), readIdentity(folder)),
                options.dropsInvalidFlags(),
                this::reportWarning);
    }

    private String getRemoteName(Folder folder) {
        return Objects.requireNonNull(remoteNames.get(folder));
    }

    @Override
    public List<String> readSubscriptions() throws IOException {
        return listEntries("LSUB").stream()
                .map(ListEntry::getTargetName)
                .filter(Folders::isValidName)
                .toList();
    }

    @Override
    public String describeOtherSource() {
        return "another account, or from a folder that the server has since recreated. Rename or delete it here, or for INBOX and Junk delete the mailbox.";
    }

    @Override
    public boolean permitsAmbiguousFolders() {
        return false;
    }

    @Override
    public void close() {
        session.close();
    }
}

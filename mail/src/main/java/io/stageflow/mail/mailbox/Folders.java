package io.stageflow.mail.mailbox;

import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxReply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/** The names and subscriptions in a FolderCatalog. The functions that change it throw {@link MailboxException}. */
public final class Folders {
    public static final FolderEntry INBOX =
            FolderEntry.newBuilder().setName("INBOX").setFolderId(1).build();
    public static final FolderEntry JUNK =
            FolderEntry.newBuilder().setName("Junk").setFolderId(2).build();
    public static final int MAX_FOLDER_COUNT = 4000;
    public static final int MAX_NAME_LENGTH = 500;

    /** Printable ASCII in modified UTF-7. */
    private static final Pattern VALID_NAME = Pattern.compile("(?:[ -~&&[^&]]|&[A-Za-z0-9+,]*+-)++");

    private Folders() {}

    /** Whether {@code name} is short enough, in modified UTF-7 and without an empty level. */
    public static boolean isValidName(String name) {
        return name.length() <= MAX_NAME_LENGTH
                && VALID_NAME.matcher(name).matches()
                && !("/" + name + "/").contains("//");
    }

    /** Returns {@code name}, or if it is too long, a prefix of it with a digest. */
    public static String shortenName(String name) {
        if (name.length() <= MAX_NAME_LENGTH) {
            return name;
        }
        return appendDigest(name, name, MAX_NAME_LENGTH);
    }

    /** Returns a prefix of {@code text} and a digest of {@code name}, together at most {@code maxLength} long. */
    public static String appendDigest(String text, String name, int maxLength) {
        String suffix = "~" + DigestUtils.sha256Hex(name).substring(0, 32);
        // A cut inside an encoded run would leave invalid modified UTF-7.
        return text.substring(0, maxLength - suffix.length()).replaceFirst("&[^-]*$", "") + suffix;
    }

    /**
     * Exchanges the slash and {@code delimiter}, so that every stored name has a client name under either delimiter.
     */
    public static String swapDelimiters(String name, char delimiter) {
        char[] characters = name.toCharArray();
        for (int index = 0; index < characters.length; index++) {
            char character = characters[index];
            characters[index] = character == '/' ? delimiter : character == delimiter ? '/' : character;
        }
        return new String(characters);
    }

    /** Returns {@code name} with a first level of INBOX, whose letter case has no meaning, in upper case. */
    public static String normalizeInbox(String name) {
        String inbox = INBOX.getName();
        return (name + "/").regionMatches(true, 0, inbox + "/", 0, inbox.length() + 1)
                ? inbox + name.substring(inbox.length())
                : name;
    }

    public static List<FolderEntry> listFolders(FolderCatalog catalog) {
        return Stream.concat(Stream.of(INBOX, JUNK), catalog.getFoldersList().stream())
                .toList();
    }

    public static Optional<FolderEntry> findFolder(FolderCatalog catalog, String name) {
        return listFolders(catalog).stream()
                .filter(folder -> folder.getName().equals(name))
                .findFirst();
    }

    public static List<String> listSubscriptions(FolderCatalog catalog) {
        List<String> toggledNames = catalog.getToggledSubscriptionsList();
        return Stream.concat(
                        Stream.of(INBOX.getName(), JUNK.getName()).filter(name -> !toggledNames.contains(name)),
                        toggledNames.stream().filter(name -> !isPermanent(name)))
                .toList();
    }

    static int getLastFolderId(FolderCatalog catalog) {
        return JUNK.getFolderId() + catalog.getCreatedCount();
    }

    static boolean isPermanent(int folderId) {
        return folderId == INBOX.getFolderId() || folderId == JUNK.getFolderId();
    }

    static boolean isPermanent(String name) {
        return name.equals(INBOX.getName()) || name.equals(JUNK.getName());
    }

    /** Appends a folder. Its parents need not exist: they are then listed as names that cannot be selected. */
    static FolderCatalog addFolder(FolderCatalog catalog, String name) {
        return validateCatalog(catalog.toBuilder()
                .setCreatedCount(catalog.getCreatedCount() + 1)
                .addFolders(FolderEntry.newBuilder().setName(name).setFolderId(getLastFolderId(catalog) + 1)));
    }

    static FolderCatalog removeFolder(FolderCatalog catalog, FolderEntry removed) {
        return catalog.toBuilder()
                .clearFolders()
                .addAllFolders(catalog.getFoldersList().stream()
                        .filter(folder -> !folder.equals(removed))
                        .toList())
                .build();
    }

    /** Renames a folder and its descendants. */
    static FolderCatalog renameFolder(FolderCatalog catalog, String name, String newName, boolean excludesDescendants) {
        if (isPermanent(name)) {
            throw new MailboxException(MailboxReply.Status.PERMANENT_FOLDER);
        }
        FolderCatalog.Builder renamed = catalog.toBuilder();
        for (FolderEntry.Builder folder : renamed.getFoldersBuilderList()) {
            if (folder.getName().equals(name)
                    || (!excludesDescendants && folder.getName().startsWith(name + "/"))) {
                folder.setName(newName + folder.getName().substring(name.length()));
            }
        }
        if (renamed.build().equals(catalog)) {
            throw new MailboxException(
                    name.equals(newName) ? MailboxReply.Status.FOLDER_EXISTS : MailboxReply.Status.NO_SUCH_FOLDER);
        }
        return validateCatalog(renamed);
    }

    static FolderCatalog setSubscription(FolderCatalog catalog, String name, boolean isSubscribed) {
        List<String> toggledNames = new ArrayList<>(catalog.getToggledSubscriptionsList());
        toggledNames.remove(name);
        if (isSubscribed != isPermanent(name)) {
            toggledNames.add(name);
        }
        return validateCatalog(
                catalog.toBuilder().clearToggledSubscriptions().addAllToggledSubscriptions(toggledNames));
    }

    static FolderEntry requireDeletable(FolderCatalog catalog, String name) {
        if (isPermanent(name)) {
            throw new MailboxException(MailboxReply.Status.PERMANENT_FOLDER);
        }
        return findFolder(catalog, name).orElseThrow(() -> new MailboxException(MailboxReply.Status.NO_SUCH_FOLDER));
    }

    private static FolderCatalog validateCatalog(FolderCatalog.Builder builder) {
        FolderCatalog catalog = builder.build();
        List<String> names =
                listFolders(catalog).stream().map(FolderEntry::getName).toList();
        if (new HashSet<>(names).size() < names.size()) {
            throw new MailboxException(MailboxReply.Status.FOLDER_EXISTS);
        }
        if (names.size() + catalog.getOmittedFolderCount() > MAX_FOLDER_COUNT
                || catalog.getToggledSubscriptionsCount() + catalog.getOmittedSubscriptionCount() > MAX_FOLDER_COUNT
                || names.stream().anyMatch(name -> name.length() > MAX_NAME_LENGTH)) {
            throw new MailboxException(MailboxReply.Status.LIMIT_EXCEEDED);
        }
        return catalog;
    }
}

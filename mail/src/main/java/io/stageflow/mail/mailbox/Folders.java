package io.stageflow.mail.mailbox;

import static java.nio.charset.StandardCharsets.UTF_16BE;

import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxReply;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/** The names and subscriptions in a FolderCatalog. */
public final class Folders {
    public static final FolderEntry INBOX =
            FolderEntry.newBuilder().setName("INBOX").setFolderId(1).build();
    public static final FolderEntry JUNK =
            FolderEntry.newBuilder().setName("Junk").setFolderId(2).build();
    public static final int MAX_FOLDER_COUNT = 4000;
    public static final int MAX_NAME_LENGTH = 500;

    /** Printable ASCII in modified UTF-7. */
    private static final Pattern VALID_NAME = Pattern.compile("(?:[ -~&&[^&]]|&[A-Za-z0-9+,]*+-)++");

    private static final Pattern UNPRINTABLE_RUN = Pattern.compile("[^ -~]+");

    private Folders() {}

    /** Returns {@code unicodeName} in modified UTF-7 (RFC 3501 5.1.3). */
    public static String encodeName(String unicodeName) {
        Base64.Encoder encoder = Base64.getEncoder().withoutPadding();
        return UNPRINTABLE_RUN
                .matcher(unicodeName.replace("&", "&-"))
                .replaceAll(run -> "&"
                        + encoder.encodeToString(run.group().getBytes(UTF_16BE)).replace('/', ',') + "-");
    }

    /** Returns the name of a folder that another server spells in modified UTF-7, or unencoded. */
    public static String convertSourceName(String sourceName) {
        String name = normalizeInbox(sourceName);
        return isValidName(name) || name.contains("\uFFFD") ? name : encodeName(name);
    }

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
        if (name.equals(INBOX.getName()) || name.equals(JUNK.getName())) {
            return Optional.of(name.equals(INBOX.getName()) ? INBOX : JUNK);
        }
        for (FolderEntry folder : catalog.getFoldersList()) {
            if (folder.getName().equals(name)) {
                return Optional.of(folder);
            }
        }
        return Optional.empty();
    }

    public static List<String> listSubscriptions(FolderCatalog catalog) {
        List<String> toggledNames = catalog.getToggledSubscriptionsList();
        return Stream.concat(
                        Stream.of(INBOX.getName(), JUNK.getName()).filter(name -> !toggledNames.contains(name)),
                        toggledNames.stream().filter(name -> !isPermanent(name)))
                .toList();
    }

    public static boolean isPermanent(int folderId) {
        return folderId == INBOX.getFolderId() || folderId == JUNK.getFolderId();
    }

    public static boolean isPermanent(String name) {
        return name.equals(INBOX.getName()) || name.equals(JUNK.getName());
    }

    public static FolderEntry requireDeletable(FolderCatalog catalog, String name) {
        if (isPermanent(name)) {
            throw new MailboxException(MailboxReply.Status.PERMANENT_FOLDER);
        }
        return findFolder(catalog, name).orElseThrow(() -> new MailboxException(MailboxReply.Status.NO_SUCH_FOLDER));
    }
}

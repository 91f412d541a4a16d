package io.stageflow.mail.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.mail.registry.AccountRegistry;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Converts between the id of a user's line and the key of its mailbox. The conversion reads no state, so all nodes
 * agree on it whatever files they have had.
 *
 * <p>A generated id is {@code mbx-}, the key in unpadded Base64url, a hyphen and the key's CRC32C. It is opaque so that
 * neither a replacement of the address nor an imitation for a new user yields a valid one. An id that the operator
 * chooses names a mailbox in the reserved domain {@code id.invalid}.
 */
public final class AccountIds {
    private static final String GENERATED_PREFIX = "mbx-";
    private static final String CHOSEN_DOMAIN = "@id.invalid";
    private static final int CHECKSUM_SUFFIX_LENGTH = 9;
    private static final Pattern CHOSEN_ID = Pattern.compile("[0-9A-Za-z._:@-]{1,128}");

    private AccountIds() {}

    /** Returns an id that names {@code mailbox}. */
    public static String formatId(String mailbox) {
        byte[] key = mailbox.getBytes(UTF_8);
        CRC32C checksum = new CRC32C();
        checksum.update(key);
        return GENERATED_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(key) + "-"
                + HexFormat.of().toHexDigits((int) checksum.getValue());
    }

    /** Whether {@code mailbox} was created for a chosen id, and therefore for no address. */
    public static boolean isChosenIdMailbox(String mailbox) {
        return AccountRegistry.getFirstAddress(mailbox).endsWith(CHOSEN_DOMAIN);
    }

    /** Returns the mailbox that {@code id} names. */
    static String parseId(String id) {
        if (id.regionMatches(true, 0, GENERATED_PREFIX, 0, GENERATED_PREFIX.length())) {
            return parseGeneratedId(id);
        }
        if (!CHOSEN_ID.matcher(id).matches()) {
            throw new IllegalArgumentException(
                    "expected id=ID without spaces, where ID has 1 to 128 ASCII letters, digits or characters of ._:@-");
        }
        return AccountRegistry.createMailboxKey(id.toLowerCase(Locale.ROOT) + CHOSEN_DOMAIN, id);
    }

    private static String parseGeneratedId(String id) {
        String problem = "id=%s is incomplete or altered; only 'directory add-ids' creates ids that start with %s";
        try {
            String encodedKey = id.substring(GENERATED_PREFIX.length(), id.length() - CHECKSUM_SUFFIX_LENGTH);
            String mailbox = new String(Base64.getUrlDecoder().decode(encodedKey), UTF_8);
            if (!mailbox.isEmpty() && formatId(mailbox).equals(id)) {
                return mailbox;
            }
        } catch (IllegalArgumentException | IndexOutOfBoundsException failure) {
            throw new IllegalArgumentException(problem.formatted(id, GENERATED_PREFIX), failure);
        }
        throw new IllegalArgumentException(problem.formatted(id, GENERATED_PREFIX));
    }
}

package io.stageflow.mail.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.mail.mime.AddressLists;
import io.stageflow.mail.proto.DirectoryEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.StringTokenizer;
import org.jspecify.annotations.Nullable;

/**
 * Parses one line of a user file. Spaces, tabs, commas and semicolons separate fields. Double quotes around fields are
 * ignored.
 *
 * <pre>{@code
 * user  ADDRESS PASSWORD_HASH|* [QUOTA] [id=ID]   # comment
 * alias ADDRESS|@DOMAIN TARGET...
 * }</pre>
 */
final class UserFileParser {
    private record Field(String text, int startIndex, int endIndex) {}

    private static final String ID_PREFIX = "id=";

    /** Includes the no-break space and the byte order mark. */
    private static final String SEPARATORS = " \t,;\u00A0\uFEFF";

    private static final int ARGON2_FIELD_COUNT = 3;

    private UserFileParser() {}

    /**
     * Returns null for a line without an entry. The message of an {@link IllegalArgumentException} never quotes the
     * password field.
     */
    static DirectoryEntry.@Nullable Builder parseLine(String line, LocalDomains domains) {
        if (line.indexOf(0) >= 0) {
            throw new IllegalArgumentException(
                    "the file is not encoded in UTF-8: it has NUL characters, as UTF-16 does");
        }
        List<String> fields = new ArrayList<>();
        splitFields(line).forEach(field -> fields.add(field.text()));
        if (fields.isEmpty()) {
            return null;
        }
        boolean isAlias = fields.getFirst().equalsIgnoreCase("alias");
        if (fields.size() < 3 || !(isAlias || fields.getFirst().equalsIgnoreCase("user"))) {
            throw new IllegalArgumentException(
                    "expected 'user ADDRESS PASSWORD_HASH [QUOTA] [id=ID]' or 'alias ADDRESS TARGET...'"
                            + "; a title or header line must start with #");
        }
        DirectoryEntry.Builder entry =
                DirectoryEntry.newBuilder().setAddress(parseAddress(fields.get(1), domains, isAlias));
        List<String> values = fields.subList(2, fields.size());
        if (isAlias) {
            values.forEach(target -> entry.addTargets(parseTarget(target, domains)));
            return entry;
        }
        List<String> idFields =
                values.stream().filter(UserFileParser::isIdField).toList();
        if (idFields.size() > 1 || isIdField(values.getFirst())) {
            throw new IllegalArgumentException("expected one id, after the password hash");
        }
        for (String field : idFields) {
            entry.setIdMailbox(AccountIds.parseId(field.substring(ID_PREFIX.length())));
            values.remove(field);
        }
        // The parameters of an Argon2 hash contain commas.
        int hashFieldCount = values.getFirst().contains("$argon2") ? Math.min(ARGON2_FIELD_COUNT, values.size()) : 1;
        entry.setPasswordHash(parseHash(String.join(",", values.subList(0, hashFieldCount))));
        return values.size() == hashFieldCount
                ? entry
                : entry.setQuotaBytes(
                        ByteSizes.parseSize(String.join(" ", values.subList(hashFieldCount, values.size()))));
    }

    /** Returns the valid user {@code line} with {@code id} as its last field, after the separator that it uses. */
    static String appendId(String line, String id) {
        List<Field> fields = splitFields(line);
        String separator =
                line.substring(fields.get(1).endIndex(), fields.get(2).startIndex());
        int endIndex = fields.getLast().endIndex();
        return line.substring(0, endIndex)
                + (separator.isBlank() ? separator.substring(0, 1) : separator)
                + ID_PREFIX
                + id
                + line.substring(endIndex);
    }

    private static boolean isIdField(String field) {
        return field.regionMatches(true, 0, ID_PREFIX, 0, ID_PREFIX.length());
    }

    private static List<Field> splitFields(String line) {
        List<Field> fields = new ArrayList<>();
        int endIndex = 0;
        for (StringTokenizer tokenizer = new StringTokenizer(line, SEPARATORS); tokenizer.hasMoreTokens(); ) {
            String token = tokenizer.nextToken();
            int startIndex = line.indexOf(token, endIndex);
            endIndex = startIndex + token.length();
            String text = removeQuotes(token);
            if (text.startsWith("#")) {
                break;
            }
            if (!text.isEmpty()) {
                fields.add(new Field(text, startIndex, endIndex));
            }
        }
        return fields;
    }

    /** No field contains a quote: the quotes around a local part are insignificant too. */
    private static String removeQuotes(String token) {
        return token.replace("\"", "");
    }

    private static String parseTarget(String field, LocalDomains domains) {
        String address = Addresses.normalizeAddress(field);
        if (domains.containsAddress(address) || !AddressLists.isPlainAddress(address)) {
            return parseAddress(field, domains, false);
        }
        if (!domains.canForward) {
            throw new IllegalArgumentException(
                    "%s is not in one of the configured domains, and smtp.smarthost is not set".formatted(address));
        }
        return address;
    }

    private static String parseAddress(String field, LocalDomains domains, boolean allowsCatchAll) {
        String address = Addresses.normalizeAddress(field);
        if (address.indexOf('@') < (allowsCatchAll ? 0 : 1)
                || address.getBytes(UTF_8).length > Addresses.MAX_SIZE_BYTES) {
            throw new IllegalArgumentException("expected an address of the form name@domain, of at most %d bytes"
                    .formatted(Addresses.MAX_SIZE_BYTES));
        }
        if (!domains.containsAddress(address)) {
            throw new IllegalArgumentException("%s is not in one of the configured domains".formatted(address));
        }
        return address;
    }

    /** Accepts and drops a Dovecot scheme prefix such as {@code {SHA512-CRYPT}}. */
    private static String parseHash(String field) {
        if (field.equals("*")) {
            return "";
        }
        String hash = field.startsWith("{") ? field.substring(field.indexOf('}') + 1) : field;
        if (!PasswordHashes.isSupported(hash)) {
            throw new IllegalArgumentException(
                    "the password must be * or a SHA-crypt, bcrypt or Argon2 (at most 64 MiB) hash; 'openssl passwd -6' creates one");
        }
        return hash;
    }
}

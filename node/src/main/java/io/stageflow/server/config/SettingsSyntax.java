package io.stageflow.server.config;

import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The lines of a configuration file: the subset of Java's properties syntax in which a value stays as it is written.
 * {@code Properties.load} drops a single backslash or makes it an escape, which corrupts LDAP filters and passwords.
 */
public final class SettingsSyntax {
    /** Includes the no-break space and the byte order mark. */
    private static final String BLANKS = "\\s\u00A0\uFEFF";

    private static final Pattern LINE = Pattern.compile(
            "[%s]*+(?<key>[^%<s=:]*+)[%<s]*+[=:]?[%<s]*+(?<value>.*?)[%<s]*".formatted(BLANKS), Pattern.DOTALL);
    private static final Pattern LIST_CONTINUATION = Pattern.compile(",[ \\t]*\\\\$");

    /** In the values of other keys, a no-break space can only be a separator. */
    private static final Pattern FREE_TEXT_KEY = Pattern.compile("(filter|_dn|file|directory)$");

    private SettingsSyntax() {}

    /** Returns the line that sets {@code key}, with its line break. */
    public static String formatLine(String key, String value) {
        if (value.contains("\n") || value.contains("\r")) {
            throw new UserError("the value of %s has a line break".formatted(key));
        }
        return key + "=" + value.replace("\\", "\\\\") + "\n";
    }

    /** Passes each key in lower case, with the argument of {@link #decodeValue}. */
    static void parseText(String text, BiConsumer<String, String> entryConsumer) {
        for (var lines = text.lines().iterator(); lines.hasNext(); ) {
            Matcher line = LINE.matcher(lines.next());
            if (!line.matches()) {
                throw new IllegalStateException("the pattern must match every line");
            }
            String key = line.group("key").toLowerCase(Locale.ROOT);
            String value = line.group("value");
            if (key.startsWith("#") || key.startsWith("!") || (key.isEmpty() && value.isEmpty())) {
                continue;
            }
            while (LIST_CONTINUATION.matcher(value).find() && lines.hasNext() && !Settings.isSecret(key)) {
                value = value.substring(0, value.length() - 1) + lines.next().strip();
            }
            boolean isFreeText =
                    Settings.isSecret(key) || FREE_TEXT_KEY.matcher(key).find();
            entryConsumer.accept(key, isFreeText ? value : value.replace('\u00A0', ' '));
        }
    }

    /** Throws {@link IllegalArgumentException} if {@code text} has two readings. */
    static String decodeValue(String text, boolean isSecret) {
        if (text.replace("\\\\", "").contains("\\")) {
            throw new IllegalArgumentException(
                    "write each backslash twice; a single one only continues a list, after a comma at the end of a line");
        }
        String value = text.replace("\\\\", "\\");
        if (!isSecret && (value.contains("\u00A0") || value.contains("\uFEFF"))) {
            throw new IllegalArgumentException("the value has a no-break space or a byte order mark; type it again");
        }
        return value;
    }
}

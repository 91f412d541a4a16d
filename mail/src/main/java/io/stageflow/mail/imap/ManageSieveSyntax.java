package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Formats the responses of ManageSieve. */
final class ManageSieveSyntax {
    private static final int MAX_QUOTED_BYTES = 1024;
    private static final Pattern IMAP_RESPONSE = Pattern.compile("(?s)([A-Z]+) (?:\\[([A-Z/]+)] )?(.*)");

    /** A code of IMAP that ManageSieve lacks maps to none. */
    private static final Map<String, String> CODES_BY_IMAP_CODE = Map.of(
            "UNAVAILABLE", "TRYLATER",
            "PRIVACYREQUIRED", "ENCRYPT-NEEDED",
            "AUTHENTICATIONFAILED", "",
            "AUTHORIZATIONFAILED", "",
            "TOOBIG", "QUOTA/MAXSIZE");

    private ManageSieveSyntax() {}

    /** Returns the line for a response in the syntax of IMAP, such as {@code NO [NONEXISTENT] Text}. */
    static String convertResponse(String imapResponse) {
        Matcher response = IMAP_RESPONSE.matcher(imapResponse);
        if (!response.matches()) {
            throw new IllegalArgumentException("imapResponse=" + imapResponse + " has no status");
        }
        String code =
                response.group(2) == null ? "" : CODES_BY_IMAP_CODE.getOrDefault(response.group(2), response.group(2));
        return (response.group(1).equals("BAD") ? "NO" : response.group(1))
                + (code.isEmpty() ? " " : " (" + code + ") ")
                + formatString(response.group(3))
                + "\r\n";
    }

    /** Many clients do not understand escapes, so a text that would need one becomes a literal. */
    static String formatString(String text) {
        int sizeBytes = text.getBytes(UTF_8).length;
        return sizeBytes <= MAX_QUOTED_BYTES
                        && text.chars().noneMatch(character -> "\0\r\n\"\\".indexOf(character) >= 0)
                ? '"' + text + '"'
                : "{" + sizeBytes + "}\r\n" + text;
    }
}

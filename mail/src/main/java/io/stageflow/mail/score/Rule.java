package io.stageflow.mail.score;

import io.stageflow.mail.mime.MimePart;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Properties of headers, links and parts that words do not express. Each is a feature whose weight training sets. */
enum Rule {
    SUBJECT_UPPER_CASE,
    SUBJECT_WHITESPACE_RUN,
    SUBJECT_EXCLAMATION,
    SUBJECT_CURRENCY,
    FROM_WITHOUT_NAME,
    FROM_DIGITS_IN_LOCAL_PART,
    RECIPIENTS_UNDISCLOSED,
    RECIPIENTS_MANY,
    DATE_INVALID_ZONE,
    MESSAGE_ID_WITHOUT_DOMAIN,
    URL_NUMERIC_HOST,
    URL_USER_INFO,
    URL_ESCAPED_HOST,
    URL_EXPLICIT_PORT,
    URL_MAILTO_WITH_QUERY,
    TEXT_IN_BASE64,
    HTML_WITHOUT_PLAIN_TEXT;

    private static final int MANY_RECIPIENTS_COUNT = 6;
    private static final int USUAL_ENDING_LENGTH = ":07 +0200".length();
    private static final Pattern VALID_ZONE =
            Pattern.compile(":\\d\\d\\s+([+-](0\\d|1[0-4])(00|30|45)|UTC?|GMT|[ECMP][SD]T)\\b");

    static void checkHeader(String name, String value, Consumer<Rule> matches) {
        switch (name) {
            case "subject" -> {
                SUBJECT_UPPER_CASE.reportIf(
                        countInRange(value, 'A', 'Z') > 4 + 2 * countInRange(value, 'a', 'z'), matches);
                SUBJECT_WHITESPACE_RUN.reportIf(value.contains("      "), matches);
                SUBJECT_EXCLAMATION.reportIf(value.contains("!"), matches);
                SUBJECT_CURRENCY.reportIf(value.contains("$"), matches);
            }
            case "from" -> {
                int atIndex = value.lastIndexOf('@');
                FROM_WITHOUT_NAME.reportIf(!value.contains(" "), matches);
                FROM_DIGITS_IN_LOCAL_PART.reportIf(
                        atIndex > 0 && countInRange(value.substring(0, atIndex), '0', '9') > 2, matches);
            }
            case "to", "cc" -> {
                int addressCount = countInRange(value, '@', '@');
                RECIPIENTS_UNDISCLOSED.reportIf(addressCount == 0 || value.contains("ndisclosed"), matches);
                RECIPIENTS_MANY.reportIf(addressCount >= MANY_RECIPIENTS_COUNT, matches);
            }
            case "date" -> DATE_INVALID_ZONE.reportIf(!hasValidZone(value), matches);
            case "message-id" ->
                MESSAGE_ID_WITHOUT_DOMAIN.reportIf(value.lastIndexOf('.') < value.indexOf('@'), matches);
            default -> {}
        }
    }

    /** The usual ending, such as {@code ":07 +0200"}, needs no regular expression. */
    private static boolean hasValidZone(String date) {
        int start = date.lastIndexOf(':');
        if (start >= 0 && date.length() == start + USUAL_ENDING_LENGTH) {
            String ending = date.substring(start);
            if ((ending.startsWith(" +0", 3) || ending.startsWith(" -0", 3))
                    && ending.endsWith("00")
                    && countInRange(ending, '0', '9') == 6) {
                return true;
            }
        }
        return VALID_ZONE.matcher(date).find(Math.max(0, date.indexOf(':')));
    }

    /** Checks {@code url} and returns its authority, or an empty string if it has none. */
    static String checkUrl(String url, Consumer<Rule> matches) {
        int schemeEnd = url.indexOf("://");
        if (schemeEnd < 0) {
            URL_MAILTO_WITH_QUERY.reportIf(url.startsWith("mailto:") && url.contains("?"), matches);
            return "";
        }
        int end = schemeEnd + 3;
        while (end < url.length() && url.charAt(end) != '/' && url.charAt(end) != '?' && url.charAt(end) != '#') {
            end++;
        }
        String authority = url.substring(schemeEnd + 3, end);
        URL_NUMERIC_HOST.reportIf(countInRange(authority, '.', ':') == authority.length(), matches);
        URL_USER_INFO.reportIf(authority.contains("@"), matches);
        URL_ESCAPED_HOST.reportIf(authority.contains("%"), matches);
        URL_EXPLICIT_PORT.reportIf(authority.contains(":"), matches);
        return authority;
    }

    static void checkPart(MimePart part, boolean hasPlainText, Consumer<Rule> matches) {
        TEXT_IN_BASE64.reportIf(
                part.isText()
                        && part.transferEncoding() == MimePart.TransferEncoding.BASE64
                        && !part.charsetName().startsWith("utf")
                        && part.fileName().isEmpty(),
                matches);
        HTML_WITHOUT_PLAIN_TEXT.reportIf(part.mediaType().equals("text/html") && !hasPlainText, matches);
    }

    private void reportIf(boolean isMatch, Consumer<Rule> matches) {
        if (isMatch) {
            matches.accept(this);
        }
    }

    private static int countInRange(String text, char first, char last) {
        int count = 0;
        for (int index = 0; index < text.length(); index++) {
            count += (char) (text.charAt(index) - first) <= last - first ? 1 : 0;
        }
        return count;
    }
}

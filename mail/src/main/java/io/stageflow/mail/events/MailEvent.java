package io.stageflow.mail.events;

import java.util.List;

/**
 * One entry of the {@link MailEventLog}.
 *
 * @param sender the envelope sender, or empty
 * @param recipients the envelope recipients, or the IMAP user
 */
public record MailEvent(
        long epochMillis, Kind kind, String client, String sender, List<String> recipients, String result) {
    /** Each kind has its own limits, so that a storm of one displaces no other. */
    public enum Kind {
        ACCEPTED(50_000),
        REFUSED(500),
        REFUSED_CONNECTION(100),
        LOGIN(5_000),
        EXPUNGE(5_000);

        /** Counts recipients, and at least one per event. */
        final int maxCountPerFlush;

        Kind(int maxCountPerFlush) {
            this.maxCountPerFlush = maxCountPerFlush;
        }
    }

    /** Precedes the queue id in the result of an accepted message. */
    public static final String QUEUED_PREFIX = "Queued as ";

    private static final int MAX_FIELD_LENGTH = 320;

    /** Appends one line of tab-separated fields. Control characters in a field become question marks. */
    void appendLine(StringBuilder text) {
        text.append(epochMillis);
        appendField(text, client);
        appendField(text, sender);
        appendField(text, result);
        recipients.forEach(recipient -> appendField(text, recipient));
        text.append('\n');
    }

    static MailEvent parseLine(Kind kind, String line) {
        List<String> fields = List.of(line.split("\t", -1));
        return new MailEvent(
                Long.parseLong(fields.get(0)),
                kind,
                fields.get(1),
                fields.get(2),
                fields.subList(4, fields.size()),
                fields.get(3));
    }

    public static String truncateField(String value) {
        return value.substring(0, Math.min(value.length(), MAX_FIELD_LENGTH));
    }

    private static void appendField(StringBuilder text, String value) {
        int startIndex = text.append('\t').length();
        text.append(truncateField(value));
        for (int index = startIndex; index < text.length(); index++) {
            if (Character.isISOControl(text.charAt(index))) {
                text.setCharAt(index, '?');
            }
        }
    }
}

package io.stageflow.mail.events;

import java.util.Locale;

/**
 * Selects the events of a period whose fields contain the given texts, in any letter case. An empty text matches all.
 */
public record MailEventQuery(
        String sender, String recipient, String client, long sinceEpochMillis, long untilEpochMillis) {
    public static final int MAX_RESULT_COUNT = 200;

    boolean coversTime(long epochMillis) {
        return epochMillis >= sinceEpochMillis && epochMillis <= untilEpochMillis;
    }

    boolean matchesEvent(MailEvent event) {
        return coversTime(event.epochMillis())
                && containsText(event.sender(), sender)
                && containsText(event.client(), client)
                && containsText(String.join(" ", event.recipients()), recipient);
    }

    private static boolean containsText(String value, String text) {
        return text.isBlank()
                || value.toLowerCase(Locale.ROOT).contains(text.strip().toLowerCase(Locale.ROOT));
    }
}

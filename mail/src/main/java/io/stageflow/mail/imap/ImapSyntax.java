package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats the values of responses, and parses dates. */
final class ImapSyntax {
    private static final DateTimeFormatter DATE_TIME =
            DateTimeFormatter.ofPattern("dd-MMM-uuuu HH:mm:ss Z", Locale.ROOT).withZone(java.time.ZoneOffset.UTC);

    private ImapSyntax() {}

    /** Returns NIL, a quoted string or a literal. */
    static String formatString(@Nullable String text) {
        if (text == null) {
            return "NIL";
        }
        return text.chars().allMatch(character -> character >= ' ' && character < 127)
                ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
                : "{" + text.length() + "}\r\n" + text.replace('\0', ' ');
    }

    static String formatList(Stream<String> elements) {
        return elements.collect(Collectors.joining(" ", "(", ")"));
    }

    static String formatSet(SequenceSet numbers) {
        return numbers.listRanges().stream()
                .map(range -> range.start() + (range.end() - range.start() > 1 ? ":" + (range.end() - 1) : ""))
                .collect(Collectors.joining(","));
    }

    static String formatDateTime(long epochSeconds) {
        return '"' + DATE_TIME.format(java.time.Instant.ofEpochSecond(epochSeconds)) + '"';
    }

    static long parseEpochSeconds(String text) {
        return parseField(text, "d-MMM-uuuu HH:mm:ss Z", java.time.temporal.ChronoField.INSTANT_SECONDS);
    }

    static long parseEpochDay(String text) {
        return parseField(text, "d-MMM-uuuu", java.time.temporal.ChronoField.EPOCH_DAY);
    }

    private static long parseField(String text, String pattern, java.time.temporal.ChronoField field) {
        try {
            return new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .toFormatter(Locale.ROOT)
                    .parse(text.strip())
                    .getLong(field);
        } catch (java.time.DateTimeException _) {
            throw ImapException.createBad("Expected a date of the form " + pattern);
        }
    }
}

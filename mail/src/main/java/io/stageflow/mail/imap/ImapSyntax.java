package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import java.time.DateTimeException;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats the values of responses, and parses dates. */
final class ImapSyntax {
    private static final DateTimeFormatter DATE_TIME =
            DateTimeFormatter.ofPattern("dd-MMM-uuuu HH:mm:ss Z", Locale.ROOT).withZone(ZoneOffset.UTC);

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
        return parseField(text, "d-MMM-uuuu HH:mm:ss Z", ChronoField.INSTANT_SECONDS);
    }

    static long parseEpochDay(String text) {
        return parseField(text, "d-MMM-uuuu", ChronoField.EPOCH_DAY);
    }

    private static long parseField(String text, String pattern, ChronoField field) {
        try {
            return new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .toFormatter(Locale.ROOT)
                    .parse(text.strip())
                    .getLong(field);
        } catch (DateTimeException _) {
            throw ImapException.createBad("Expected a date of the form " + pattern);
        }
    }
}

package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.TemporalQuery;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats the values of responses, and parses dates. */
final class ImapSyntax {
    private static final DateTimeFormatter DATE_TIME =
            DateTimeFormatter.ofPattern("dd-MMM-uuuu HH:mm:ss Z", Locale.ROOT);

    private ImapSyntax() {}

    /** Returns NIL, a quoted string or a literal. */
    static String formatString(@Nullable String text) {
        if (text == null) {
            return "NIL";
        }
        boolean needsEscapes = false;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character >= 127) {
                return "{" + text.length() + "}\r\n" + text.replace('\0', ' ');
            }
            needsEscapes |= character == '\\' || character == '"';
        }
        return '"' + (needsEscapes ? text.replace("\\", "\\\\").replace("\"", "\\\"") : text) + '"';
    }

    static String formatList(Stream<String> elements) {
        return elements.collect(Collectors.joining(" ", "(", ")"));
    }

    static String formatSet(SequenceSet numbers) {
        return formatSet(numbers, 0);
    }

    /** Formats each of {@code numbers} minus {@code base}. */
    static String formatSet(SequenceSet numbers, long base) {
        return numbers.listRanges().stream()
                .map(range -> formatRange(range, base))
                .collect(Collectors.joining(","));
    }

    /** Writes each of {@code numbers} minus {@code base}, without holding the whole text. */
    static void writeSet(ImapConnection connection, SequenceSet numbers, long base) throws IOException {
        for (int index = 0; index < numbers.getRangeCount(); index++) {
            connection.writeText((index == 0 ? "" : ",") + formatRange(numbers.getRange(index), base));
        }
    }

    private static String formatRange(SequenceSet.Range range, long base) {
        return (range.start() - base) + (range.end() - range.start() > 1 ? ":" + (range.end() - 1 - base) : "");
    }

    static String formatInternalDate(StoredMessage message) {
        ZoneOffset offset = ZoneOffset.ofTotalSeconds(message.getUtcOffsetSeconds());
        return '"'
                + DATE_TIME.format(
                        Instant.ofEpochSecond(message.getReceivedEpochSeconds()).atOffset(offset))
                + '"';
    }

    static OffsetDateTime parseDateTime(String text) {
        return parseDate(text, "d-MMM-uuuu HH:mm:ss Z", OffsetDateTime::from);
    }

    static long parseEpochDay(String text) {
        return parseDate(text, "d-MMM-uuuu", LocalDate::from).toEpochDay();
    }

    private static <T> T parseDate(String text, String pattern, TemporalQuery<T> query) {
        try {
            return new DateTimeFormatterBuilder()
                    .parseCaseInsensitive()
                    .appendPattern(pattern)
                    .toFormatter(Locale.ROOT)
                    .parse(text.strip(), query);
        } catch (DateTimeException _) {
            throw ImapException.createBad("Expected a date of the form " + pattern);
        }
    }
}

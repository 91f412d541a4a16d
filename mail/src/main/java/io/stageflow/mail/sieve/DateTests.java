package io.stageflow.mail.sieve;

import io.stageflow.mail.search.SentTime;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.JulianFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The tests {@code date} and {@code currentdate} (RFC 5260). The local time zone is UTC. */
final class DateTests {
    private static final Pattern ZONE = Pattern.compile("[+-](?:0[0-9]|1[0-7])[0-5][0-9](?![0-9])");
    private static final int MAX_DATE_LENGTH = 200;
    private static final int STEPS_PER_DATE = 4096;

    private static final Map<String, Function<OffsetDateTime, String>> FORMATS_BY_PART = Map.ofEntries(
            createFormat("year", "uuuu"),
            createFormat("month", "MM"),
            createFormat("day", "dd"),
            createFormat("date", "uuuu-MM-dd"),
            createFormat("hour", "HH"),
            createFormat("minute", "mm"),
            createFormat("second", "ss"),
            createFormat("time", "HH:mm:ss"),
            createFormat("iso8601", "uuuu-MM-dd'T'HH:mm:ssXXX"),
            createFormat("std11", "EEE, dd MMM uuuu HH:mm:ss xx"),
            createFormat("zone", "xx"),
            Map.entry("julian", time -> String.valueOf(time.getLong(JulianFields.MODIFIED_JULIAN_DAY))),
            Map.entry("weekday", time -> String.valueOf(time.getDayOfWeek().getValue() % 7)));

    private DateTests() {}

    static Predicate<Execution> compileTest(ArgumentReader reader) {
        reader.checkRequired("date");
        boolean isCurrent = reader.node.name().equals("currentdate");
        KeyMatcher matcher = new KeyMatcher();
        List<Template> zones = new ArrayList<>(List.of(new Template("+0000", /* hasVariables= */ false)));
        reader.readTags(tag -> {
            if (!tag.equals("zone") && (isCurrent || !tag.equals("originalzone"))) {
                return matcher.readTag(reader, tag);
            }
            reader.claimGroup("time zone");
            return !tag.equals("zone") || zones.add(reader.readString("the time zone"));
        });
        boolean keepsZone = reader.hasTag("originalzone");
        Template zone = zones.getLast();
        Template fieldName = isCurrent ? null : reader.readString("the header name");
        Template part = reader.readString("the date part");
        SyntaxNode test = reader.node;
        if (!zone.hasVariables()) {
            parseZone(test, zone.source());
        }
        if (!part.hasVariables()) {
            var _ = getFormat(test, part.source());
        }
        return matcher.compileTest(reader, execution -> {
            execution.countSteps(STEPS_PER_DATE);
            ZoneOffset offset = parseZone(test, zone.expandText(execution));
            Optional<OffsetDateTime> time = fieldName == null
                    ? Optional.of(execution.input.time().atOffset(offset))
                    : execution.input.message().listValues(fieldName.expandText(execution)).stream()
                            .findFirst()
                            .flatMap(DateTests::parseDate);
            return time
                    .map(parsed -> keepsZone ? parsed : parsed.withOffsetSameInstant(offset))
                    .map(getFormat(test, part.expandText(execution)))
                    .stream()
                    .toList();
        });
    }

    /** The date of a Received field follows its last semicolon. */
    private static Optional<OffsetDateTime> parseDate(String fieldValue) {
        String date = fieldValue.substring(fieldValue.lastIndexOf(';') + 1).strip();
        if (date.length() > MAX_DATE_LENGTH) {
            return Optional.empty();
        }
        Matcher zone = ZONE.matcher(date).region(Math.max(0, date.indexOf(':')), date.length());
        ZoneOffset offset = zone.find() ? ZoneOffset.of(zone.group()) : ZoneOffset.UTC;
        return SentTime.parseEpochSeconds(date).stream()
                .mapToObj(seconds -> Instant.ofEpochSecond(seconds).atOffset(offset))
                .findFirst();
    }

    private static ZoneOffset parseZone(SyntaxNode test, String text) {
        try {
            return ZoneOffset.of(text);
        } catch (DateTimeException _) {
            throw test.createError("\"" + text + "\" is not a time zone of the form +0100");
        }
    }

    private static Function<OffsetDateTime, String> getFormat(SyntaxNode test, String part) {
        Function<OffsetDateTime, String> format = FORMATS_BY_PART.get(part.toLowerCase(Locale.ROOT));
        if (format == null) {
            throw test.createError("\"" + part + "\" is not a date part");
        }
        return format;
    }

    private static Map.Entry<String, Function<OffsetDateTime, String>> createFormat(String part, String pattern) {
        return Map.entry(part, DateTimeFormatter.ofPattern(pattern, Locale.US)::format);
    }
}

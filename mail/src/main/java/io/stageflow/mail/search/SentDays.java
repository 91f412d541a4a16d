package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.mail.mime.ValueReader;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** The day of a Date field, which is parsed once and then treated as the value of a field of its own. */
final class SentDays {
    static final String SOURCE_NAME = "date";
    /**
     * Real field names are converted to lower case, so none equals this one. Values have the form {@code 2002-08-22}.
     */
    static final String FIELD_NAME = "SENT_DAY";

    private static final List<String> MONTHS =
            List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");
    private static final List<String> WEEKDAYS = List.of("Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun");
    private static final String MONTH_NAME = "(?<month>" + String.join("|", MONTHS) + ")[a-z]{0,6}";
    /** The forms of RFC 5322, of asctime and American English, and of ISO 8601. */
    private static final List<Pattern> DATE_FORMS = Stream.of(
                    "(?<![0-9])(?<day>[0-9]{1,2})[ -]?" + MONTH_NAME + "[ -]?(?<year>[0-9]{2,4})(?![0-9:])",
                    MONTH_NAME
                            + " (?<day>[0-9]{1,2}),? (?:[0-9:]{5,8} (?:[a-z]{1,5} |[+-][0-9]{4} )?)?(?<year>[0-9]{4})(?![0-9])",
                    "(?<![0-9])(?<year>[0-9]{4})[-/.](?<month>0?[1-9]|1[0-2])[-/.](?<day>[0-9]{1,2})(?![0-9])")
            .map(Pattern::compile)
            .toList();

    private static final long MIN_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
    private static final int VALUE_BYTES = 10;

    private SentDays() {}

    /** As in Dovecot, a value without a valid day means 1970-01-01, so that every message is in some range of days. */
    static LocalDate parseDay(String fieldValue) {
        LocalDate usual = parseUsualForm(fieldValue);
        if (usual != null) {
            return usual;
        }
        String folded = new String(TextFolding.foldText(ValueReader.removeComments(fieldValue)), UTF_8);
        for (Pattern form : DATE_FORMS) {
            Matcher matcher = form.matcher(folded);
            if (matcher.find()) {
                return createDay(matcher);
            }
        }
        return LocalDate.EPOCH;
    }

    /** Parses {@code "Thu, 22 Aug 2002 "}, a case of the first form that needs neither folding nor a search. */
    private static @Nullable LocalDate parseUsualForm(String value) {
        int dayStart = value.startsWith(", ", 3) ? 5 : 0;
        int monthStart = value.indexOf(' ', dayStart) + 1;
        int yearStart = monthStart + "Aug ".length();
        if (monthStart < dayStart + 2
                || monthStart > dayStart + 3
                || !value.startsWith(" ", yearStart - 1)
                || !value.startsWith(" ", yearStart + 4)
                || (dayStart > 0 && !WEEKDAYS.contains(value.substring(0, 3)))) {
            return null;
        }
        int day = parseDigits(value, dayStart, monthStart - 1);
        int month = MONTHS.indexOf(value.substring(monthStart, yearStart - 1).toLowerCase(Locale.ROOT)) + 1;
        int year = parseDigits(value, yearStart, yearStart + 4);
        return day < 0 || month == 0 || year < 0 ? null : createDay(year, month, day);
    }

    /** Returns -1 unless {@code text[start, end)} has only ASCII digits. */
    private static int parseDigits(String text, int start, int end) {
        int number = 0;
        for (int index = start; index < end; index++) {
            int digit = text.charAt(index) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            number = 10 * number + digit;
        }
        return number;
    }

    private static LocalDate createDay(Matcher matcher) {
        int monthIndex = MONTHS.indexOf(matcher.group("month").toLowerCase(Locale.ROOT));
        return createDay(
                Integer.parseInt(matcher.group("year")),
                monthIndex < 0 ? Integer.parseInt(matcher.group("month")) : monthIndex + 1,
                Integer.parseInt(matcher.group("day")));
    }

    private static LocalDate createDay(int year, int monthNumber, int day) {
        // RFC 5322 4.3 defines years of two and three digits.
        YearMonth month = YearMonth.of(year < 50 ? year + 2000 : year < 1000 ? year + 1900 : year, monthNumber);
        return month.isValidDay(day) ? month.atDay(day) : LocalDate.EPOCH;
    }

    /** Returns a test of whether one of its lines is a day in {@code [startEpochDay, endEpochDay)}. */
    static Predicate<BytesRef> createPredicate(long startEpochDay, long endEpochDay) {
        byte[] start = formatBound(startEpochDay);
        byte[] end = formatBound(endEpochDay);
        return values -> {
            for (int offset = values.offset; offset < values.offset + values.length; offset += VALUE_BYTES + 1) {
                if (Arrays.compare(values.bytes, offset, offset + VALUE_BYTES, start, 0, start.length) >= 0
                        && Arrays.compare(values.bytes, offset, offset + VALUE_BYTES, end, 0, end.length) < 0) {
                    return true;
                }
            }
            return false;
        };
    }

    private static byte[] formatBound(long epochDay) {
        return (epochDay > MAX_EPOCH_DAY
                        ? "9999-13"
                        : LocalDate.ofEpochDay(Math.max(epochDay, MIN_EPOCH_DAY))
                                .toString())
                .getBytes(UTF_8);
    }
}

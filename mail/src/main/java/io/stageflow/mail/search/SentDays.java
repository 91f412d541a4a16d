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

/** The day of a Date field, which is parsed once and then treated as the value of a field of its own. */
final class SentDays {
    static final String SOURCE_NAME = "date";
    /**
     * Real field names are converted to lower case, so none equals this one. Values have the form {@code 2002-08-22}.
     */
    static final String FIELD_NAME = "SENT_DAY";

    private static final List<String> MONTHS =
            List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");
    private static final String MONTH_NAME = "(?<month>" + String.join("|", MONTHS) + ")[a-z]{0,6}";
    /** The forms of RFC 5322, of asctime and American English, and of ISO 8601. */
    private static final List<Pattern> DATE_FORMS = Stream.of(
                    "(?<![0-9])(?<day>[0-9]{1,2})[ -]?" + MONTH_NAME + "[ -]?(?<year>[0-9]{2,4})(?![0-9:])",
                    MONTH_NAME
                            + " (?<day>[0-9]{1,2}),? (?:[0-9:]{5,8} (?:[a-z]{1,5} |[+-][0-9]{4} )?)?(?<year>[0-9]{4})(?![0-9])",
                    "(?<![0-9])(?<year>[0-9]{4})[-/.](?<month>0?[1-9]|1[0-2])[-/.](?<day>[0-9]{1,2})(?![0-9])")
            .map(Pattern::compile)
            .toList();

    /** A case of the first form that needs neither folding nor a search. */
    private static final Pattern USUAL_FORM =
            Pattern.compile("(?:[A-Za-z]{3}, )?(?<day>[0-9]{1,2}) (?<month>[A-Za-z]{3}) (?<year>[0-9]{4}) ");

    private static final long MIN_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
    private static final int VALUE_BYTES = 10;

    private SentDays() {}

    /** As in Dovecot, a value without a valid day means 1970-01-01, so that every message is in some range of days. */
    static LocalDate parseDay(String fieldValue) {
        Matcher usual = USUAL_FORM.matcher(fieldValue);
        if (usual.lookingAt() && MONTHS.contains(usual.group("month").toLowerCase(Locale.ROOT))) {
            return createDay(usual);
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

    private static LocalDate createDay(Matcher matcher) {
        int day = Integer.parseInt(matcher.group("day"));
        int year = Integer.parseInt(matcher.group("year"));
        int monthIndex = MONTHS.indexOf(matcher.group("month").toLowerCase(Locale.ROOT));
        // RFC 5322 4.3 defines years of two and three digits.
        YearMonth month = YearMonth.of(
                year < 50 ? year + 2000 : year < 1000 ? year + 1900 : year,
                monthIndex < 0 ? Integer.parseInt(matcher.group("month")) : monthIndex + 1);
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

package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.LocalDate;
import java.time.YearMonth;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.util.BytesRef;

/** The day of a Date field, which is parsed once and then treated as the value of a field of its own. */
final class SentDays {
    static final String SOURCE_NAME = "date";
    /**
     * Real field names are converted to lower case, so none equals this one. Values have the form {@code 2002-08-22}.
     */
    static final String FIELD_NAME = "SENT_DAY";

    private static final Pattern DATE =
            Pattern.compile("(?<![0-9])([0-9]{1,2})[ -]?([a-z]{3})[a-z]{0,6}[ -]?([0-9]{2,4})(?![0-9:])");
    private static final List<String> MONTHS =
            List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");
    private static final long MIN_EPOCH_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long MAX_EPOCH_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
    private static final int VALUE_BYTES = 10;

    private SentDays() {}

    static Optional<LocalDate> parseDay(String fieldValue) {
        Matcher matcher = DATE.matcher(new String(TextFolding.foldText(fieldValue), UTF_8));
        if (!matcher.find() || !MONTHS.contains(matcher.group(2))) {
            return Optional.empty();
        }
        int day = Integer.parseInt(matcher.group(1));
        int year = Integer.parseInt(matcher.group(3));
        // RFC 5322 4.3 defines years of two and three digits.
        YearMonth month = YearMonth.of(
                year < 50 ? year + 2000 : year < 1000 ? year + 1900 : year, MONTHS.indexOf(matcher.group(2)) + 1);
        return month.isValidDay(day) ? Optional.of(month.atDay(day)) : Optional.empty();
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

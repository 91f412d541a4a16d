package io.stageflow.mail.search;

import io.stageflow.mail.mime.ValueReader;
import java.time.LocalDate;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The instant of a Date field. It accepts the same days as a search does. */
public final class SentTime {
    private static final Pattern TIME = Pattern.compile(
            "(?<![0-9])([01]?[0-9]|2[0-3]):([0-5][0-9])(?::([0-5][0-9]|60))?\\s*+(?:([+-][0-9]{2}):?([0-5][0-9])|([a-z]{3}))?");

    /** RFC 5322 4.3. Any other name counts as UTC. */
    private static final Map<String, Integer> OFFSET_HOURS_BY_ZONE =
            Map.of("edt", -4, "est", -5, "cdt", -5, "cst", -6, "mdt", -6, "mst", -7, "pdt", -7, "pst", -8);

    private SentTime() {}

    /** Returns nothing without a valid day. An invalid time means midnight in UTC (RFC 5256 2.2). */
    public static OptionalLong parseEpochSeconds(String fieldValue) {
        LocalDate day = SentDays.parseDay(fieldValue);
        if (day.equals(LocalDate.EPOCH) && !fieldValue.contains("1970")) {
            return OptionalLong.empty();
        }
        long seconds = TimeUnit.DAYS.toSeconds(day.toEpochDay());
        Matcher time = TIME.matcher(ValueReader.removeComments(fieldValue).toLowerCase(Locale.ROOT));
        if (time.find()) {
            seconds += 3600L * Integer.parseInt(time.group(1))
                    + 60L * Integer.parseInt(time.group(2))
                    + (time.group(3) == null ? 0 : Integer.parseInt(time.group(3)))
                    - parseOffsetSeconds(time);
        }
        return OptionalLong.of(seconds);
    }

    private static long parseOffsetSeconds(Matcher time) {
        if (time.group(4) == null) {
            return time.group(6) == null ? 0 : 3600L * OFFSET_HOURS_BY_ZONE.getOrDefault(time.group(6), 0);
        }
        long minuteSeconds = 60L * Integer.parseInt(time.group(5));
        return 3600L * Integer.parseInt(time.group(4))
                + (time.group(4).startsWith("-") ? -minuteSeconds : minuteSeconds);
    }
}

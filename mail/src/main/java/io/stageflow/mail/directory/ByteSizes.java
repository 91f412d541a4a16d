package io.stageflow.mail.directory;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses sizes such as {@code 1048576}, {@code 500M}, {@code 1.5 GB} or {@code 2GiB}. All units are powers of 1024, as
 * in Dovecot.
 */
public final class ByteSizes {
    private static final Pattern SIZE =
            Pattern.compile("([0-9]{1,18}) *B?|([0-9]{1,6}(?:\\.[0-9]{1,2})?) *([KMGT])(?:I?B)?");

    private ByteSizes() {}

    public static long parseSize(String text) {
        Matcher size = SIZE.matcher(text.strip().toUpperCase(Locale.ROOT));
        if (!size.matches()) {
            throw new IllegalArgumentException("'%s' is not a size such as 500M or 1.5G".formatted(text));
        }
        if (size.group(1) != null) {
            return Long.parseLong(size.group(1));
        }
        long unitBytes = 1024L << (10 * "KMGT".indexOf(size.group(3)));
        return new BigDecimal(size.group(2))
                .multiply(BigDecimal.valueOf(unitBytes))
                .setScale(0, RoundingMode.UP)
                .longValueExact();
    }
}

package io.stageflow.mail.lifecycle;

import io.stageflow.mail.mailbox.Folders;
import java.time.Duration;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Expunges the messages that have been in the folder {@code folderName} for {@code period}. */
public record RetentionRule(String folderName, Duration period) {
    /** Parses a folder name as clients with {@code delimiter} see it, and a period, such as {@code Junk 30d}. */
    public static RetentionRule parseRule(String text, char delimiter, Function<String, Duration> periodParser) {
        Matcher matcher = Pattern.compile("(.*\\S)\\s+(\\S+)").matcher(text);
        if (!matcher.matches() || !Folders.isValidName(Folders.swapDelimiters(matcher.group(1), delimiter))) {
            throw new IllegalArgumentException(
                    "expected a folder name in modified UTF-7 and a period, such as Junk 30d");
        }
        return new RetentionRule(
                Folders.normalizeInbox(Folders.swapDelimiters(matcher.group(1), delimiter)),
                periodParser.apply(matcher.group(2)));
    }
}

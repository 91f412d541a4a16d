package io.stageflow.mail.sieve;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A key of {@code :regex}. RE2 takes a time proportional to the length of the value and the size of its program, but
 * does not limit that size.
 *
 * @param programSize an upper bound of the number of instructions, up to a small factor
 */
record RegexKey(String key, int flags, long programSize) {
    private static final int MAX_LENGTH = 1024;
    private static final int MAX_PROGRAM_SIZE = 20_000;
    private static final int STEPS_PER_CHARACTER = 32;
    private static final int COMPILATION_STEPS_PER_INSTRUCTION = 256;
    private static final java.util.regex.Pattern REPETITION =
            java.util.regex.Pattern.compile("(\\)?)\\{(?:[0-9]{1,4},)?([0-9]{1,4}),?}");

    static RegexKey createKey(String key, Collation collation) {
        long programSize = key.length() + 1L;
        long groupFactor = 1;
        for (var repetition = REPETITION.matcher(key); repetition.find() && groupFactor <= MAX_PROGRAM_SIZE; ) {
            int count = Integer.parseInt(repetition.group(2));
            if (repetition.group(1).isEmpty()) {
                programSize += count;
            } else {
                groupFactor *= Math.max(1, count);
            }
        }
        if (key.length() > MAX_LENGTH || programSize * groupFactor > MAX_PROGRAM_SIZE) {
            throw new SieveException(
                    "the regular expression has more than " + MAX_LENGTH + " characters, or too many repetitions");
        }
        return new RegexKey(
                key,
                Pattern.DOTALL | (collation == Collation.ASCII_CASEMAP ? Pattern.CASE_INSENSITIVE : 0),
                programSize * groupFactor);
    }

    long getCompilationStepCount() {
        return COMPILATION_STEPS_PER_INSTRUCTION * programSize;
    }

    Pattern compilePattern() {
        try {
            return Pattern.compile(key, flags);
        } catch (PatternSyntaxException failure) {
            throw new SieveException("the regular expression is invalid: " + failure.getDescription());
        }
    }

    /** Returns the matched text and its groups, or null. */
    @Nullable
    List<String> matchValue(Pattern pattern, String value, Execution execution) {
        execution.countSteps(value.length() * (STEPS_PER_CHARACTER + programSize));
        Matcher matcher = pattern.matcher(value);
        return matcher.find()
                ? IntStream.rangeClosed(0, matcher.groupCount())
                        .mapToObj(index -> Objects.requireNonNullElse(matcher.group(index), ""))
                        .toList()
                : null;
    }
}

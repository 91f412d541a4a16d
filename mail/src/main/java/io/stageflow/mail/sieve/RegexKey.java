package io.stageflow.mail.sieve;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A key of {@code :regex}. RE2 takes a time proportional to the length of the value and the size of its program, but
 * does not limit that size. This class also folds letter case itself, because RE2/J 1.8 never returns from folding
 * U+1C80.
 *
 * @param programSize an upper bound of the number of instructions, up to a small factor
 */
record RegexKey(String key, Collation collation, long programSize) {
    private static final int MAX_LENGTH = 1024;
    private static final int MAX_PROGRAM_SIZE = 20_000;
    private static final int STEPS_PER_CHARACTER = 32;
    private static final int COMPILATION_STEPS_PER_INSTRUCTION = 256;
    private static final Pattern REPETITION = Pattern.compile("(\\)?)\\{(?:[0-9]{1,4},)?([0-9]{1,4}),?}");
    private static final Pattern CASE_FLAG = Pattern.compile("(?i)\\(\\?[a-z-]*i[a-z-]*[:)]");

    /** The word boundaries and the omitted minimum of glibc, and the bracket expressions and escapes that hide them. */
    private static final Pattern GNU_SYNTAX =
            Pattern.compile("(\\\\[<>])|\\{(,[0-9]+})|\\\\.|\\[\\^?]?(?:\\[:[a-z]+:]|[^]])*]");

    static RegexKey createKey(String source, Collation collation) {
        String key = source.length() > MAX_LENGTH ? source : convertGnuSyntax(source);
        long programSize = key.length() + 1L;
        long groupFactor = 1;
        Matcher repetition = REPETITION.matcher(key);
        while (key.length() <= MAX_LENGTH && groupFactor <= MAX_PROGRAM_SIZE && repetition.find()) {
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
        if (CASE_FLAG.matcher(key).find()) {
            throw new SieveException("the regular expression has the flag i; the comparator decides on letter case");
        }
        return new RegexKey(key, collation, programSize * groupFactor);
    }

    /** Scripts from Dovecot have these forms, which RE2 would match literally. */
    private static String convertGnuSyntax(String key) {
        StringBuilder converted = new StringBuilder();
        Matcher token = GNU_SYNTAX.matcher(key);
        while (token.find()) {
            token.appendReplacement(
                    converted, token.group(1) != null ? "\\\\b" : token.group(2) != null ? "{0$2" : "$0");
        }
        return token.appendTail(converted).toString();
    }

    long getCompilationStepCount() {
        return COMPILATION_STEPS_PER_INSTRUCTION * programSize;
    }

    Pattern compilePattern() {
        try {
            return Pattern.compile(collation == Collation.ASCII_CASEMAP ? foldKey() : key, Pattern.DOTALL);
        } catch (PatternSyntaxException failure) {
            throw new SieveException("the regular expression is invalid: " + failure.getDescription());
        }
    }

    /** Keeps escapes such as {@code \s}, and the names of classes. */
    private String foldKey() {
        StringBuilder folded = new StringBuilder();
        String text = key.replace("[:lower:]", "[:alpha:]");
        for (int index = 0; index < text.length(); index++) {
            int end = text.startsWith("[:", index) ? text.indexOf(":]", index) : -1;
            if (text.charAt(index) == '\\' && index + 1 < text.length()) {
                folded.append('\\').append(text.charAt(++index));
            } else if (end > index) {
                folded.append(text, index, end);
                index = end - 1;
            } else {
                folded.append(collation.foldCharacter(text.charAt(index)));
            }
        }
        return folded.toString();
    }

    /** Returns the matched text and its groups, or null. */
    @Nullable
    List<String> matchValue(Pattern pattern, String value, Execution execution) {
        // Each thread of the automaton copies the positions of all groups.
        execution.countSteps(
                (value.length() + 1L) * (STEPS_PER_CHARACTER + programSize * (2 + pattern.groupCount() / 8)));
        char[] folded = value.toCharArray();
        for (int index = 0; index < folded.length; index++) {
            folded[index] = collation.foldCharacter(folded[index]);
        }
        Matcher matcher = pattern.matcher(new String(folded));
        return matcher.find()
                ? IntStream.rangeClosed(0, matcher.groupCount())
                        .mapToObj(index -> matcher.start(index) < 0
                                ? ""
                                : value.substring(matcher.start(index), matcher.end(index)))
                        .toList()
                : null;
    }
}

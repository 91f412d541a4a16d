package io.stageflow.mail.sieve;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key of {@code :matches}, or of {@code :contains}. Each asterisk matches as little as it can (RFC 5229 section 3.2),
 * so the segments between asterisks are found from left to right, without backtracking.
 */
final class WildcardPattern {
    /** Stands for a question mark in a segment. It is not a character of Unicode. */
    private static final char ANY_CHARACTER = '\uFFFF';

    private static final int STEPS_PER_KEY_CHARACTER = 8;
    private static final int STEPS_PER_SEGMENT = 16;

    private final Collation collation;
    private final Execution execution;
    private final List<String> segments = new ArrayList<>();

    /** Unless {@code hasWildcards}, {@code key} matches every value that contains it. */
    WildcardPattern(String key, boolean hasWildcards, Collation collation, Execution execution) {
        this.collation = collation;
        this.execution = execution;
        execution.countSteps((long) STEPS_PER_KEY_CHARACTER * key.length());
        StringBuilder segment = new StringBuilder();
        for (int index = 0; index < key.length(); index++) {
            char character = key.charAt(index);
            if (hasWildcards && character == '*') {
                segments.add(segment.toString());
                segment.setLength(0);
            } else if (hasWildcards && character == '?') {
                segment.append(ANY_CHARACTER);
            } else {
                index += hasWildcards && character == '\\' && index + 1 < key.length() ? 1 : 0;
                segment.append(collation.foldCharacter(key.charAt(index)));
            }
        }
        segments.add(segment.toString());
    }

    boolean isContainedIn(String value) {
        return findSegment(segments.getFirst(), value, 0, value.length()) >= 0;
    }

    /** Returns {@code value}, followed by the text of each wildcard, or null if it does not match. */
    @Nullable
    List<String> matchValue(String value) {
        List<String> groups = new ArrayList<>(List.of(value));
        int position = 0;
        for (int index = 0; index < segments.size(); index++) {
            String segment = segments.get(index);
            int minStart =
                    index == segments.size() - 1 ? Math.max(position, value.length() - segment.length()) : position;
            int start = findSegment(segment, value, minStart, index == 0 ? 0 : value.length());
            if (start < 0) {
                return null;
            }
            if (index > 0) {
                groups.add(value.substring(position, start));
            }
            for (int offset = 0; offset < segment.length(); offset++) {
                if (segment.charAt(offset) == ANY_CHARACTER) {
                    groups.add(value.substring(start + offset, start + offset + 1));
                }
            }
            position = start + segment.length();
        }
        return groups;
    }

    /** Returns the first index in {@code [minStart, maxStart]} at which {@code value} has {@code segment}, or -1. */
    private int findSegment(String segment, String value, int minStart, int maxStart) {
        int lastStart = Math.min(maxStart, value.length() - segment.length());
        long stepCount = STEPS_PER_SEGMENT;
        int start = minStart;
        for (; start <= lastStart && stepCount <= execution.stepLimit; start++) {
            int length = 0;
            while (length < segment.length()
                    && (segment.charAt(length) == collation.foldCharacter(value.charAt(start + length))
                            || segment.charAt(length) == ANY_CHARACTER)) {
                length++;
            }
            stepCount += length + 1;
            if (length == segment.length()) {
                break;
            }
        }
        execution.countSteps(stepCount);
        return start <= lastStart ? start : -1;
    }
}

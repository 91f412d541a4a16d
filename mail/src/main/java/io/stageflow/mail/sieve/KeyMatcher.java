package io.stageflow.mail.sieve;

import com.google.re2j.Pattern;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The match type and the comparator of one test. It does not change after the compilation. */
final class KeyMatcher {
    private static final Map<String, IntPredicate> RELATIONS = Map.of(
            "gt", order -> order > 0,
            "ge", order -> order >= 0,
            "lt", order -> order < 0,
            "le", order -> order <= 0,
            "eq", order -> order == 0,
            "ne", order -> order != 0);
    private static final int STEPS_PER_COMPARISON = 32;

    private String matchType = "is";
    private IntPredicate relation = order -> order == 0;
    private Collation collation = Collation.ASCII_CASEMAP;

    /** Returns whether {@code tag} is a match type or a comparator. */
    boolean readTag(ArgumentReader reader, String tag) {
        switch (tag) {
            case "is", "contains", "matches" -> {}
            case "regex" -> reader.checkRequired("regex");
            case "value", "count" -> {
                reader.checkRequired("relational");
                IntPredicate named = RELATIONS.get(reader.readKeyword("the relation"));
                if (named == null) {
                    throw reader.node.createError("expected the relation gt, ge, lt, le, eq or ne");
                }
                relation = named;
            }
            case "comparator" -> {
                collation = readCollation(reader);
                return true;
            }
            default -> {
                return false;
            }
        }
        reader.claimGroup("match type");
        matchType = tag;
        return true;
    }

    private static Collation readCollation(ArgumentReader reader) {
        String name = reader.readKeyword("the comparator");
        Collation collation = Stream.of(Collation.values())
                .filter(candidate -> candidate.sieveName.equals(name))
                .findFirst()
                .orElseThrow(() -> reader.node.createError("the comparator \"" + name + "\" is not supported"));
        if (collation == Collation.ASCII_NUMERIC) {
            reader.checkRequired("comparator-" + name);
        }
        return collation;
    }

    boolean countsValues() {
        return matchType.equals("count");
    }

    List<Template> readKeys(ArgumentReader reader) {
        List<Template> keys = reader.readStrings("the keys");
        if (collation == Collation.ASCII_NUMERIC
                && List.of("contains", "matches", "regex").contains(matchType)) {
            throw reader.node.createError("i;ascii-numeric does not support :" + matchType);
        }
        for (Template key : keys) {
            if (matchType.equals("regex") && !key.hasVariables()) {
                reader.extensions.checkRegex(reader.node, key.source(), collation);
            }
        }
        return keys;
    }

    /** Reads the keys, which are the last argument, and returns a test of whether one matches one of the values. */
    Predicate<Execution> compileTest(ArgumentReader reader, Function<Execution, List<String>> values) {
        List<Template> keys = readKeys(reader);
        // RFC 5173 section 6.
        boolean setsVariables = reader.extensions.containsName("variables")
                && !reader.node.name().equals("body");
        return execution -> matchValues(values.apply(execution), execution.expandTexts(keys), setsVariables, execution);
    }

    boolean matchValues(List<String> values, List<String> keys, boolean setsVariables, Execution execution) {
        List<String> compared = countsValues() ? List.of(String.valueOf(values.size())) : values;
        if (compared.isEmpty()) {
            return false;
        }
        var matchers = keys.stream().map(key -> createMatcher(key, execution)).toList();
        for (String value : compared) {
            for (var matcher : matchers) {
                execution.countSteps(STEPS_PER_COMPARISON);
                List<String> groups = matcher.apply(value);
                if (groups != null) {
                    if (setsVariables && !groups.isEmpty()) {
                        execution.setMatchVariables(groups);
                    }
                    return true;
                }
            }
        }
        return false;
    }

    /** The function returns null for a mismatch, and otherwise the match variables, if the match type has any. */
    private Function<String, @Nullable List<String>> createMatcher(String key, Execution execution) {
        return switch (matchType) {
            case "matches" -> new WildcardPattern(key, /* hasWildcards= */ true, collation, execution)::matchValue;
            case "contains" -> {
                WildcardPattern pattern = new WildcardPattern(key, /* hasWildcards= */ false, collation, execution);
                yield value -> pattern.isContainedIn(value) ? List.of() : null;
            }
            case "regex" -> {
                RegexKey regex = RegexKey.createKey(key, collation);
                execution.countSteps(regex.getCompilationStepCount());
                Pattern pattern = regex.compilePattern();
                yield value -> regex.matchValue(pattern, value, execution);
            }
            default ->
                value -> {
                    execution.countSteps(
                            collation == Collation.ASCII_NUMERIC
                                    ? 8L * (key.length() + value.length())
                                    : Math.min(key.length(), value.length()));
                    return relation.test(collation.compareTexts(value, key)) ? List.of() : null;
                };
        };
    }
}

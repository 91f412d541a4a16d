package io.stageflow.mail.sieve;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The modifiers of {@code set} (RFC 5229 section 4.1). */
final class Modifiers {
    private record Modifier(int precedence, UnaryOperator<String> function) {}

    private static final Map<String, Modifier> MODIFIERS_BY_TAG = Map.of(
            "lower", new Modifier(40, text -> text.toLowerCase(Locale.ROOT)),
            "upper", new Modifier(40, text -> text.toUpperCase(Locale.ROOT)),
            "lowerfirst", new Modifier(30, text -> changeFirst(text, first -> first.toLowerCase(Locale.ROOT))),
            "upperfirst", new Modifier(30, text -> changeFirst(text, first -> first.toUpperCase(Locale.ROOT))),
            "quotewildcard", new Modifier(20, text -> text.replaceAll("[*?\\\\]", "\\\\$0")),
            "quoteregex", new Modifier(20, com.google.re2j.Pattern::quote),
            "length", new Modifier(10, text -> String.valueOf(text.codePointCount(0, text.length()))));

    private Modifiers() {}

    /** Returns the functions in the order in which they apply. */
    static List<UnaryOperator<String>> readModifiers(ArgumentReader reader) {
        Map<Integer, UnaryOperator<String>> functions = new TreeMap<>(Collections.reverseOrder());
        reader.readTags(tag -> {
            Modifier modifier = MODIFIERS_BY_TAG.get(tag);
            if (modifier != null) {
                reader.claimGroup("modifier of precedence " + modifier.precedence());
                functions.put(modifier.precedence(), modifier.function());
            }
            return modifier != null;
        });
        return List.copyOf(functions.values());
    }

    private static String changeFirst(String text, UnaryOperator<String> change) {
        int length = text.isEmpty() ? 0 : text.offsetByCodePoints(0, 1);
        return change.apply(text.substring(0, length)) + text.substring(length);
    }
}

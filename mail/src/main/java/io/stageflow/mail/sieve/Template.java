package io.stageflow.mail.sieve;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A string of a script, which may refer to variables (RFC 5229 section 3). */
record Template(String source, boolean hasVariables) {
    private static final Pattern REFERENCE = Pattern.compile("\\$\\{(?:([A-Za-z_][A-Za-z0-9_]*+)|0*([0-9]{1,9}))}");

    /** Expanded text stays in memory, so the step limit must bound it more tightly than comparisons. */
    private static final int STEPS_PER_CHARACTER = 16;

    static Template parseTemplate(String source, Extensions extensions) {
        return new Template(
                source,
                extensions.containsName("variables")
                        && REFERENCE.matcher(source).find());
    }

    String expandText(Execution execution) {
        return expandText(execution, 0);
    }

    /** Expands a MIME entity. A value in its header stays in one line, because it may be the sender's text. */
    String expandEntity(Execution execution) {
        int separatorIndex = ("\r\n" + source).indexOf("\r\n\r\n");
        return expandText(execution, separatorIndex < 0 ? source.length() : separatorIndex);
    }

    private String expandText(Execution execution, int headerLength) {
        if (!hasVariables) {
            return source;
        }
        execution.countSteps((long) STEPS_PER_CHARACTER * source.length());
        return REFERENCE.matcher(source).replaceAll(reference -> {
            String value = reference.group(1) != null
                    ? execution.getVariable(reference.group(1).toLowerCase(Locale.ROOT))
                    : execution.getMatchVariable(Integer.parseInt(reference.group(2)));
            execution.countSteps((long) STEPS_PER_CHARACTER * value.length());
            return Matcher.quoteReplacement(
                    reference.start() < headerLength ? value.replaceAll("\\p{Cc}", " ") : value);
        });
    }
}

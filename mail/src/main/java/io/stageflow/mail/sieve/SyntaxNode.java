package io.stageflow.mail.sieve;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command or a test. Names and tags are in lower case.
 *
 * @param hasTestList whether {@code tests} are in parentheses
 * @param block null for a test, and for a command that ends with a semicolon
 */
record SyntaxNode(
        String name,
        int lineNumber,
        List<Argument> arguments,
        List<SyntaxNode> tests,
        boolean hasTestList,
        @Nullable List<SyntaxNode> block) {
    sealed interface Argument {}

    record Tag(String name) implements Argument {}

    record Quantity(long value) implements Argument {}

    record Strings(List<String> values, boolean isList) implements Argument {}

    SieveException createError(String problem) {
        return new SieveException(lineNumber, name + ": " + problem);
    }
}

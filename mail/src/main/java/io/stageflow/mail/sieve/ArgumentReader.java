package io.stageflow.mail.sieve;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;

/** Consumes the arguments of one command or test, and throws a {@link SieveException} that names what it expected. */
final class ArgumentReader {
    final SyntaxNode node;
    final Extensions extensions;

    private final ArrayDeque<SyntaxNode.Argument> arguments;
    private final Set<String> usedGroups = new HashSet<>();

    ArgumentReader(SyntaxNode node, Extensions extensions) {
        this.node = node;
        this.extensions = extensions;
        this.arguments = new ArrayDeque<>(node.arguments());
    }

    /** Passes each leading tag to {@code tagReader}, which consumes its values and returns whether it knows the tag. */
    void readTags(Predicate<String> tagReader) {
        while (arguments.peek() instanceof SyntaxNode.Tag(String name)) {
            arguments.remove();
            claimGroup(":" + name);
            if (!tagReader.test(name)) {
                throw node.createError("the tag :" + name + " is unknown");
            }
        }
    }

    /** Records a tag of {@code group}, of which there may be one. */
    void claimGroup(String group) {
        if (!usedGroups.add(group)) {
            throw node.createError("has more than one " + group);
        }
    }

    boolean hasTag(String name) {
        return usedGroups.contains(":" + name);
    }

    void checkRequired(String extension) {
        extensions.checkRequired(node, extension);
    }

    int getRemainingCount() {
        return arguments.size();
    }

    long readNumber(String description) {
        if (arguments.poll() instanceof SyntaxNode.Quantity(long value)) {
            return value;
        }
        throw node.createError("expected a number for " + description);
    }

    Template readString(String description) {
        if (arguments.peek() instanceof SyntaxNode.Strings strings && strings.isList()) {
            throw node.createError("expected one string for " + description + ", but found a list");
        }
        return readStrings(description).getFirst();
    }

    List<Template> readStrings(String description) {
        if (arguments.poll() instanceof SyntaxNode.Strings strings) {
            return strings.values().stream()
                    .map(value -> Template.parseTemplate(value, extensions))
                    .toList();
        }
        throw node.createError("expected a string for " + description);
    }

    /** Reads a string in which neither variables nor letter case have a meaning. */
    String readKeyword(String description) {
        return readString(description).source().toLowerCase(Locale.ROOT);
    }

    /** Returns the name in lower case. */
    String parseVariableName(Template name) {
        checkRequired("variables");
        if (!name.source().matches("[A-Za-z_][A-Za-z0-9_]*+")) {
            throw node.createError("\"" + name.source() + "\" is not a variable name");
        }
        return name.source().toLowerCase(Locale.ROOT);
    }

    /** Checks that no argument remains, and that no test follows. */
    void expectEnd() {
        if (!node.tests().isEmpty()) {
            throw node.createError("did not expect " + node.tests().getFirst().name() + "; a semicolon may be missing");
        }
        expectNoArgument();
    }

    /** Returns the tests in parentheses if {@code isList}, or else the only test. */
    List<SyntaxNode> readTests(boolean isList) {
        expectNoArgument();
        if (node.tests().isEmpty() || node.hasTestList() != isList) {
            throw node.createError(isList ? "expected tests in parentheses" : "expected one test, without parentheses");
        }
        return node.tests();
    }

    private void expectNoArgument() {
        if (!arguments.isEmpty()) {
            throw node.createError("has too many arguments");
        }
    }
}

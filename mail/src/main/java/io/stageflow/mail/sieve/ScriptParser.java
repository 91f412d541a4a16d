package io.stageflow.mail.sieve;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The grammar of RFC 5228 section 8. A line may also end with LF or CR alone. */
final class ScriptParser {
    static final int MAX_DEPTH = 32;

    private static final Pattern IDENTIFIER = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*+");
    private static final Pattern NUMBER = Pattern.compile("([0-9]++)([KkMmGg]?)");
    private static final Pattern MULTI_LINE_START = Pattern.compile("(?i)text:[ \t]*+(?:#[^\n]*+)?\n");
    private static final char END = '\0';

    private final String text;
    private int position;
    private int lineNumber = 1;

    private ScriptParser(String script) {
        text = (script.startsWith("\uFEFF") ? script.substring(1) : script).replaceAll("\r\n?", "\n") + "\n";
    }

    static List<SyntaxNode> parseScript(String script) {
        if (script.indexOf(END) >= 0) {
            throw new SieveException("the script has a NUL character; it must be encoded in UTF-8");
        }
        return new ScriptParser(script).parseCommands(END, 0);
    }

    private List<SyntaxNode> parseCommands(char terminator, int depth) {
        List<SyntaxNode> commands = new ArrayList<>();
        while (peekCharacter() != terminator && peekCharacter() != END) {
            SyntaxNode head = parseNode(depth);
            List<SyntaxNode> block = null;
            if (acceptCharacter('{')) {
                block = parseCommands('}', depth + 1);
            }
            expectCharacter(block == null ? ';' : '}');
            commands.add(new SyntaxNode(
                    head.name(), head.lineNumber(), head.arguments(), head.tests(), head.hasTestList(), block));
        }
        return commands;
    }

    private SyntaxNode parseNode(int depth) {
        if (depth > MAX_DEPTH) {
            throw new SieveException(lineNumber, "blocks and tests are nested deeper than " + MAX_DEPTH + " levels");
        }
        peekCharacter();
        int startLineNumber = lineNumber;
        String name = readIdentifier();
        List<SyntaxNode.Argument> arguments = new ArrayList<>();
        while (true) {
            char next = peekCharacter();
            if (acceptCharacter(':')) {
                arguments.add(new SyntaxNode.Tag(readIdentifier()));
            } else if (next >= '0' && next <= '9') {
                arguments.add(new SyntaxNode.Quantity(readNumber()));
            } else if (acceptCharacter('[')) {
                arguments.add(new SyntaxNode.Strings(parseList(this::readString, ']'), /* isList= */ true));
            } else if (next == '"' || matchPattern(MULTI_LINE_START).lookingAt()) {
                arguments.add(new SyntaxNode.Strings(List.of(readString()), /* isList= */ false));
            } else {
                break;
            }
        }
        boolean hasTestList = acceptCharacter('(');
        List<SyntaxNode> tests = hasTestList
                ? parseList(() -> parseNode(depth + 1), ')')
                : matchPattern(IDENTIFIER).lookingAt() ? List.of(parseNode(depth + 1)) : List.of();
        return new SyntaxNode(name, startLineNumber, arguments, tests, hasTestList, null);
    }

    private <T> List<T> parseList(Supplier<T> elementParser, char terminator) {
        List<T> elements = new ArrayList<>();
        do {
            elements.add(elementParser.get());
        } while (acceptCharacter(','));
        expectCharacter(terminator);
        return elements;
    }

    private String readIdentifier() {
        Matcher identifier = matchPattern(IDENTIFIER);
        if (!identifier.lookingAt()) {
            throw createSyntaxError("a name");
        }
        position = identifier.end();
        return identifier.group().toLowerCase(Locale.ROOT);
    }

    private long readNumber() {
        Matcher number = matchPattern(NUMBER);
        number.lookingAt();
        position = number.end();
        int exponent = number.group(2).isEmpty()
                ? 0
                : 1 + "KMG".indexOf(number.group(2).toUpperCase(Locale.ROOT));
        try {
            return Math.multiplyExact(Long.parseLong(number.group(1)), 1L << (10 * exponent));
        } catch (NumberFormatException | ArithmeticException _) {
            throw new SieveException(lineNumber, "the number exceeds " + Long.MAX_VALUE);
        }
    }

    private String readString() {
        StringBuilder value = new StringBuilder();
        int end;
        if (acceptCharacter('"')) {
            for (end = position; end < text.length() && text.charAt(end) != '"'; end++) {
                end += text.charAt(end) == '\\' ? 1 : 0;
                value.append(text.charAt(end));
            }
            if (end++ == text.length()) {
                throw new SieveException(lineNumber, "the string has no closing quote");
            }
        } else {
            Matcher start = matchPattern(MULTI_LINE_START);
            if (!start.lookingAt()) {
                throw createSyntaxError("a string");
            }
            end = text.indexOf("\n.\n", start.end() - 1);
            if (end < 0) {
                throw new SieveException(lineNumber, "the text does not end with a line that has only a period");
            }
            value.append(text.substring(start.end() - 1, end + 1).replace("\n..", "\n."))
                    .deleteCharAt(0);
            end += 2;
        }
        advanceTo(end);
        return value.toString().replace("\n", "\r\n");
    }

    /** Skips white space and comments. */
    private char peekCharacter() {
        while (position < text.length()) {
            char next = text.charAt(position);
            if (next == ' ' || next == '\t' || next == '\n') {
                advanceTo(position + 1);
            } else if (next == '#') {
                position = text.indexOf('\n', position);
            } else if (text.startsWith("/*", position)) {
                int end = text.indexOf("*/", position + 2);
                if (end < 0) {
                    throw new SieveException(lineNumber, "the comment does not end with */");
                }
                advanceTo(end + 2);
            } else {
                return next;
            }
        }
        return END;
    }

    private void advanceTo(int end) {
        for (; position < end; position++) {
            lineNumber += text.charAt(position) == '\n' && position + 1 < text.length() ? 1 : 0;
        }
    }

    private boolean acceptCharacter(char expected) {
        boolean isPresent = peekCharacter() == expected;
        position += isPresent ? 1 : 0;
        return isPresent;
    }

    private void expectCharacter(char expected) {
        if (!acceptCharacter(expected)) {
            throw createSyntaxError("'" + expected + "'");
        }
    }

    private Matcher matchPattern(Pattern pattern) {
        return pattern.matcher(text).region(position, text.length());
    }

    private SieveException createSyntaxError(String expected) {
        String found = position == text.length()
                ? "the end of the script"
                : "'" + Character.toString(text.codePointAt(position)) + "'";
        return new SieveException(lineNumber, "expected " + expected + ", but found " + found);
    }
}

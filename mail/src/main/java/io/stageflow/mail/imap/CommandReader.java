package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.net.Digits;
import io.stageflow.mail.proto.FlagSet;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Parses one command as it arrives. Each {@code read} method first skips spaces, and throws a BAD {@link ImapException}
 * that names what it expected.
 */
sealed class CommandReader permits ManageSieveReader {
    private static final Pattern LITERAL = Pattern.compile("\\{([0-9]{1,18})(\\+?)}$");
    private static final Pattern MOD_SEQUENCE = Pattern.compile("[0-9]{1,19}");

    private final ImapConnection connection;
    private final FolderNames folderNames;
    private int remainingBytes;
    private String line = "";
    private int position;
    private String tag = "*";

    /** Reads one element of a list. */
    interface ElementReader<T> {
        T readElement() throws IOException;
    }

    /** Reads the first line of a command of at most {@code maxCommandBytes}, not counting an appended message. */
    CommandReader(ImapConnection connection, int maxCommandBytes, FolderNames folderNames) throws IOException {
        this.folderNames = folderNames;
        this.connection = connection;
        this.remainingBytes = maxCommandBytes;
        readLine();
    }

    void readTag() {
        tag = readToken("*+");
    }

    /** Returns an asterisk unless {@link #readTag} has succeeded. */
    String getTag() {
        return tag;
    }

    /** Continues with the line that follows a literal. */
    void readNextLine() throws IOException {
        readLine();
        checkLength();
    }

    /** The caller checks the first line once it has read the tag. */
    void checkLength() {
        if (remainingBytes < 0) {
            throw ImapException.createBad("[TOOBIG] The command exceeds its length limit");
        }
    }

    private void readLine() throws IOException {
        line = connection.readLine(Math.max(0, remainingBytes));
        remainingBytes = Math.max(-1, remainingBytes - line.length() - 1);
        position = 0;
    }

    /** Returns the next character that is not a space, or LF at the end of the command. */
    char peekCharacter() {
        while (position < line.length() && line.charAt(position) == ' ') {
            position++;
        }
        return position < line.length() ? line.charAt(position) : '\n';
    }

    boolean acceptCharacter(char expected) {
        boolean isPresent = peekCharacter() == expected;
        position += isPresent ? 1 : 0;
        return isPresent;
    }

    void expectCharacter(char expected) {
        if (!acceptCharacter(expected)) {
            throw ImapException.createBad("Expected " + expected + " at position=" + position);
        }
    }

    void expectEnd() {
        if (peekCharacter() != '\n') {
            throw ImapException.createBad("Expected the end of the command at position=" + position);
        }
    }

    boolean acceptKeyword(String keyword) {
        peekCharacter();
        boolean isPresent = line.regionMatches(true, position, keyword + " ", 0, keyword.length() + 1);
        position += isPresent ? keyword.length() : 0;
        return isPresent;
    }

    /** Reads up to a space, a control character, a parenthesis, a quote, a brace or one of {@code delimiters}. */
    String readToken(String delimiters) {
        peekCharacter();
        int start = position;
        while (position < line.length()
                && line.charAt(position) > ' '
                && "(){\"".indexOf(line.charAt(position)) < 0
                && delimiters.indexOf(line.charAt(position)) < 0) {
            position++;
        }
        if (start == position) {
            throw ImapException.createBad("Expected an atom at position=" + position);
        }
        return line.substring(start, position);
    }

    String readKeyword() {
        return readToken("[]<").toUpperCase(Locale.ROOT);
    }

    String readMechanism() throws IOException {
        return readKeyword();
    }

    /** Returns the line that sends a challenge of a SASL mechanism. */
    String formatChallenge(String base64) {
        return "+ " + base64;
    }

    long readNumber() {
        return parseNumber(readToken(".>"));
    }

    /** Reads a number of up to 63 bits. */
    long readModSequence() {
        String text = readToken("");
        if (!MOD_SEQUENCE.matcher(text).matches() || Long.parseUnsignedLong(text) < 0) {
            throw ImapException.createBad("Expected a mod-sequence below 2^63");
        }
        return Long.parseLong(text);
    }

    static long parseNumber(String text) {
        if (text.length() > 18 || !Digits.isDecimal(text)) {
            throw ImapException.createBad("Expected a number");
        }
        return Long.parseLong(text);
    }

    /** Reads an atom, a quoted string or a literal. */
    String readString() throws IOException {
        StringBuilder text = new StringBuilder();
        if (acceptCharacter('"')) {
            for (; position < line.length() && line.charAt(position) != '"'; position++) {
                position += line.charAt(position) == '\\' && position + 1 < line.length() ? 1 : 0;
                text.append(line.charAt(position));
            }
            expectCharacter('"');
        } else if (peekCharacter() == '{') {
            long length = peekLiteralLength();
            if (length > remainingBytes) {
                throw ImapException.createBad("[TOOBIG] literalLength=" + length + " exceeds " + remainingBytes);
            }
            connection.addCommandText(length);
            startLiteral();
            while (text.length() < length) {
                text.append(ISO_8859_1.decode(connection.readBytes(length - text.length())));
            }
            remainingBytes -= text.length();
            readNextLine();
        } else {
            return readToken("");
        }
        return text.toString();
    }

    /** Reads a string and decodes its bytes. */
    String readText(Charset charset) throws IOException {
        return new String(readString().getBytes(ISO_8859_1), charset);
    }

    String readFolderName() throws IOException {
        return folderNames.parseName(readString());
    }

    long peekLiteralLength() {
        peekCharacter();
        Matcher literal = LITERAL.matcher(line).region(position, line.length());
        if (!literal.matches()) {
            throw ImapException.createBad("Expected a literal at position=" + position);
        }
        return Long.parseLong(literal.group(1));
    }

    /** Whether the client waits for {@link #startLiteral} before it sends the literal. */
    boolean isLiteralSynchronizing() {
        return !line.endsWith("+}");
    }

    /** Asks the client for the literal. The caller reads its bytes and then calls {@link #readNextLine}. */
    void startLiteral() throws IOException {
        if (isLiteralSynchronizing()) {
            connection.writeLine("+ Ready");
        }
    }

    /** Reads a parenthesized list, or one element without parentheses. */
    <T> List<T> readList(ElementReader<T> reader) throws IOException {
        if (!acceptCharacter('(')) {
            return List.of(reader.readElement());
        }
        List<T> elements = new ArrayList<>();
        while (!acceptCharacter(')')) {
            elements.add(reader.readElement());
        }
        return elements;
    }

    FlagSet readFlags() throws IOException {
        FlagSet.Builder flags = FlagSet.newBuilder();
        for (String name : readList(() -> readToken("%*]"))) {
            if (name.contains("\\")) {
                flags.setFlagMask(flags.getFlagMask()
                        | Stream.of(SystemFlag.values())
                                .filter(flag -> flag.imapName.equalsIgnoreCase(name))
                                .findFirst()
                                .orElseThrow(() -> ImapException.createBad("The system flag cannot be stored"))
                                .mask);
            } else if (name.length() <= Keywords.MAX_LENGTH && name.chars().allMatch(character -> character < 127)) {
                flags.addKeywords(name);
            } else {
                throw ImapException.createBad("A keyword has at most " + Keywords.MAX_LENGTH + " ASCII characters");
            }
        }
        return flags.build();
    }

    /** Skips the literals that the client sends without waiting, so that their content never runs as a command. */
    void skipRemainder() throws IOException {
        while (!isLiteralSynchronizing()) {
            Matcher literal = LITERAL.matcher(line);
            if (!literal.find()) {
                return;
            }
            for (long length = Long.parseLong(literal.group(1)); length > 0; ) {
                length -= connection.readBytes(length).remaining();
            }
            readLine();
        }
    }
}

package io.stageflow.mail.smtp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.mail.net.Digits;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses command lines (RFC 5321 4.1). Like Postfix, it accepts spaces before a path and a path without angle brackets.
 */
final class CommandParser {
    /** RFC 5321 4.5.3.1.3 allows 254 bytes. Forwarders and mailing lists generate longer reverse paths. */
    static final int MAX_SENDER_SIZE_BYTES = 900;

    static final int MAX_RECIPIENT_SIZE_BYTES = 254;

    private static final int MAX_HELO_LENGTH = 255;
    private static final int MAX_LONG_DIGIT_COUNT = 18;
    private static final Pattern CHUNK_ARGUMENT = Pattern.compile("([0-9]{1,18})( +LAST)?", Pattern.CASE_INSENSITIVE);

    /** An address and the text that follows it. */
    private record MailPath(String address, String parameters) {}

    private CommandParser() {}

    static Command parseCommand(String line) {
        String text = line.strip();
        int spaceIndex = text.indexOf(' ');
        String verb = (spaceIndex < 0 ? text : text.substring(0, spaceIndex)).toUpperCase(Locale.ROOT);
        String argument = spaceIndex < 0 ? "" : text.substring(spaceIndex + 1).stripLeading();
        return switch (verb) {
            case "EHLO", "HELO", "LHLO" ->
                argument.isEmpty()
                        ? new Command.Answered(Reply.MISSING_HOSTNAME)
                        : new Command.Hello(sanitizeHeloName(argument), !verb.equals("HELO"), verb.equals("LHLO"));
            case "XCLIENT" ->
                new Command.ClientOverride(ClientAttributes.parseAttributes(argument, ClientAttributes.XCLIENT_NAMES));
            case "XFORWARD" ->
                new Command.ForwardedClient(
                        ClientAttributes.parseAttributes(argument, ClientAttributes.XFORWARD_NAMES));
            case "MAIL" -> parseMail(argument);
            case "RCPT" -> parseRecipient(argument);
            case "BDAT" -> parseChunk(argument);
            case "DATA", "RSET", "STARTTLS", "QUIT" ->
                argument.isEmpty() ? Command.Keyword.valueOf(verb) : new Command.Answered(Reply.UNEXPECTED_ARGUMENT);
            case "NOOP" -> new Command.Answered(Reply.OK);
            case "HELP" -> new Command.Answered(Reply.HELP);
            case "VRFY" -> new Command.Answered(Reply.CANNOT_VERIFY);
            case "AUTH", "EXPN", "ETRN", "TURN" -> new Command.Answered(Reply.NOT_IMPLEMENTED);
            default -> new Command.Answered(Reply.UNKNOWN_COMMAND);
        };
    }

    /** Replaces the characters that would change the structure of a Received header. */
    static String sanitizeHeloName(String name) {
        char[] characters =
                name.substring(0, Math.min(name.length(), MAX_HELO_LENGTH)).toCharArray();
        for (int index = 0; index < characters.length; index++) {
            if (characters[index] <= ' ' || characters[index] > '~' || "<>()\\\";@".indexOf(characters[index]) >= 0) {
                characters[index] = '?';
            }
        }
        return new String(characters);
    }

    private static Command parseMail(String argument) {
        if (!argument.regionMatches(true, 0, "FROM:", 0, "FROM:".length())) {
            return new Command.Answered(Reply.MAIL_SYNTAX);
        }
        MailPath path = parsePath(argument.substring("FROM:".length()).stripLeading(), MAX_SENDER_SIZE_BYTES);
        if (path == null) {
            return new Command.Answered(Reply.INVALID_SENDER);
        }
        long sizeBytes = 0;
        boolean isUtf8 = false;
        for (String parameter : path.parameters().toUpperCase(Locale.ROOT).split(" ", -1)) {
            if (parameter.startsWith("SIZE=")) {
                String digits = parameter.substring("SIZE=".length());
                if (!Digits.isDecimal(digits)) {
                    return new Command.Answered(Reply.INVALID_SIZE);
                }
                sizeBytes = digits.length() > MAX_LONG_DIGIT_COUNT ? Long.MAX_VALUE : Long.parseLong(digits);
            } else if (parameter.startsWith("BODY=")) {
                if (!parameter.equals("BODY=7BIT") && !parameter.equals("BODY=8BITMIME")) {
                    return new Command.Answered(Reply.INVALID_BODY_TYPE);
                }
            } else if (parameter.equals("SMTPUTF8")) {
                isUtf8 = true;
            } else if (!parameter.isEmpty() && !parameter.startsWith("AUTH=")) {
                // AUTH= is ignored, as RFC 4954 5 prescribes for clients that have not authenticated.
                return new Command.Answered(Reply.UNKNOWN_PARAMETER);
            }
        }
        return new Command.Mail(path.address(), sizeBytes, isUtf8);
    }

    private static Command parseRecipient(String argument) {
        if (!argument.regionMatches(true, 0, "TO:", 0, "TO:".length())) {
            return new Command.Answered(Reply.RCPT_SYNTAX);
        }
        MailPath path = parsePath(argument.substring("TO:".length()).stripLeading(), MAX_RECIPIENT_SIZE_BYTES);
        if (path == null || path.address().isEmpty()) {
            return new Command.Answered(Reply.INVALID_RECIPIENT);
        }
        return path.parameters().isEmpty()
                ? new Command.Recipient(path.address())
                : new Command.Answered(Reply.UNKNOWN_PARAMETER);
    }

    private static Command parseChunk(String argument) {
        Matcher matcher = CHUNK_ARGUMENT.matcher(argument);
        return matcher.matches()
                ? new Command.Chunk(Long.parseLong(matcher.group(1)), matcher.group(2) != null)
                : new Command.Answered(Reply.BDAT_SYNTAX);
    }

    /** Returns null if {@code text} does not start with a well-formed path. */
    private static @Nullable MailPath parsePath(String text, int maxSizeBytes) {
        boolean hasBrackets = text.startsWith("<");
        int startIndex = hasBrackets ? 1 : 0;
        int endIndex = findAddressEnd(text, startIndex);
        if (endIndex <= 0 || (hasBrackets && !text.startsWith(">", endIndex))) {
            return null;
        }
        String address = text.substring(startIndex, endIndex);
        String parameters = text.substring(hasBrackets ? endIndex + 1 : endIndex);
        if (address.startsWith("@")) {
            // RFC 5321 appendix C: a source route is accepted and ignored.
            address = address.substring(address.indexOf(':') + 1);
        }
        boolean isValid = !address.startsWith("@")
                && !address.endsWith("@")
                && address.getBytes(UTF_8).length <= maxSizeBytes
                && (parameters.isEmpty() || parameters.startsWith(" "));
        return isValid ? new MailPath(address, parameters.stripLeading()) : null;
    }

    /**
     * Returns the index of the first unquoted space or angle bracket, or -1 for an open quote or an invalid character.
     */
    private static int findAddressEnd(String text, int startIndex) {
        boolean isQuoted = false;
        boolean isEscaped = false;
        for (int index = startIndex; index < text.length(); index++) {
            char character = text.charAt(index);
            if (Character.isISOControl(character)) {
                return -1;
            }
            if (!isQuoted && (character == ' ' || character == '<' || character == '>')) {
                return index;
            }
            isQuoted ^= character == '"' && !isEscaped;
            isEscaped = isQuoted && !isEscaped && character == '\\';
        }
        return isQuoted ? -1 : text.length();
    }
}

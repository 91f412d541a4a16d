package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What a client presents in LOGIN or AUTHENTICATE. */
sealed interface Credentials {
    /** RFC 7628 3.1. It has no channel binding, and some clients write {@code user=} for {@code a=}. */
    Pattern OAUTHBEARER_HEADER = Pattern.compile("[ny],(?:(?:a|user)=([^,]*))?,?");

    /** Returns the login name of the mailbox to open, or an empty string for the authenticated user's own. */
    String ownerName();

    record Password(String ownerName, String userName, String password) implements Credentials {}

    record BearerToken(String ownerName, String token) implements Credentials {}

    /** A master user follows the owner's name and an asterisk, for clients without AUTHENTICATE. */
    static Credentials readLogin(CommandReader reader, LoginMethods methods) throws IOException {
        String userName = reader.readText(UTF_8);
        String password = reader.readText(UTF_8);
        int separatorIndex = userName.lastIndexOf('*');
        return separatorIndex > 0 && methods.isMasterUser(userName.substring(separatorIndex + 1))
                ? new Password(userName.substring(0, separatorIndex), userName.substring(separatorIndex + 1), password)
                : new Password("", userName, password);
    }

    static Credentials readSasl(CommandReader reader, ImapConnection connection, LoginMethods methods)
            throws IOException {
        String mechanism = reader.readMechanism().toUpperCase(Locale.ROOT);
        if (!methods.listMechanisms().contains(mechanism)) {
            throw ImapException.createNo("The mechanisms are " + String.join(", ", methods.listMechanisms()));
        }
        if (reader.peekCharacter() == '\n') {
            connection.writeLine(reader.formatChallenge(""));
            reader.readNextLine();
        }
        String response;
        try {
            response = new String(Base64.getDecoder().decode(reader.readString().getBytes(ISO_8859_1)), UTF_8);
        } catch (IllegalArgumentException _) {
            throw ImapException.createBad("Authentication was cancelled, or the response is not base64");
        }
        return mechanism.equals("PLAIN") ? parsePlain(response) : parseBearer(mechanism, response);
    }

    private static Credentials parsePlain(String response) {
        String[] fields = response.split("\0", -1);
        if (fields.length != 3) {
            throw ImapException.createNo("[AUTHORIZATIONFAILED] Expected an identity, a user name and a password");
        }
        return new Password(fields[0], fields[1], fields[2]);
    }

    /** A response without a token is how a client asks for the server's error. */
    private static Credentials parseBearer(String mechanism, String response) {
        List<String> fields = List.of(response.split("\1", -1));
        String ownerName = findValue(fields, "user=");
        if (mechanism.equals("OAUTHBEARER")) {
            Matcher header = OAUTHBEARER_HEADER.matcher(fields.getFirst());
            if (!header.matches()) {
                throw ImapException.createNo("[AUTHENTICATIONFAILED] The response lacks the header of RFC 7628");
            }
            ownerName = header.group(1) == null
                    ? ""
                    : header.group(1).replace("=2C", ",").replace("=3D", "=");
        }
        return new BearerToken(ownerName, findValue(fields, "auth=Bearer ").strip());
    }

    private static String findValue(List<String> fields, String prefix) {
        return fields.stream()
                .filter(field -> field.regionMatches(/* ignoreCase= */ true, 0, prefix, 0, prefix.length()))
                .map(field -> field.substring(prefix.length()))
                .findFirst()
                .orElse("");
    }
}

package io.stageflow.mail.imapsource;

import java.net.URI;

/**
 * An account of an IMAP server and the means to log in.
 *
 * @param masterUser the user who has the password and acts as {@code login}, or an empty string
 * @param authorities the trusted certificates in PEM format, or an empty string for Java's trust store
 */
public record ImapAccount(String url, String login, String masterUser, String password, String authorities) {
    /** The error omits {@code text}, which may contain a password. */
    public static URI parseUrl(String text) {
        if (!text.matches("imaps?://([A-Za-z0-9.-]+|\\[[0-9A-Fa-f:.]+])(:[0-9]{1,5})?/?")
                || URI.create(text).getHost() == null) {
            throw new IllegalArgumentException("expected imaps://HOST[:PORT] or imap://HOST[:PORT]");
        }
        return URI.create(text);
    }

    /** Omits the password. */
    @Override
    public String toString() {
        return login + " at " + url;
    }
}

package io.stageflow.server.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.regex.Pattern;

/** Prepares an HTTP request target, which servers read as ISO-8859-1, for percent-decoding as UTF-8. */
public final class RequestTargets {
    private static final Pattern NON_ASCII_BYTE = Pattern.compile("[\\x80-\\xFF]");

    private RequestTargets() {}

    /**
     * Escapes the non-ASCII bytes that clients such as curl send. Throws for malformed UTF-8, which a decoder would
     * replace by U+FFFD, merging different keys.
     */
    public static String escapeTarget(String target) throws IOException {
        try {
            UTF_8.newDecoder().decode(ISO_8859_1.encode(QueryStringDecoder.decodeComponent(target, ISO_8859_1)));
        } catch (CharacterCodingException failure) {
            throw new IOException("the request target is not valid UTF-8", failure);
        }
        return NON_ASCII_BYTE
                .matcher(target)
                .replaceAll(match -> "%" + Integer.toHexString(match.group().charAt(0)));
    }
}

package io.stageflow.server.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;

/** Reads and checks the secrets that HTTP clients send in {@code Authorization: Bearer}. */
public final class BearerToken {
    private BearerToken() {}

    public static String readFile(Path file) throws IOException {
        String token = Files.readString(file).replace("\uFEFF", "").strip();
        if (!token.matches("[!-~]{16,}")) {
            throw new IOException(file + " must hold at least 16 printable ASCII characters");
        }
        return token;
    }

    /** Compares in constant time. */
    public static boolean matchesHeader(String token, String authorizationHeader) {
        return MessageDigest.isEqual(authorizationHeader.getBytes(UTF_8), ("Bearer " + token).getBytes(UTF_8));
    }
}

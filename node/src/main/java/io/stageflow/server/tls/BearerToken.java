package io.stageflow.server.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.server.config.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.MessageDigest;
import java.util.UUID;

/** Reads and checks the secrets that HTTP clients send in {@code Authorization: Bearer}. */
public final class BearerToken {
    public static final String ADMIN_FILE_NAME = "admin.token";

    private BearerToken() {}

    public static String readFile(Path file) throws IOException {
        String token = Files.readString(file).replace("\uFEFF", "").strip();
        if (!token.matches("[!-~]{16,}")) {
            throw new IOException(file + " must hold at least 16 printable ASCII characters");
        }
        return token;
    }

    /** Creates {@code file} with a random token unless it exists, and checks that other users cannot read it. */
    public static Path prepareFile(Path file) throws IOException {
        if (!Files.exists(file)) {
            PrivateFiles.createIfAbsent(file, UUID.randomUUID() + "\n");
        }
        if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
            throw new IOException("all users can read file=%s; replace its token and run `chmod 600`".formatted(file));
        }
        readFile(file);
        return file;
    }

    /** Whether the header has the token that {@code file} holds now. An unreadable file matches nothing. */
    public static boolean matchesFile(Path file, String authorizationHeader) {
        try {
            return matchesHeader(readFile(file), authorizationHeader);
        } catch (IOException _) {
            return false;
        }
    }

    /** Compares in constant time. */
    public static boolean matchesHeader(String token, String authorizationHeader) {
        return MessageDigest.isEqual(authorizationHeader.getBytes(UTF_8), ("Bearer " + token).getBytes(UTF_8));
    }
}

package io.stageflow.mail.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Base64;
import java.util.concurrent.Semaphore;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.Crypt;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.generators.OpenBSDBCrypt;
import org.bouncycastle.crypto.params.Argon2Parameters;

/** Verifies SHA-crypt, bcrypt and Argon2 hashes in their usual text formats. */
final class PasswordHashes {
    private static final Pattern SHA_CRYPT =
            Pattern.compile("\\$[56]\\$(rounds=[0-9]+\\$)?[./0-9A-Za-z]{1,16}\\$[./0-9A-Za-z]{43,86}");
    private static final Pattern BCRYPT = Pattern.compile("\\$2[aby]\\$[0-9]{2}\\$[./0-9A-Za-z]{53}");
    private static final Pattern ARGON2 = Pattern.compile(
            "\\$argon2(?<type>id?)\\$v=19\\$m=(?<memory>[0-9]{1,6}),t=(?<iterations>[0-9]{1,3}),p=(?<lanes>[0-9]{1,3})"
                    + "\\$(?<salt>[+/0-9A-Za-z]{11,})\\$(?<digest>[+/0-9A-Za-z]{22,})");
    /** The scheme, and then bcrypt's cost or the parameters that have names. */
    private static final Pattern COST_PARAMETERS = Pattern.compile("\\$2.\\$[0-9]+|\\$\\w+(\\$\\w+=[^$]*)*");
    /** The cost of SHA-crypt is quadratic in the password's length. */
    private static final int MAX_PASSWORD_LENGTH = 256;

    private static final int MAX_ARGON2_MEMORY_KIB = 64 * 1024;
    /** Concurrent Argon2 verifications use at most a fifth of the heap (I1). One permit is one KiB. */
    private static final Semaphore ARGON2_MEMORY = new Semaphore(
            Math.clamp(Runtime.getRuntime().maxMemory() / 5 / 1024, MAX_ARGON2_MEMORY_KIB, Integer.MAX_VALUE), true);

    private PasswordHashes() {}

    static boolean isSupported(String hash) {
        if (hash.startsWith("$a")) {
            Matcher argon2 = ARGON2.matcher(hash);
            return argon2.matches() && Integer.parseInt(argon2.group("memory")) <= MAX_ARGON2_MEMORY_KIB;
        }
        return (hash.startsWith("$2") ? BCRYPT : SHA_CRYPT).matcher(hash).matches();
    }

    /** Returns the same text for hashes whose verification takes equally long. */
    static String getCostClass(String hash) {
        Matcher parameters = COST_PARAMETERS.matcher(hash);
        return parameters.lookingAt() ? parameters.group() : "";
    }

    static boolean verifyPassword(String password, String hash) {
        if (password.length() > MAX_PASSWORD_LENGTH || !isSupported(hash)) {
            return false;
        }
        byte[] passwordBytes = password.getBytes(UTF_8);
        Matcher argon2 = ARGON2.matcher(hash);
        if (argon2.matches()) {
            int memoryKib = Integer.parseInt(argon2.group("memory"));
            ARGON2_MEMORY.acquireUninterruptibly(memoryKib);
            try {
                return verifyArgon2(passwordBytes, argon2);
            } finally {
                ARGON2_MEMORY.release(memoryKib);
            }
        }
        return hash.startsWith("$2")
                ? OpenBSDBCrypt.checkPassword(hash, passwordBytes)
                : MessageDigest.isEqual(Crypt.crypt(passwordBytes, hash).getBytes(UTF_8), hash.getBytes(UTF_8));
    }

    private static boolean verifyArgon2(byte[] password, Matcher hash) {
        Argon2BytesGenerator generator = new Argon2BytesGenerator();
        generator.init(new Argon2Parameters.Builder(
                        hash.group("type").equals("id") ? Argon2Parameters.ARGON2_id : Argon2Parameters.ARGON2_i)
                .withMemoryAsKB(Integer.parseInt(hash.group("memory")))
                .withIterations(Integer.parseInt(hash.group("iterations")))
                .withParallelism(Integer.parseInt(hash.group("lanes")))
                .withSalt(Base64.getDecoder().decode(hash.group("salt")))
                .build());
        byte[] expected = Base64.getDecoder().decode(hash.group("digest"));
        byte[] actual = new byte[expected.length];
        generator.generateBytes(password, actual);
        return MessageDigest.isEqual(actual, expected);
    }
}

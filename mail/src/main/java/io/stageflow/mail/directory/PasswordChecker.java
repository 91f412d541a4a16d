package io.stageflow.mail.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.directory.UserStore.User;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Checks passwords through a {@link PasswordQueue}, and remembers a salted digest of each one that matched a hash.
 * Clients open several connections, and webmail logs in for every page. Thread-safe.
 */
final class PasswordChecker implements AutoCloseable {
    /** bcrypt ignores the bytes beyond this length, so a password that reaches it is not the only correct one. */
    private static final int BCRYPT_PASSWORD_BYTES = 72;

    /** An entry takes about 400 bytes, so the cache takes up to 1% of the heap. */
    private static final int HEAP_BYTES_PER_ENTRY = 40_000;

    /** Limits how long a digest, which is cheaper to guess than a hash, stays in memory. */
    private static final Duration RETENTION = Duration.ofHours(1);

    private record Credentials(List<String> addresses, String hash) {}

    private final byte[] salt = new byte[16];
    private final Cache<Credentials, byte[]> digests = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ENTRY)
            .expireAfterWrite(RETENTION)
            .build();

    private final ExecutorService threads;
    private final PasswordQueue queue;

    @SuppressWarnings("ThreadPriorityCheck") // Hashing gets the idle CPU, and up to half of a saturated one.
    PasswordChecker(Metrics metrics) {
        new SecureRandom().nextBytes(salt);
        int threadCount = Math.max(2, Runtime.getRuntime().availableProcessors());
        threads = Executors.newFixedThreadPool(
                threadCount,
                Thread.ofPlatform()
                        .name("directory-password-", 0)
                        .priority(Thread.MIN_PRIORITY + 1)
                        .daemon()
                        .factory());
        queue = new PasswordQueue(threads, threadCount, System::nanoTime);
        metrics.registerGauge(
                "directory_waiting_password_checks", "Password checks that wait for a thread", queue::getWaitingCount);
        metrics.registerCounter("directory_password_checks", "Password hashes and LDAP binds", queue::getStartedCount);
    }

    /** The result is that of {@link PasswordQueue#submitCheck}. */
    CompletableFuture<Boolean> checkPassword(User user, String password) {
        String hash = user.getPasswordHash();
        if (hash == null) {
            return queue.submitCheck("", () -> user.checkPassword(password));
        }
        Credentials credentials = new Credentials(List.copyOf(user.getAddresses()), hash);
        byte[] passwordBytes = password.getBytes(UTF_8);
        byte[] digest =
                DigestUtils.updateDigest(DigestUtils.getSha256Digest(), salt).digest(passwordBytes);
        byte[] knownDigest = digests.getIfPresent(credentials);
        if (knownDigest != null) {
            // If a wrong password waited for a hash, its client could tell, and leave before the failure is counted.
            return CompletableFuture.completedFuture(MessageDigest.isEqual(digest, knownDigest));
        }
        return queue.submitCheck(PasswordHashes.getCostClass(hash), () -> {
            boolean isCorrect = user.checkPassword(password);
            // bcrypt repeats a password after a NUL, so a longer one with a NUL can match too.
            if (isCorrect && passwordBytes.length < BCRYPT_PASSWORD_BYTES && !password.contains("\0")) {
                digests.put(credentials, digest);
            }
            return isCorrect;
        });
    }

    CompletableFuture<Boolean> recheckWithServer(User user, String password, long checkEpochMillis) {
        return queue.submitCheck("", () -> user.recheckPassword(password, checkEpochMillis));
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}

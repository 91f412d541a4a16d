package io.stageflow.mail.imap;

import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;

/**
 * Limits failed logins per client address, or per /64 prefix for IPv6: a burst of 20, then one every 3 s. Thread-safe.
 */
final class LoginThrottle {
    private static final long NANOS_PER_FAILURE = Duration.ofSeconds(3).toNanos();
    private static final int BURST_COUNT = 20;
    private static final int MAX_CLIENT_COUNT = 20_000;

    /** The time at which each client's failures have all expired, in order of last use. */
    private final LinkedHashMap<Long, Long> expiryNanosByClient = new LinkedHashMap<>();

    private long failureCount;

    synchronized boolean isBlocked(InetAddress address, long nowNanos) {
        return expiryNanosByClient.getOrDefault(createKey(address), nowNanos) - nowNanos
                > (BURST_COUNT - 1) * NANOS_PER_FAILURE;
    }

    synchronized void recordFailure(InetAddress address, long nowNanos) {
        failureCount++;
        long remainingNanos = Math.max(0, expiryNanosByClient.getOrDefault(createKey(address), nowNanos) - nowNanos);
        expiryNanosByClient.putLast(createKey(address), nowNanos + remainingNanos + NANOS_PER_FAILURE);
        if (expiryNanosByClient.size() > MAX_CLIENT_COUNT) {
            expiryNanosByClient.pollFirstEntry();
        }
    }

    synchronized double getFailureCount() {
        return (double) failureCount;
    }

    private static long createKey(InetAddress address) {
        return ByteBuffer.wrap(Arrays.copyOf(address.getAddress(), Long.BYTES)).getLong();
    }
}

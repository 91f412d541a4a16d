package io.stageflow.mail.imap;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.time.Duration;
import java.util.stream.LongStream;

/**
 * The limits on failed logins: per account and client, per account, and on the number of accounts per client. A client
 * that has logged in to an account is known for it, and only the first limit applies, so the failures of others cannot
 * lock it out. Not thread-safe.
 */
final class LoginLimits {
    static final int PAIR_BURST_COUNT = 10;
    static final int ACCOUNT_BURST_COUNT = 30;
    static final int CLIENT_BURST_COUNT = 20;
    static final int MAX_KNOWN_CLIENT_COUNT = 4;

    private static final int MAX_KEY_COUNT = 49_000;
    /** The part of an account's burst that clients with a recent failure for it cannot use. */
    private static final int RESERVED_ATTEMPT_COUNT = 10;

    private static final Duration RECENT_FAILURE_AGE = Duration.ofDays(1);

    private final FailureBuckets pairFailures = new FailureBuckets(PAIR_BURST_COUNT, Duration.ofMinutes(1));
    /** Drains faster than one client can fill it. */
    private final FailureBuckets accountFailures = new FailureBuckets(ACCOUNT_BURST_COUNT, Duration.ofSeconds(30));

    private final FailureBuckets clientFailures = new FailureBuckets(CLIENT_BURST_COUNT, Duration.ofSeconds(3));
    /** A shared host earns one more failing account for each account that has logged in from it. */
    private final Long2LongLinkedOpenHashMap creditsByClient = new Long2LongLinkedOpenHashMap();

    private final Long2ObjectLinkedOpenHashMap<long[]> knownClientsByAccount = new Long2ObjectLinkedOpenHashMap<>();

    boolean isBlocked(long accountKey, long clientKey, long nowNanos) {
        return pairFailures.isFull(combineKeys(accountKey, clientKey), 0, nowNanos)
                || isBlockedAsUnknown(accountKey, clientKey, nowNanos);
    }

    /** Whether a limit is reached from which known clients are exempt. */
    boolean isBlockedAsUnknown(long accountKey, long clientKey, long nowNanos) {
        int reservedCount = pairFailures.hasRecentFailure(combineKeys(accountKey, clientKey), nowNanos)
                ? RESERVED_ATTEMPT_COUNT
                : 0;
        return !isKnownClient(accountKey, clientKey)
                && (accountFailures.isFull(accountKey, reservedCount, nowNanos)
                        || clientFailures.isFull(clientKey, 0, nowNanos));
    }

    boolean hasFailures(long accountKey, long nowNanos) {
        return accountFailures.getRemainingNanos(accountKey, nowNanos) > 0;
    }

    LongStream listKnownClients(long accountKey) {
        return LongStream.of(getKnownClients(accountKey));
    }

    /**
     * Applies an attempt on this node to its client's limit, before the other methods record it. That limit is per
     * node, because a node learns of few successes on other nodes.
     */
    void recordLocalResult(long accountKey, long clientKey, boolean isSuccess, long nowNanos) {
        if (isKnownClient(accountKey, clientKey)) {
            return;
        }
        long creditCount = creditsByClient.get(clientKey);
        if (isSuccess) {
            putBounded(creditsByClient, clientKey, creditCount + 1);
        } else if (pairFailures.getRemainingNanos(combineKeys(accountKey, clientKey), nowNanos) == 0) {
            if (creditCount > 0) {
                creditsByClient.put(clientKey, creditCount - 1);
            } else {
                clientFailures.addFailure(clientKey, nowNanos);
            }
        }
    }

    void recordFailure(long accountKey, long clientKey, long nowNanos) {
        pairFailures.addFailure(combineKeys(accountKey, clientKey), nowNanos);
        accountFailures.addFailure(accountKey, nowNanos);
    }

    void addKnownClient(long accountKey, long clientKey) {
        LongArrayList clientKeys = new LongArrayList(getKnownClients(accountKey));
        clientKeys.rem(clientKey);
        clientKeys.add(0, clientKey);
        clientKeys.size(Math.min(clientKeys.size(), MAX_KNOWN_CLIENT_COUNT));
        knownClientsByAccount.putAndMoveToLast(accountKey, clientKeys.toLongArray());
        if (knownClientsByAccount.size() > MAX_KEY_COUNT) {
            knownClientsByAccount.removeFirst();
        }
    }

    private boolean isKnownClient(long accountKey, long clientKey) {
        return LongArrayList.wrap(getKnownClients(accountKey)).contains(clientKey);
    }

    private long[] getKnownClients(long accountKey) {
        return knownClientsByAccount.getOrDefault(accountKey, LongArrays.EMPTY_ARRAY);
    }

    static long combineKeys(long accountKey, long clientKey) {
        return HashCommon.murmurHash3(clientKey) ^ accountKey;
    }

    private static void putBounded(Long2LongLinkedOpenHashMap map, long key, long value) {
        map.putAndMoveToLast(key, value);
        if (map.size() > MAX_KEY_COUNT) {
            map.removeFirstLong();
        }
    }

    /** A leaky bucket per key: {@code burstCount} failures, and then one per {@code interval}. */
    private static final class FailureBuckets {
        private final int burstCount;
        private final long intervalNanos;
        /** The time at which each bucket is empty, in order of the last failure. */
        private final Long2LongLinkedOpenHashMap expiryNanosByKey = new Long2LongLinkedOpenHashMap();

        FailureBuckets(int burstCount, Duration interval) {
            this.burstCount = burstCount;
            this.intervalNanos = interval.toNanos();
        }

        long getRemainingNanos(long key, long nowNanos) {
            return Math.max(0, expiryNanosByKey.getOrDefault(key, nowNanos) - nowNanos);
        }

        boolean hasRecentFailure(long key, long nowNanos) {
            return getRemainingNanos(key, nowNanos - RECENT_FAILURE_AGE.toNanos()) > 0;
        }

        boolean isFull(long key, int reservedCount, long nowNanos) {
            return getRemainingNanos(key, nowNanos) > (burstCount - reservedCount - 1) * intervalNanos;
        }

        void addFailure(long key, long nowNanos) {
            putBounded(expiryNanosByKey, key, nowNanos + getRemainingNanos(key, nowNanos) + intervalNanos);
        }
    }
}

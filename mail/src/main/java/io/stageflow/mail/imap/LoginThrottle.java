package io.stageflow.mail.imap;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.proto.LoginEvent;
import io.stageflow.mail.proto.LoginGossip;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.commons.codec.digest.DigestUtils;
import org.slf4j.LoggerFactory;

/**
 * Admits a node's login attempts under the {@link LoginLimits}. Concurrent attempts wait for the results of earlier
 * ones, and failures are gossiped, so neither more connections nor more nodes allow more guesses. Thread-safe.
 */
public final class LoginThrottle {
    /** The known clients of the whole cluster. The default methods store none. */
    public interface KnownClients {
        /** Does not block. */
        default void addClient(long accountKey, long clientKey) {}

        default boolean containsClient(long accountKey, long clientKey) {
            return false;
        }
    }

    static final int MAX_CONCURRENT_ATTEMPT_COUNT = 8;

    private static final int MAX_EVENTS_PER_GOSSIP = 2000;
    private static final int MAX_SEEN_EVENT_COUNT = 30 * MAX_EVENTS_PER_GOSSIP;

    private final KeyedSemaphore<List<Long>> pairPermits = new KeyedSemaphore<>(1);
    private final KeyedSemaphore<Long> clientPermits = new KeyedSemaphore<>(MAX_CONCURRENT_ATTEMPT_COUNT);
    private final KeyedSemaphore<Long> accountPermits = new KeyedSemaphore<>(1);
    private final KnownClients knownClients;
    private final LongSupplier nanoClock;
    private final LoginLimits limits = new LoginLimits();
    private final LongLinkedOpenHashSet seenEventIds = new LongLinkedOpenHashSet();
    private final LoginGossip.Builder nextGossip = LoginGossip.newBuilder();
    private long failureCount;

    LoginThrottle(GraphRuntime<?> runtime, LongSupplier nanoClock) {
        this(runtime, new KnownClients() {}, nanoClock);
    }

    /** Starts gossip on {@code runtime}. All listeners of a node share one instance. */
    public LoginThrottle(GraphRuntime<?> runtime, KnownClients knownClients, LongSupplier nanoClock) {
        this.knownClients = knownClients;
        this.nanoClock = nanoClock;
        runtime.shareState("login-1", this::createGossip, this::mergeGossip);
    }

    /**
     * Returns the result of {@code passwordCheck}, which is empty for a failure. Blocks, and throws
     * {@link ImapException} without running it if a limit is reached.
     */
    <T> Optional<T> runAttempt(InetAddress clientAddress, String userName, Supplier<Optional<T>> passwordCheck) {
        long clientKey = createKey(clientAddress.getAddress());
        long accountKey = createKey(DigestUtils.sha256(UserDirectory.normalizeUserName(userName)));
        if (isBlockedAsUnknown(accountKey, clientKey) && knownClients.containsClient(accountKey, clientKey)) {
            addKnownClient(accountKey, clientKey);
        }
        // In this order, the attempts for one account hold at most one of their client's permits.
        try (var _ = pairPermits.acquirePermit(List.of(accountKey, clientKey));
                var _ = clientPermits.acquirePermit(clientKey);
                var _ = accountPermits.acquirePermit(accountKey)) {
            checkLimits(accountKey, clientKey);
            Optional<T> result = passwordCheck.get();
            recordResult(accountKey, clientKey, result.isPresent());
            if (result.isEmpty()) {
                // The user name is omitted, because users sometimes type their password there.
                LoggerFactory.getLogger(LoginThrottle.class)
                        .warn("A login failed from clientAddress={}", clientAddress.getHostAddress());
            } else {
                knownClients.addClient(accountKey, clientKey);
            }
            return result;
        }
    }

    /** Runs a {@code lookup} that precedes an attempt. It counts among the client's concurrent attempts. Blocks. */
    <T> T runLookup(InetAddress clientAddress, Supplier<T> lookup) {
        try (var _ = clientPermits.acquirePermit(createKey(clientAddress.getAddress()))) {
            return lookup.get();
        }
    }

    public synchronized double getFailureCount() {
        return (double) failureCount;
    }

    private synchronized boolean isBlockedAsUnknown(long accountKey, long clientKey) {
        return limits.isBlockedAsUnknown(accountKey, clientKey, nanoClock.getAsLong());
    }

    private synchronized void addKnownClient(long accountKey, long clientKey) {
        limits.addKnownClient(accountKey, clientKey);
    }

    private synchronized void checkLimits(long accountKey, long clientKey) {
        if (limits.isBlocked(accountKey, clientKey, nanoClock.getAsLong())) {
            throw ImapException.createNo("[UNAVAILABLE] Too many failed logins; try again later");
        }
    }

    private synchronized void recordResult(long accountKey, long clientKey, boolean isSuccess) {
        failureCount += isSuccess ? 0 : 1;
        limits.recordLocalResult(accountKey, clientKey, isSuccess, nanoClock.getAsLong());
        if (isSuccess && !limits.hasFailures(accountKey, nanoClock.getAsLong())) {
            limits.addKnownClient(accountKey, clientKey);
        } else {
            applyEvent(createEvent(accountKey, clientKey, isSuccess));
        }
    }

    private void applyEvent(LoginEvent event) {
        if (!publishEvent(event)) {
            return;
        }
        long accountKey = event.getAccountKey();
        long nowNanos = nanoClock.getAsLong();
        if (event.getIsSuccess()) {
            limits.addKnownClient(accountKey, event.getClientKey());
            return;
        }
        if (!limits.hasFailures(accountKey, nowNanos)) {
            // Other nodes need an account's known clients only once it has failures.
            limits.listKnownClients(accountKey)
                    .forEach(clientKey -> publishEvent(createEvent(accountKey, clientKey, true)));
        }
        limits.recordFailure(accountKey, event.getClientKey(), nowNanos);
    }

    /** Returns false if this node has already seen {@code event}. */
    private boolean publishEvent(LoginEvent event) {
        if (!seenEventIds.add(event.getEventId())) {
            return false;
        }
        if (seenEventIds.size() > MAX_SEEN_EVENT_COUNT) {
            seenEventIds.removeFirstLong();
        }
        if (nextGossip.getEventsCount() < MAX_EVENTS_PER_GOSSIP) {
            nextGossip.addEvents(event);
        }
        return true;
    }

    private synchronized byte[] createGossip() {
        byte[] gossip = nextGossip.build().toByteArray();
        nextGossip.clear();
        return gossip;
    }

    private synchronized void mergeGossip(byte[] gossip) {
        try {
            LoginGossip.parseFrom(gossip).getEventsList().forEach(this::applyEvent);
        } catch (InvalidProtocolBufferException failure) {
            LoggerFactory.getLogger(LoginThrottle.class)
                    .warn("Ignoring malformed login gossip: {}", failure.getMessage());
        }
    }

    private static LoginEvent createEvent(long accountKey, long clientKey, boolean isSuccess) {
        return LoginEvent.newBuilder()
                .setEventId(ThreadLocalRandom.current().nextLong())
                .setAccountKey(accountKey)
                .setClientKey(clientKey)
                .setIsSuccess(isSuccess)
                .build();
    }

    /** For an IPv6 address, this is its /64 prefix. */
    private static long createKey(byte[] bytes) {
        return ByteBuffer.wrap(Arrays.copyOf(bytes, Long.BYTES)).getLong();
    }
}

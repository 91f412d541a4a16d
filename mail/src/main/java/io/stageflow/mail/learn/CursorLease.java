package io.stageflow.mail.learn;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Codec;
import io.stageflow.mail.proto.LearnerLease;
import io.stageflow.mail.registry.AccountRegistry;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The learner's replicated cursor, and the right to advance it. A node takes over a lease that it has seen unchanged
 * for {@link #TIMEOUT}, so no clocks are compared. Two nodes can overlap, which only repeats changes. Used by one
 * thread.
 */
final class CursorLease {
    static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(5);
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    private static final String NOTE_NAME = "rspamd-learner";

    private final AccountRegistry registry;
    private final LongSupplier nanoClock;
    private final long ownId;
    private LearnerLease lastLease = LearnerLease.getDefaultInstance();
    private long lastChangeNanos;

    /** {@code ownId} is a random number other than 0. */
    CursorLease(AccountRegistry registry, LongSupplier nanoClock, long ownId) {
        this.registry = registry;
        this.nanoClock = nanoClock;
        this.ownId = ownId;
    }

    /** Returns the stored cursor if this node now has the lease. The first cursor is the empty string. */
    Optional<String> tryAcquire() {
        boolean hasTimedOut = nanoClock.getAsLong() - lastChangeNanos >= TIMEOUT.toNanos();
        boolean isOwner = updateLease(lease ->
                lease.getOwnerId() == 0 || lease.getOwnerId() == ownId || (hasTimedOut && lease.equals(lastLease))
                        ? Optional.of(lease.getCursor())
                        : Optional.empty());
        return isOwner ? Optional.of(lastLease.getCursor()) : Optional.empty();
    }

    /** Stores {@code cursor} unless the last renewal is recent. Returns false if another node has the lease. */
    boolean renewIfDue(String cursor) {
        return nanoClock.getAsLong() - lastChangeNanos < RENEWAL_INTERVAL.toNanos() || renewLease(cursor);
    }

    boolean renewLease(String cursor) {
        return updateLease(lease -> lease.getOwnerId() == ownId ? Optional.of(cursor) : Optional.empty());
    }

    /** Claims the lease if {@code selectCursor} returns a cursor. Returns whether this node has the lease. */
    private boolean updateLease(Function<LearnerLease, Optional<String>> selectCursor) {
        LearnerLease lease = decodeLease(registry.updateNote(NOTE_NAME, value -> {
            LearnerLease stored = decodeLease(value);
            return selectCursor
                    .apply(stored)
                    .map(cursor -> stored.toBuilder()
                            .setOwnerId(ownId)
                            .setRenewalCount(stored.getRenewalCount() + 1)
                            .setCursor(cursor)
                            .build()
                            .toByteString())
                    .orElse(value);
        }));
        if (!lease.equals(lastLease)) {
            lastLease = lease;
            lastChangeNanos = nanoClock.getAsLong();
        }
        return lease.getOwnerId() == ownId;
    }

    private static LearnerLease decodeLease(ByteString value) {
        return Codec.decodeTrusted(LearnerLease::parseFrom, value.toByteArray());
    }
}

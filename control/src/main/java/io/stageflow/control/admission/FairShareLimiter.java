package io.stageflow.control.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Bounds each owner's share of a resource, such as bytes, connections or requests in flight. Thread-safe; an operation
 * takes constant time per lease that it grants.
 *
 * <p>A lease that takes its owner beyond {@code baseShare} is a burst. Bursts together get three quarters of the
 * capacity at most, so the busiest owners cannot exclude the others. No owner holds more than {@code maxShare}. Waiting
 * owners are served round-robin, and the requests of one owner in order.
 */
public final class FairShareLimiter<K> {
    /** An amount that an owner holds. */
    public final class Lease implements AutoCloseable {
        private final Owner owner;
        private final CompletableFuture<Lease> grant = new CompletableFuture<>();
        private long amount;
        private boolean isBurst;

        private Lease(Owner owner, long amount) {
            this.owner = owner;
            this.amount = amount;
        }

        /** Releases all but {@code remainingAmount}. Has no effect if the lease is not larger. */
        public void shrinkTo(long remainingAmount) {
            completeGrants(releaseAmount(this, remainingAmount));
        }

        @Override
        public void close() {
            shrinkTo(0);
        }
    }

    /** Exists while it holds or awaits a lease. */
    private final class Owner {
        final K key;
        final ArrayDeque<Lease> waitingLeases = new ArrayDeque<>(1);
        long heldAmount;
        long queueSequence;

        @Nullable
        SequencedSet<Owner> queue;

        Owner(K key) {
            this.key = key;
        }
    }

    private final long capacity;
    private final long burstCapacity;
    private final long baseShare;
    private final long maxShare;
    private final Map<K, Owner> owners = new HashMap<>();

    // An owner whose next lease would exceed maxShare is in neither queue.
    private final SequencedSet<Owner> baseQueue = new LinkedHashSet<>();
    private final SequencedSet<Owner> burstQueue = new LinkedHashSet<>();
    private long nextQueueSequence;
    private long usedAmount;
    private long burstAmount;
    private int waitingCount;

    public FairShareLimiter(long capacity, long baseShare, long maxShare) {
        if (capacity <= 0 || baseShare < 0 || maxShare <= 0) {
            throw new IllegalArgumentException(
                    "capacity=%d and maxShare=%d must be positive, and baseShare=%d must not be negative"
                            .formatted(capacity, maxShare, baseShare));
        }
        this.capacity = capacity;
        this.burstCapacity = capacity - capacity / 4;
        this.baseShare = baseShare;
        this.maxShare = Math.min(maxShare, burstCapacity);
    }

    /**
     * Returns a future that completes with the lease, at once or on the thread that frees the capacity. An
     * {@code amount} above {@code maxShare} counts as {@code maxShare}. A caller that waits while it holds another
     * lease of this limiter can deadlock.
     */
    public CompletableFuture<Lease> acquire(K ownerKey, long amount) {
        Lease lease;
        List<Lease> grantedLeases;
        synchronized (this) {
            lease = enqueueLease(ownerKey, amount);
            grantedLeases = grantLeases();
        }
        completeGrants(grantedLeases);
        return lease.grant;
    }

    /** Returns null if {@link #acquire} would wait. */
    public synchronized @Nullable Lease tryAcquire(K ownerKey, long amount) {
        Lease lease = enqueueLease(ownerKey, amount);
        // A new request frees nothing, so no other lease is granted.
        if (!grantLeases().isEmpty()) {
            return lease;
        }
        lease.owner.waitingLeases.removeLast();
        waitingCount--;
        updateQueue(lease.owner);
        return null;
    }

    public synchronized long getUsedAmount() {
        return usedAmount;
    }

    public synchronized int getWaitingCount() {
        return waitingCount;
    }

    /** Whether a request waits for capacity, and not only for its owner's {@code maxShare}. */
    public synchronized boolean isExhausted() {
        return !baseQueue.isEmpty() || !burstQueue.isEmpty();
    }

    private Lease enqueueLease(K ownerKey, long amount) {
        if (amount <= 0) {
            throw new IllegalArgumentException("amount=" + amount + " must be positive");
        }
        Lease lease = new Lease(owners.computeIfAbsent(ownerKey, Owner::new), Math.min(amount, maxShare));
        lease.owner.waitingLeases.add(lease);
        waitingCount++;
        updateQueue(lease.owner);
        return lease;
    }

    private synchronized List<Lease> releaseAmount(Lease lease, long remainingAmount) {
        if (remainingAmount >= lease.amount) {
            return List.of();
        }
        addUsage(lease, remainingAmount - lease.amount);
        lease.amount = remainingAmount;
        return grantLeases();
    }

    private List<Lease> grantLeases() {
        List<Lease> grantedLeases = new ArrayList<>();
        for (Owner owner = findNextOwner();
                owner != null && usedAmount + owner.waitingLeases.getFirst().amount <= capacity;
                owner = findNextOwner()) {
            Lease lease = owner.waitingLeases.removeFirst();
            waitingCount--;
            lease.isBurst = owner.heldAmount + lease.amount > baseShare;
            moveOwner(owner, null);
            addUsage(lease, lease.amount);
            grantedLeases.add(lease);
        }
        return grantedLeases;
    }

    private @Nullable Owner findNextOwner() {
        Owner baseOwner = baseQueue.isEmpty() ? null : baseQueue.getFirst();
        Owner burstOwner = burstQueue.isEmpty() ? null : burstQueue.getFirst();
        if (burstOwner == null || burstAmount + burstOwner.waitingLeases.getFirst().amount > burstCapacity) {
            return baseOwner;
        }
        return baseOwner != null && baseOwner.queueSequence < burstOwner.queueSequence ? baseOwner : burstOwner;
    }

    private void addUsage(Lease lease, long deltaAmount) {
        usedAmount += deltaAmount;
        burstAmount += lease.isBurst ? deltaAmount : 0;
        lease.owner.heldAmount += deltaAmount;
        updateQueue(lease.owner);
    }

    private void updateQueue(Owner owner) {
        if (owner.waitingLeases.isEmpty()) {
            moveOwner(owner, null);
            if (owner.heldAmount == 0) {
                owners.remove(owner.key);
            }
        } else {
            long share = owner.heldAmount + owner.waitingLeases.getFirst().amount;
            moveOwner(owner, share > maxShare ? null : share > baseShare ? burstQueue : baseQueue);
        }
    }

    private void moveOwner(Owner owner, @Nullable SequencedSet<Owner> queue) {
        if (queue != null && !queue.add(owner)) {
            return;
        }
        if (owner.queue != null) {
            owner.queue.remove(owner);
        }
        owner.queue = queue;
        owner.queueSequence = nextQueueSequence++;
    }

    /** Runs without the lock, because it runs the callers' callbacks. */
    private void completeGrants(List<Lease> leases) {
        for (Lease lease : leases) {
            if (!lease.grant.complete(lease)) {
                // The caller has cancelled its request.
                lease.close();
            }
        }
    }
}

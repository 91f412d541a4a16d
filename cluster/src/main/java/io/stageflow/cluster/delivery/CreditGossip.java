package io.stageflow.cluster.delivery;

import io.stageflow.cluster.execution.proto.CreditLimit;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.control.admission.CreditController;
import io.stageflow.core.scheduler.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the limits of partitions to all nodes. Owned by the event loop.
 *
 * <p>A node passes each new version on once, with its next heartbeat to each partner. That needs no request of its own,
 * and five heartbeats reach 1,000 nodes. A partition without a limit causes no traffic. Every limit expires unless its
 * origin repeats it, so a lost or stale one is wrong for seconds only.
 *
 * <p>A partition has up to two limits, and its leader's overrides that of a follower. Each names the leader, so that no
 * node needs to ask the members of a slow partition.
 */
final class CreditGossip {
    /** Bounds a heartbeat at about 1.5 KB more, and 4 KB for refused keys. The lowest rates come first. */
    private static final int MAX_LIMIT_COUNT_PER_HEARTBEAT = 64;

    private static final long REPEAT_INTERVAL_NANOS = 600_000_000;
    private static final int LIFETIME_MILLIS = 4000;

    /** A leader that has stopped must not override its follower for long. */
    private static final int UNLIMITED_LIFETIME_MILLIS = 2000;

    /** A smaller change of a rate waits for the repetition. */
    private static final double SIGNIFICANT_CHANGE = 0.25;

    private static final int MAX_LIFETIME_ERROR_MILLIS = 20;

    private static final class Entry {
        final CreditLimit limit;
        final long receivedNanos;

        // Copies from the limit. Each tick scans all entries, and would otherwise miss the cache twice for each.
        final int partitionId;
        final boolean isFromLeader;
        final boolean hasRefusedKeys;
        final float rate;
        private final int lifetimeMillis;

        /** A node has about eight partners. */
        final IntSet informedNodeIds = new IntArraySet();

        private CreditLimit currentLimit;

        Entry(CreditLimit limit, long receivedNanos) {
            this.limit = limit;
            this.receivedNanos = receivedNanos;
            this.partitionId = limit.getPartitionId();
            this.isFromLeader = limit.getIsFromLeader();
            this.hasRefusedKeys = limit.getRefusedKeyHashesCount() > 0;
            this.rate = limit.getRate();
            this.lifetimeMillis = limit.getRemainingMillis();
            this.currentLimit = limit;
        }

        /** Returns the limit with its remaining time. The heartbeats of one round share it. */
        CreditLimit getCurrentLimit(long nowNanos) {
            int remainingMillis = (int) getRemainingMillis(nowNanos);
            if (currentLimit.getRemainingMillis() - remainingMillis > MAX_LIFETIME_ERROR_MILLIS) {
                currentLimit =
                        limit.toBuilder().setRemainingMillis(remainingMillis).build();
            }
            return currentLimit;
        }

        long getRemainingMillis(long nowNanos) {
            return lifetimeMillis - TimeUnit.NANOSECONDS.toMillis(nowNanos - receivedNanos);
        }
    }

    private final EventLoop clock;
    private final RaftGroups groups;
    private final Int2ObjectMap<Entry> entriesByKey = new Int2ObjectOpenHashMap<>();

    CreditGossip(EventLoop clock, RaftGroups groups) {
        this.groups = groups;
        this.clock = clock;
    }

    /**
     * Sets the rate that this node grants as the partition's leader or follower. An unlimited rate is spread only while
     * it has another to override, or keys are refused.
     */
    void publishRate(int partitionId, boolean isLeader, double rate, List<Integer> refusedKeyHashes) {
        if (rate == CreditController.UNLIMITED
                && refusedKeyHashes.isEmpty()
                && !isLimited(findEntry(partitionId, false))
                && !(isLeader && isLimited(findEntry(partitionId, true)))) {
            return;
        }
        Entry previous = findEntry(partitionId, isLeader);
        if (previous != null
                && clock.getNanoTime() - previous.receivedNanos < REPEAT_INTERVAL_NANOS
                && (refusedKeyHashes.isEmpty() || previous.hasRefusedKeys)
                && rate <= previous.rate * (1 + SIGNIFICANT_CHANGE)
                && rate >= previous.rate * (1 - SIGNIFICANT_CHANGE)) {
            return;
        }
        storeLimit(CreditLimit.newBuilder()
                .setPartitionId(partitionId)
                .setIsFromLeader(isLeader)
                .setVersion(Math.max(clock.getEpochMillis(), previous == null ? 0 : previous.limit.getVersion() + 1))
                .setLeaderId(groups.getLeaderHint(partitionId))
                .setLeaderTerm(groups.getLeaderTerm(partitionId))
                .setRate((float) rate)
                .addAllRefusedKeyHashes(refusedKeyHashes)
                .setRemainingMillis(rate == CreditController.UNLIMITED ? UNLIMITED_LIFETIME_MILLIS : LIFETIME_MILLIS)
                .build());
    }

    /** Removes the expired limits, and returns the rates of the limited partitions. */
    Int2DoubleMap listRates() {
        long nowNanos = clock.getNanoTime();
        entriesByKey.values().removeIf(entry -> entry.getRemainingMillis(nowNanos) <= 0);
        Int2DoubleMap rates = new Int2DoubleOpenHashMap(entriesByKey.size());
        for (Entry entry : entriesByKey.values()) {
            if (isLimited(entry) && (entry.isFromLeader || findEntry(entry.partitionId, true) == null)) {
                rates.put(entry.partitionId, entry.rate);
            }
        }
        return rates;
    }

    /** Returns the result of {@link #combineKeyHash} for each refused key. */
    LongSet listRefusedKeys() {
        LongSet keys = new LongOpenHashSet(0);
        for (Entry entry : entriesByKey.values()) {
            for (int index = 0; entry.hasRefusedKeys && index < entry.limit.getRefusedKeyHashesCount(); index++) {
                keys.add(combineKeyHash(entry.partitionId, entry.limit.getRefusedKeyHashes(index)));
            }
        }
        return keys;
    }

    static long combineKeyHash(int partitionId, int keyHash) {
        return (long) partitionId << Integer.SIZE | Integer.toUnsignedLong(keyHash);
    }

    /** Returns the limits for the next heartbeat to {@code partnerId}. */
    List<CreditLimit> takeNewLimits(int partnerId) {
        if (entriesByKey.isEmpty()) {
            return List.of();
        }
        long nowNanos = clock.getNanoTime();
        List<Entry> newEntries = new ArrayList<>();
        for (Entry entry : entriesByKey.values()) {
            if (!entry.informedNodeIds.contains(partnerId) && entry.getRemainingMillis(nowNanos) > 0) {
                newEntries.add(entry);
            }
        }
        if (newEntries.size() > MAX_LIMIT_COUNT_PER_HEARTBEAT) {
            newEntries.sort(Comparator.comparingDouble(entry -> entry.rate));
            newEntries = newEntries.subList(0, MAX_LIMIT_COUNT_PER_HEARTBEAT);
        }
        List<CreditLimit> limits = new ArrayList<>(newEntries.size());
        for (Entry entry : newEntries) {
            entry.informedNodeIds.add(partnerId);
            limits.add(entry.getCurrentLimit(nowNanos));
        }
        return limits;
    }

    void mergeLimit(int partnerId, CreditLimit limit) {
        Entry entry = findEntry(limit.getPartitionId(), limit.getIsFromLeader());
        if (entry == null || limit.getVersion() > entry.limit.getVersion()) {
            entry = storeLimit(limit);
            groups.recordLeader(limit.getPartitionId(), limit.getLeaderId(), limit.getLeaderTerm());
        }
        if (limit.getVersion() == entry.limit.getVersion()) {
            entry.informedNodeIds.add(partnerId);
        }
    }

    private Entry storeLimit(CreditLimit limit) {
        Entry entry = new Entry(limit, clock.getNanoTime());
        entriesByKey.put(createKey(limit.getPartitionId(), limit.getIsFromLeader()), entry);
        return entry;
    }

    private @Nullable Entry findEntry(int partitionId, boolean isFromLeader) {
        return entriesByKey.get(createKey(partitionId, isFromLeader));
    }

    private static boolean isLimited(@Nullable Entry entry) {
        return entry != null && entry.rate != CreditController.UNLIMITED;
    }

    private static int createKey(int partitionId, boolean isFromLeader) {
        return 2 * partitionId + (isFromLeader ? 1 : 0);
    }
}

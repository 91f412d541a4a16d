package io.stageflow.cluster.log.read;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.PushedRecord;
import io.stageflow.core.scheduler.Clock;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The records and summaries of a {@link RecordPush} by body reference, oldest first. Owned by the event loop. */
final class PushCache {
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    private static final class Entry {
        final PushedRecord pushed;
        final long addedNanos;

        // Copies, so that the removal of an old entry does not load its record into the processor's cache.
        final long sizeBytes;
        final boolean isSummary;

        int remainingUseCount;

        Entry(PushedRecord pushed, long addedNanos, int useCount) {
            this.pushed = pushed;
            this.addedNanos = addedNanos;
            this.sizeBytes =
                    (long) pushed.getRecord().size() + pushed.getSummary().size() + ENTRY_OVERHEAD_BYTES;
            this.isSummary = isSummary(pushed);
            this.remainingUseCount = useCount;
        }
    }

    private final LongSupplier maxBytes;
    private final Clock clock;
    private final long retentionNanos;
    private final LinkedHashMap<ByteString, Entry> entries = new LinkedHashMap<>();
    private long sizeBytes;
    private int summaryCount;

    /**
     * When full, the cache drops the new entry rather than one younger than {@code retentionNanos}. Entries are used in
     * order, so evicting the oldest would make every read of a backlog a miss.
     */
    PushCache(Clock clock, LongSupplier maxBytes, long retentionNanos) {
        this.clock = clock;
        this.maxBytes = maxBytes;
        this.retentionNanos = retentionNanos;
    }

    /** Keeps {@code pushed} for {@code useCount} more calls of {@link #takeEntry}. A summary replaces a record. */
    void addEntry(PushedRecord pushed, int useCount) {
        ByteString reference = pushed.getBodyReference();
        Entry existing = entries.get(reference);
        if (existing != null && (existing.isSummary || !isSummary(pushed))) {
            existing.remainingUseCount += isSummary(pushed) ? useCount : 0;
            return;
        }
        if (existing != null) {
            removeEntry(reference);
        }
        long nowNanos = clock.getNanoTime();
        Entry entry = new Entry(pushed, nowNanos, useCount);
        entries.put(reference, entry);
        countEntry(entry, 1);
        // The limit can have fallen below the size of the other entries.
        while (sizeBytes > maxBytes.getAsLong() && entries.containsKey(reference)) {
            Entry oldest = entries.firstEntry().getValue();
            removeEntry(nowNanos - oldest.addedNanos < retentionNanos ? reference : oldest.pushed.getBodyReference());
        }
    }

    @Nullable
    PushedRecord findEntry(ByteString reference) {
        Entry entry = entries.get(reference);
        return entry == null ? null : entry.pushed;
    }

    /** Uses an entry once. */
    @Nullable
    PushedRecord takeEntry(ByteString reference) {
        Entry entry = entries.get(reference);
        if (entry == null) {
            return null;
        }
        if (--entry.remainingUseCount <= 0) {
            removeEntry(reference);
        }
        return entry.pushed;
    }

    void removeOlderEntries(long ageNanos) {
        long nowNanos = clock.getNanoTime();
        while (!entries.isEmpty() && nowNanos - entries.firstEntry().getValue().addedNanos > ageNanos) {
            removeEntry(entries.firstEntry().getKey());
        }
    }

    double getFillRatio() {
        return (double) sizeBytes / (double) maxBytes.getAsLong();
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    boolean hasSummaries() {
        return summaryCount > 0;
    }

    static boolean isSummary(PushedRecord pushed) {
        return !pushed.getSummary().isEmpty();
    }

    private void removeEntry(ByteString reference) {
        Entry entry = entries.remove(reference);
        if (entry != null) {
            countEntry(entry, -1);
        }
    }

    private void countEntry(Entry entry, int sign) {
        sizeBytes += sign * entry.sizeBytes;
        summaryCount += entry.isSummary ? sign : 0;
    }
}

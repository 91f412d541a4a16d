package io.stageflow.cluster.log.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.PushedRecord;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The records and {@linkplain Body#getSummaryConsumer summaries} that travel with their deliveries, so that a deferred
 * stage on the partition's leader need not read the bodies. Owned by the event loop.
 *
 * <p>The bodies of one partition are spread over all nodes, so in a large cluster each read would be a request of its
 * own. A push adds only bytes to a request that is sent anyway. A summary takes the place of its record. Either may be
 * dropped; the body is then read as usual.
 */
public final class RecordPush {
    /** A leader keeps what it receives for this long. While the backlog is older, no record is pushed. */
    public static final long RETENTION_NANOS = Duration.ofSeconds(15).toNanos();

    /** A writer keeps a summary this long for the further partitions that its request may have. */
    private static final long WRITER_RETENTION_NANOS = Duration.ofSeconds(5).toNanos();

    /** Relaying a larger record costs more CPU than a request that reads it. */
    private static final int MAX_RECORD_SIZE_BYTES = 32 << 10;

    private static final int MAX_SUMMARY_BYTES_PER_BATCH = 1 << 20;

    private record NewSummary(PushedRecord pushed, int keyCount) {}

    private final NodeEnvironment environment;
    private final Membership membership;
    private final long budgetBytes;
    private final PushCache appended;
    private final PushCache received;

    /** From the stages' threads. Each belongs to an admitted request, whose delivery empties the queue. */
    private final Queue<NewSummary> newSummaries = new ConcurrentLinkedQueue<>();

    private long backlogAgeNanos;
    private long hitCount;

    public RecordPush(NodeEnvironment environment, Membership membership) {
        this.environment = environment;
        this.membership = membership;
        budgetBytes = MemoryShare.PUSHED_RECORDS.getBytes(environment);
        appended = new PushCache(environment.getEventLoop(), () -> budgetBytes / 3, /* retentionNanos= */ 0);
        received =
                new PushCache(environment.getEventLoop(), () -> budgetBytes - appended.getSizeBytes(), RETENTION_NANOS);
        environment.getMetrics().registerCounter("log_pushed_reads", "Record reads that a pushed record replaced", () ->
                (double) hitCount);
    }

    public boolean usesSummaries() {
        return membership.getMap().formatVersion() >= FormatVersions.SUMMARIES
                && environment.isEnabled(Mechanism.SUMMARIES);
    }

    /** Returns null unless summaries are in use. The result is thread-safe. */
    public @Nullable Consumer<byte[]> createSummaryConsumer(BodyReference reference, int keyCount) {
        if (!usesSummaries()) {
            return null;
        }
        return summary -> {
            if (summary.length > 0 && summary.length <= Body.MAX_SUMMARY_BYTES) {
                newSummaries.add(new NewSummary(
                        PushedRecord.newBuilder()
                                .setBodyReference(wrapReference(reference))
                                .setSummary(UnsafeByteOperations.unsafeWrap(summary))
                                .build(),
                        keyCount));
            }
        };
    }

    /**
     * Returns the summaries of {@code references} for one partition and, for the others, up to {@code maxRecordBytes}
     * of records that {@code nodeId} lacks.
     */
    public List<PushedRecord> takeAppendedRecords(List<ByteString> references, int nodeId, int maxRecordBytes) {
        collectSummaries();
        ClusterMap map = membership.getMap();
        List<PushedRecord> selected = new ArrayList<>();
        int recordBytes = 0;
        int summaryBytes = 0;
        for (ByteString reference : references) {
            PushedRecord pushed = appended.takeEntry(reference);
            if (pushed == null) {
                continue;
            }
            if (PushCache.isSummary(pushed)) {
                summaryBytes += pushed.getSummary().size();
                if (summaryBytes <= MAX_SUMMARY_BYTES_PER_BATCH) {
                    selected.add(pushed);
                }
            } else if (recordBytes + pushed.getRecord().size() <= maxRecordBytes
                    && backlogAgeNanos < RETENTION_NANOS
                    && !RecordLocation.decode(reference.toByteArray())
                            .listNodeIds(map)
                            .contains(nodeId)) {
                recordBytes += pushed.getRecord().size();
                selected.add(pushed);
            }
        }
        return selected;
    }

    public void addReceivedRecords(List<PushedRecord> records) {
        records.forEach(pushed -> received.addEntry(pushed, /* useCount= */ 1));
    }

    /**
     * Sets the age of the oldest output that a deferred stage has yet to process, and drops what has expired. Called
     * once per heartbeat interval.
     */
    public void setBacklogAgeNanos(long ageNanos) {
        backlogAgeNanos = ageNanos;
        collectSummaries();
        appended.removeOlderEntries(WRITER_RETENTION_NANOS);
        // A scheduler reads the fill ratio as that of summaries which it can still use.
        if (received.hasSummaries()) {
            received.removeOlderEntries(RETENTION_NANOS);
        }
    }

    /** Removes and returns received records of {@code references}, to pass them on to another node. */
    public List<PushedRecord> takeReceivedRecords(List<BodyReference> references) {
        List<PushedRecord> records = new ArrayList<>();
        long remainingBytes = getMaxBytesPerRange();
        for (BodyReference reference : references) {
            PushedRecord pushed = remainingBytes > 0 ? takeReceivedRecord(wrapReference(reference)) : null;
            if (pushed != null) {
                remainingBytes -= pushed.getRecord().size();
                records.add(pushed);
            }
        }
        return records;
    }

    public long getMaxBytesPerRange() {
        return budgetBytes / 4;
    }

    /** Returns a received summary, which stays until {@link #releaseSummary}. */
    public @Nullable PushedRecord findSummary(ByteString reference) {
        PushedRecord pushed = received.findEntry(reference);
        return pushed != null && PushCache.isSummary(pushed) ? pushed : null;
    }

    /** One partition no longer needs the summary. */
    public void releaseSummary(ByteString reference) {
        if (findSummary(reference) != null) {
            received.takeEntry(reference);
        }
    }

    public boolean hasReceivedSummaries() {
        return received.hasSummaries();
    }

    /** Returns the used share of the memory for received records and summaries. */
    public double getFillRatio() {
        return received.getFillRatio();
    }

    public static PushedRecord wrapRecord(ByteString reference, byte[] record) {
        return PushedRecord.newBuilder()
                .setBodyReference(reference)
                .setRecord(UnsafeByteOperations.unsafeWrap(record))
                .build();
    }

    public void addAppendedRecords(RecordLocation first, List<byte[]> records) {
        collectSummaries();
        for (int index = 0; index < records.size(); index++) {
            if (records.get(index).length <= MAX_RECORD_SIZE_BYTES) {
                appended.addEntry(
                        wrapRecord(first.addToSequence(index).toByteString(), records.get(index)), /* useCount= */ 1);
            }
        }
    }

    /** Removes and returns a received record. If there is no intact one, returns the result of {@code fallback}. */
    CompletableFuture<byte[]> takeReceivedRecord(
            RecordLocation location, Supplier<CompletableFuture<byte[]>> fallback) {
        PushedRecord pushed = takeReceivedRecord(location.toByteString());
        byte[] record = pushed == null ? null : pushed.getRecord().toByteArray();
        if (record == null || !RecordCodec.isIntact(location.messageId(), record)) {
            return fallback.get();
        }
        hitCount++;
        return CompletableFuture.completedFuture(record);
    }

    private @Nullable PushedRecord takeReceivedRecord(ByteString reference) {
        return findSummary(reference) == null ? received.takeEntry(reference) : null;
    }

    private void collectSummaries() {
        for (NewSummary summary = newSummaries.poll(); summary != null; summary = newSummaries.poll()) {
            appended.addEntry(summary.pushed(), summary.keyCount());
        }
    }

    private static ByteString wrapReference(BodyReference reference) {
        return UnsafeByteOperations.unsafeWrap(reference.encoded());
    }
}

package io.stageflow.cluster.source;

import com.google.protobuf.CodedOutputStream;
import io.stageflow.cluster.deferred.DeferredRunner;
import io.stageflow.cluster.delivery.DeliveryRouter;
import io.stageflow.cluster.delivery.UndeliveredRequest;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.partition.PartitionClient;
import io.stageflow.cluster.queue.ExecutionContext;
import io.stageflow.control.admission.AdmissionController;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which requests a node admits. Thread-safe: the event loop publishes its state once per update interval. */
public final class DurableSource<I> implements Source<I> {
    /** The deliveries that may wait for one partition, in windows. An election takes about five target delays. */
    private static final int MAX_PARTITION_WINDOW_COUNT = 2;

    private static final int MIN_PARTITION_QUEUE_LIMIT = 512;

    /** A refusal marks the node as overloaded for this long, so that deferred work does not cause the next one. */
    private static final long OVERLOAD_NANOS = 2_000_000_000;

    private static final long STARVED_OVERLOAD_NANOS = 5_000_000_000L;

    private final ExecutionContext<I> context;
    private final AdmissionWindow window;
    private final BodyMemory memory;
    private final BodyBuffers buffers;
    private final RequestWriter<I> writer;
    private final boolean isAdmissionControlEnabled;
    private final boolean isPartitionRefusalEnabled;
    private final Map<OverloadReason, LongAdder> refusalCounts = new EnumMap<>(OverloadReason.class);
    private volatile @Nullable OverloadReason closedReason = OverloadReason.NOT_READY;

    /** Even the smallest window would take most of a CPU-starved node, so under overload it admits nothing. */
    private volatile boolean isSheddingAll;

    public DurableSource(ExecutionContext<I> context) {
        this.context = context;
        NodeEnvironment environment = context.environment();
        window = new AdmissionWindow(environment);
        memory = new BodyMemory(
                MemoryShare.SOURCE_BODIES.getBytes(environment),
                environment.getEventLoop()::getNanoTime,
                environment.getMetrics());
        buffers = new BodyBuffers(environment, context.log(), memory);
        writer = new RequestWriter<>(context, window, memory);
        isAdmissionControlEnabled = environment.isEnabled(Mechanism.ADMISSION_CONTROL);
        isPartitionRefusalEnabled = environment.isEnabled(Mechanism.PARTITION_REFUSAL);
        for (OverloadReason reason : OverloadReason.values()) {
            LongAdder count = new LongAdder();
            refusalCounts.put(reason, count);
            environment
                    .getMetrics()
                    .registerCounter(
                            "source_refusals",
                            "Requests and keys that the source refused",
                            count::doubleValue,
                            "reason",
                            reason.name().toLowerCase(Locale.ROOT));
        }
    }

    public void start(DeferredRunner deferredRunner, Membership membership) {
        context.environment().getEventLoop().scheduleRepeatedly(AdmissionController.UPDATE_INTERVAL, () -> {
            buffers.reclaimMemory();
            window.setDeliveryLingerNanos(context.router().getExtraLingerNanos());
            window.updateSize(
                    context.pipeline().getBlockingNanos(),
                    context.pipeline().getDrainNanosPerItem(),
                    deferredRunner.getBacklogPressure());
            context.router()
                    .updateBehindPartitions(
                            Math.max(MIN_PARTITION_QUEUE_LIMIT, MAX_PARTITION_WINDOW_COUNT * window.getSize()));

            isSheddingAll = isAdmissionControlEnabled
                    && membership.isLocalNodeCpuStarved()
                    && window.getNanosSinceRefusal() < STARVED_OVERLOAD_NANOS;
            closedReason =
                    context.pipeline().isAvailable() ? context.log().checkWritable() : OverloadReason.STAGE_UNAVAILABLE;
        });
    }

    /** Returns why the node admits nothing whatever its load, or null. */
    public @Nullable OverloadReason getClosedReason() {
        return closedReason;
    }

    /**
     * Returns the load, and at least 1 while clients are refused: refusals at connect can keep the window half empty.
     */
    public double getOfferedLoad() {
        return Math.max(getLoad(), window.getNanosSinceRefusal() < OVERLOAD_NANOS ? 1 : 0);
    }

    @Override
    public void reportRefusal() {
        window.recordRefusal();
    }

    @Override
    public boolean isCpuStarved() {
        return isSheddingAll;
    }

    public Stream<UndeliveredRequest> streamUndeliveredRequests() {
        return writer.streamUndeliveredRequests();
    }

    @Override
    public double getLoad() {
        // A full disk or an unavailable stage is reported per request, where the protocol can name the cause.
        if (closedReason == OverloadReason.NOT_READY || isSheddingAll || memory.getLoad() >= 1) {
            return Double.POSITIVE_INFINITY;
        }
        return isAdmissionControlEnabled ? Math.max(window.getLoad(), memory.getLoad()) : 0;
    }

    @Override
    public int getWindowSize() {
        return isAdmissionControlEnabled ? window.getSize() : Integer.MAX_VALUE;
    }

    @Override
    public @Nullable OverloadReason checkKey(String key) {
        if (!isPartitionRefusalEnabled) {
            return null;
        }
        if (context.router().isPartitionBehind(key)) {
            return countRefusal(OverloadReason.PARTITION_BEHIND);
        }
        return window.admitKey(key) ? null : countRefusal(OverloadReason.KEY_FLOODED);
    }

    @Override
    public SourceSession<I> openSession() {
        RequestWriter<I>.Session session = writer.openSession();
        return (declaredSizeBytes, maxLoad) -> {
            OverloadReason reason = checkCapacity(maxLoad);
            if (reason == null && declaredSizeBytes > BodyMemory.SMALL_BODY_SIZE_BYTES && memory.isNearlyExhausted()) {
                reason = OverloadReason.MEMORY_FULL;
            }
            return reason == null
                    ? new Admission.Admitted<>(new SourceUpload(session))
                    : new Admission.Refused<>(countRefusal(reason));
        };
    }

    private @Nullable OverloadReason checkCapacity(double maxLoad) {
        OverloadReason reason = closedReason;
        if (reason != null) {
            return reason;
        }
        if (memory.getLoad() >= 1) {
            return OverloadReason.MEMORY_FULL;
        }
        return getLoad() < Math.min(maxLoad, SourceSession.MAX_LOAD) ? null : OverloadReason.WINDOW_FULL;
    }

    private OverloadReason countRefusal(OverloadReason reason) {
        Objects.requireNonNull(refusalCounts.get(reason)).increment();

        return reason;
    }

    private final class SourceUpload implements Upload<I> {
        private final RequestWriter<I>.Session session;
        private final AtomicInteger reservations = window.addReservation();
        private @Nullable BodyBuffer buffer;

        SourceUpload(RequestWriter<I>.Session session) {
            this.session = session;
            buffer = new BodyBuffer(buffers);
        }

        @Override
        public CompletableFuture<Void> writeBody(ByteBuffer bytes) {
            return getBuffer().writeBytes(bytes);
        }

        @Override
        public CompletableFuture<String> commit(List<String> keys, I input, Runnable onApplied) {
            List<String> distinctKeys = keys.size() == 1
                    ? List.copyOf(keys)
                    : keys.stream().distinct().toList();
            byte[] encodedInput = context.inputCodec().encode(input);
            checkLimits(distinctKeys, encodedInput);
            CompletableFuture<String> acknowledgment = new CompletableFuture<>();
            endUpload()
                    .finishBody(body -> session.commitRequest(new RequestWriter.Commit<>(
                            distinctKeys, input, encodedInput, body, acknowledgment, onApplied)));
            return acknowledgment;
        }

        @Override
        public void abort() {
            if (buffer != null) {
                endUpload().discardBody();
            }
        }

        private BodyBuffer getBuffer() {
            return Objects.requireNonNull(buffer, "the upload has ended");
        }

        private BodyBuffer endUpload() {
            BodyBuffer endedBuffer = getBuffer();
            buffer = null;
            reservations.decrementAndGet();
            return endedBuffer;
        }

        private static void checkLimits(List<String> keys, byte[] encodedInput) {
            int totalKeySizeBytes = 0;
            for (String key : keys) {
                PartitionClient.checkKeyLength(key);
                totalKeySizeBytes += CodedOutputStream.computeStringSize(1, key);
            }
            if (keys.isEmpty()
                    || Math.max(totalKeySizeBytes, encodedInput.length) > DeliveryRouter.MAX_ITEM_SIZE_BYTES) {
                throw new IllegalArgumentException(
                        "a request needs a key, and at most %d bytes each of keys and of input: keyCount=%d, totalKeySizeBytes=%d, inputSizeBytes=%d"
                                .formatted(
                                        DeliveryRouter.MAX_ITEM_SIZE_BYTES,
                                        keys.size(),
                                        totalKeySizeBytes,
                                        encodedInput.length));
            }
        }
    }
}

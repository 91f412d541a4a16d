package io.stageflow.cluster.source;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.deferred.DeferredRunner;
import io.stageflow.cluster.delivery.UndeliveredRequest;
import io.stageflow.cluster.graph.proto.RequestTracking;
import io.stageflow.cluster.graph.proto.StoredRequest;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.queue.ExecutionContext;
import io.stageflow.cluster.queue.GraphRequest;
import io.stageflow.cluster.queue.StageRequirements;
import io.stageflow.control.ControlSettings;
import io.stageflow.control.load.IdleDetector;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.RequestOutcome;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.TrackingOptions;
import io.stageflow.core.graph.Upload;
import io.stageflow.core.metrics.LatencyHistogram;
import io.stageflow.core.scheduler.EventLoop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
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
public final class DurableSource {
    /** The accepted work that does not pass this source. */
    public interface Takeovers {
        /** Returns the records that are in the stateless stages. */
        int countRunningRecords();

        /** Returns the earlier streams known here that may still hold undelivered records. */
        int countUnsealedStreams();
    }

    static final double ORDINARY_PRIORITY = 1;

    private static final int STARVED_TICK_FACTOR = 3;
    private static final Duration IDLE_TICK_INTERVAL = Duration.ofMillis(600);

    private final ExecutionContext context;
    private final Graph<?> graph;
    private final AdmissionWindow window;
    private final BodyMemory memory;
    private final LatencyHistogram queueDelay;
    private final BodyBuffers buffers;
    private final RequestWriter writer;
    private final StageRequirements requirements;
    private final OutcomeReader outcomes;
    private final Map<String, LongAdder> commitCountsBySource = new HashMap<>();
    private final boolean isAdmissionControlEnabled;
    private final boolean isPartitionRefusalEnabled;
    private final Map<OverloadReason, LongAdder> refusalCounts = new EnumMap<>(OverloadReason.class);
    private boolean hasOpened;
    private boolean isTickScheduled;
    private volatile @Nullable OverloadReason closedReason = OverloadReason.NOT_READY;

    public DurableSource(
            ExecutionContext context, Graph<?> graph, StageRequirements requirements, OutcomeReader outcomes) {
        this.requirements = requirements;
        this.outcomes = outcomes;
        this.context = context;
        this.graph = graph;
        NodeEnvironment environment = context.environment();
        window = new AdmissionWindow(environment);
        memory = new BodyMemory(
                MemoryShare.SOURCE_BODIES.getBytes(environment),
                environment.getEventLoop()::getNanoTime,
                environment.getMetrics());
        buffers = new BodyBuffers(environment, context.log(), memory);
        writer = new RequestWriter(context, window, memory);
        isAdmissionControlEnabled = environment.isEnabled(Mechanism.ADMISSION_CONTROL);
        isPartitionRefusalEnabled = environment.isEnabled(Mechanism.PARTITION_REFUSAL);
        for (Graph.Vertex vertex : graph.vertices()) {
            if (vertex instanceof Graph.SourceVertex) {
                LongAdder count = commitCountsBySource.computeIfAbsent(vertex.name(), _ -> new LongAdder());
                environment
                        .getMetrics()
                        .registerCounter(
                                "source_committed_requests",
                                "Requests that front ends committed to the source",
                                count::doubleValue,
                                "stage",
                                vertex.name());
            }
        }
        queueDelay = environment
                .getMetrics()
                .registerHistogram(
                        "node_queue_delay_seconds",
                        "The wait for the event loop and the stateless stages, sampled once per tick");
        environment
                .getMetrics()
                .registerGauge(
                        "admission_overloaded",
                        "1 while this node lacks the capacity for some requests",
                        () -> isOverloaded() ? 1 : 0);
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

    /** Starts the ticks. */
    public void start(DeferredRunner deferredRunner, Takeovers takeovers) {
        IdleDetector idleness = context.environment().getLoadMonitor().idleness;
        idleness.addActivityListener(() -> {
            if (!isTickScheduled) {
                scheduleTick(deferredRunner, takeovers);
            }
        });
        context.environment().getEventLoop().scheduleRepeatedly(IDLE_TICK_INTERVAL, () -> {
            if (!isTickScheduled) {
                endTick(0, deferredRunner.getAdmissionPressure(), takeovers);
            }
            if (closedReason != null || memory.getLoad() > 0) {
                idleness.recordActivity();
            }
        });
        scheduleTick(deferredRunner, takeovers);
    }

    /** The intervals are random, because a fixed one can lock onto the period of a CPU quota. */
    private void scheduleTick(DeferredRunner deferredRunner, Takeovers takeovers) {
        isTickScheduled = !context.environment().getLoadMonitor().idleness.isIdle();
        if (!isTickScheduled) {
            return;
        }
        EventLoop eventLoop = context.environment().getEventLoop();
        // Each tick of a starved node is a wake-up with cold caches, and it admits nothing.
        long meanNanos = (isCpuStarved() ? STARVED_TICK_FACTOR : 1) * ControlSettings.LOAD_TICK_NANOS;
        long intervalNanos = meanNanos / 2 + context.environment().getRandom().nextLong(meanNanos);
        long dueNanos = eventLoop.getNanoTime() + intervalNanos;
        eventLoop.schedule(intervalNanos, () -> {
            endTick(eventLoop.measureDelayNanos(dueNanos), deferredRunner.getAdmissionPressure(), takeovers);
            scheduleTick(deferredRunner, takeovers);
        });
    }

    private void endTick(long timerDelayNanos, double deferredPressure, Takeovers takeovers) {
        buffers.reclaimMemory();
        queueDelay.recordNanos(timerDelayNanos + context.pipeline().getQueueDelayNanos());
        window.setTakenOverCount(takeovers.countRunningRecords());
        window.setServiceOccupancy(context.pipeline().updateServiceOccupancy());
        window.endTick(
                timerDelayNanos,
                context.pipeline().getQueueDelayNanos(),
                memory.getLoad(),
                context.pipeline().getBlockingNanos(),
                deferredPressure);
        context.router().endTick();
        hasOpened |= closedReason == null;
        // A restarted node is cold, and is about to deliver what it accepted before.
        if (!hasOpened && takeovers.countUnsealedStreams() > 0) {
            window.startSlowly();
        }
        closedReason =
                context.pipeline().isAvailable() ? context.log().checkWritable() : OverloadReason.STAGE_UNAVAILABLE;
    }

    /** Returns why the node admits nothing whatever its load, or null. */
    public @Nullable OverloadReason getClosedReason() {
        return closedReason;
    }

    /** Whether new requests need all of the node's capacity, so that deferred work must yield. */
    public boolean isOverloaded() {
        return isAdmissionControlEnabled && window.isOverloaded();
    }

    boolean isCpuBusy() {
        return context.environment().getLoadMonitor().getCycleNanos() > 0;
    }

    boolean isCpuStarved() {
        return context.environment().getLoadMonitor().isStarved();
    }

    boolean mustYieldCpu() {
        return context.environment().mustYieldCpu();
    }

    public Stream<UndeliveredRequest> streamUndeliveredRequests() {
        return writer.streamUndeliveredRequests();
    }

    double getLoad() {
        if (isClosed()) {
            return Double.POSITIVE_INFINITY;
        }
        return isAdmissionControlEnabled ? window.getCutoff() : 0;
    }

    boolean admitPriority(double priority) {
        return !isClosed() && (!isAdmissionControlEnabled || window.admitPriority(priority));
    }

    /** A full disk or an unavailable stage is reported per request, where the protocol can name the cause. */
    private boolean isClosed() {
        return closedReason == OverloadReason.NOT_READY || memory.getLoad() >= 1 || isCpuStarved();
    }

    int getWindowSize() {
        return isAdmissionControlEnabled ? window.getSize() : Integer.MAX_VALUE;
    }

    @Nullable
    OverloadReason checkKey(String key, double priority) {
        if (!isPartitionRefusalEnabled) {
            return null;
        }
        double preference = window.exceedsKeyShare(key) ? -1 : priority - Math.max(ORDINARY_PRIORITY, getLoad());
        if (!context.router().hasCredit(key, preference)) {
            return countRefusal(OverloadReason.PARTITION_BEHIND);
        }
        return !context.router().isKeyRefused(key) && window.admitKey(key)
                ? null
                : countRefusal(OverloadReason.KEY_FLOODED);
    }

    <I> SourceSession<I> openSession(Graph.SourceVertex<I> vertex) {
        return new Session<>(vertex);
    }

    private @Nullable OverloadReason checkCapacity(long declaredSizeBytes, double priority) {
        OverloadReason reason = closedReason;
        if (reason != null) {
            return reason;
        }
        if (memory.getLoad() >= 1
                || (declaredSizeBytes > BodyMemory.SMALL_BODY_SIZE_BYTES && memory.isNearlyExhausted())) {
            return OverloadReason.MEMORY_FULL;
        }
        return admitPriority(Math.min(priority, SourceSession.MAX_LOAD)) ? null : OverloadReason.WINDOW_FULL;
    }

    private OverloadReason countRefusal(OverloadReason reason) {
        Objects.requireNonNull(refusalCounts.get(reason)).increment();

        return reason;
    }

    private final class Session<I> implements SourceSession<I> {
        private final Graph.SourceVertex<I> vertex;
        private final RequestWriter.Session writerSession = writer.openSession();
        private @Nullable AtomicInteger reservations;

        Session(Graph.SourceVertex<I> vertex) {
            this.vertex = vertex;
        }

        @Override
        public void setRequestExpected(boolean isExpected) {
            if (reservations != null) {
                reservations.decrementAndGet();
            }
            reservations = isExpected ? window.addReservation() : null;
        }

        @Override
        public Admission<I> admitRequest(long declaredSizeBytes, double priority) {
            setRequestExpected(false);
            OverloadReason reason = checkCapacity(declaredSizeBytes, priority);
            return reason == null
                    ? new Admission.Admitted<>(new SourceUpload<>(vertex, writerSession))
                    : new Admission.Refused<>(countRefusal(reason));
        }
    }

    private final class SourceUpload<I> implements Upload<I> {
        private final Graph.SourceVertex<I> vertex;
        private final RequestWriter.Session session;
        private final AtomicInteger reservations = window.addReservation();
        private @Nullable BodyBuffer buffer;
        private @Nullable Screening screening;

        SourceUpload(Graph.SourceVertex<I> vertex, RequestWriter.Session session) {
            this.vertex = vertex;
            this.session = session;
            buffer = new BodyBuffer(buffers);
        }

        @Override
        public CompletableFuture<Void> writeBody(ByteBuffer bytes) {
            return getBuffer().writeBytes(bytes);
        }

        @Override
        @SuppressWarnings("unchecked") // The caller names the stage and therefore its types.
        public <S, O> CompletableFuture<O> screenRequest(String stageName, S input) {
            String name = graph.getStatelessVertex(stageName).name();
            screening = new Screening(context, window, memory);
            return (CompletableFuture<O>) screening.start(endUpload(), name, input);
        }

        @Override
        public CompletableFuture<String> commit(List<String> keys, I input, Runnable onApplied) {
            return commitRequest(keys, input, StoredRequest.newBuilder(), onApplied);
        }

        @Override
        public CompletableFuture<RequestOutcome> commitTracked(String key, I input, TrackingOptions options) {
            RequestTracking tracking = outcomes.createTracking(vertex.name(), options);
            CompletableFuture<Void> applied = new CompletableFuture<>();
            return commitRequest(
                            List.of(key),
                            input,
                            StoredRequest.newBuilder().setTracking(tracking),
                            () -> applied.complete(null))
                    .thenCompose(requestId -> outcomes.awaitOutcome(requestId, key, options, tracking, applied));
        }

        private CompletableFuture<String> commitRequest(
                List<String> keys, I input, StoredRequest.Builder stored, Runnable onApplied) {
            List<String> distinctKeys = List.copyOf(keys.size() == 1 ? keys : new LinkedHashSet<>(keys));
            byte[] encodedInput = vertex.codec().encode(input);
            checkLimits(distinctKeys, encodedInput);
            requirements.listRequiredStages(vertex.name()).forEach(stored::addKeyedStageNames);
            GraphRequest request = new GraphRequest(
                    input,
                    stored.setSourceName(vertex.name())
                            .setInput(UnsafeByteOperations.unsafeWrap(encodedInput))
                            .build());
            CompletableFuture<String> acknowledgment = new CompletableFuture<>();
            Objects.requireNonNull(commitCountsBySource.get(vertex.name())).increment();
            if (screening == null) {
                endUpload()
                        .finishBody(body -> session.commitRequest(new RequestWriter.Commit(
                                distinctKeys, request, body, acknowledgment, onApplied, null)));
            } else {
                screening.takeBody((body, slot) -> session.commitRequest(
                        new RequestWriter.Commit(distinctKeys, request, body, acknowledgment, onApplied, slot)));
                screening = null;
            }
            return acknowledgment;
        }

        @Override
        public void abort() {
            if (buffer != null) {
                endUpload().discardBody();
            } else if (screening != null) {
                screening.discardBody();
                screening = null;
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
                Graph.checkKey(key);
                totalKeySizeBytes += CodedOutputStream.computeStringSize(1, key);
            }
            if (keys.isEmpty() || Math.max(totalKeySizeBytes, encodedInput.length) > Graph.MAX_ITEM_SIZE_BYTES) {
                throw new IllegalArgumentException(
                        "a request needs a key, and at most %d bytes each of keys and of input: keyCount=%d, totalKeySizeBytes=%d, inputSizeBytes=%d"
                                .formatted(
                                        Graph.MAX_ITEM_SIZE_BYTES,
                                        keys.size(),
                                        totalKeySizeBytes,
                                        encodedInput.length));
            }
        }
    }
}

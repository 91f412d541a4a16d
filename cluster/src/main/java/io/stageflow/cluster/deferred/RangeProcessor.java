package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.AttemptJournal;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.proto.HolderOutcome;
import io.stageflow.cluster.proto.ProcessRangeRequest;
import io.stageflow.cluster.proto.ProcessRangeResponse;
import io.stageflow.cluster.proto.RangeOutput;
import io.stageflow.cluster.proto.StoreResultsRequest;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.core.graph.BatchedDeferredStage;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.DeferredBatch;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.StageFailureException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import io.stageflow.core.stage.ApplicationFailures;
import io.stageflow.core.util.SequenceSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Processes the ranges that schedulers assign to this node: it reads the bodies of their outputs, runs the stage in
 * short tasks and sends the results to the holders. Owned by the event loop.
 */
final class RangeProcessor {
    private static final Logger LOGGER = LoggerFactory.getLogger(RangeProcessor.class);
    /** Accepted work waits behind a task on a shared worker, so a task ends after this time. */
    private static final long TASK_NANOS = Duration.ofMillis(2).toNanos();

    /** A task of low priority delays nothing, and its successor must wait for the event loop. */
    private static final long LOW_PRIORITY_TASK_NANOS = Duration.ofMillis(100).toNanos();

    /** Summaries are not deferred, and at the lowest priority a saturated node needs 15 s for a range of them. */
    private static final long MAX_LOW_PRIORITY_SUMMARY_NANOS =
            Duration.ofSeconds(2).toNanos();

    private static final Duration STORE_TIMEOUT = Duration.ofSeconds(5);
    /** A range ends early after this time, or when its batch is full; the scheduler assigns the remainder again. */
    private static final long MAX_JOB_NANOS = Duration.ofSeconds(5).toNanos();

    /** A waiting range precedes those of the next lower urgency that arrived up to this much earlier. */
    private static final long URGENCY_STEP_NANOS = Duration.ofSeconds(5).toNanos();

    /**
     * The full cost of an output divided by the measured one, which lacks reads, transport, garbage collection and the
     * store's background work. journal/deferral-pace.md.
     */
    private static final double COST_FACTOR = 1.7;

    /** The measured cost of an output that is read, divided by that of one with a summary. journal/summaries.md. */
    private static final double READ_COST_FACTOR = 2.5;

    private final DeferredContext context;
    private final NodeEnvironment environment;
    private final BatchedDeferredStage stage;
    private final BodyReader bodyReader;
    private final TaskExecutor blockingExecutor;
    private final long maxReadBatchBytes;
    private final long maxWaitingBytes;
    private final PriorityQueue<Job> waitingJobs = new PriorityQueue<>(Comparator.comparingLong(Job::getRankNanos));
    private final CostEstimate outputCost = new CostEstimate(/* windowSize= */ 4000, /* initialNanos= */ 100e3);
    private final AtomicLong retryCount = new AtomicLong();
    private long waitingBytes;
    private int runningJobCount;
    private long processedCount;
    private long summarizedCount;
    private long failedCount;

    RangeProcessor(DeferredContext context, BodyReader bodyReader, long memoryBytes) {
        this.context = context;
        this.environment = context.environment();
        this.stage = context.vertex().stage();
        this.bodyReader = bodyReader;
        String name = context.vertex().name();
        this.blockingExecutor = environment.createBlockingExecutor(name, context.getCreditCount());
        this.maxWaitingBytes = memoryBytes / 3;
        this.maxReadBatchBytes = (memoryBytes - maxWaitingBytes) / context.getCreditCount();
        environment
                .getMetrics()
                .registerCounter(
                        "deferred_processed_items",
                        "Outputs that this node has processed.",
                        () -> (double) processedCount,
                        "stage",
                        name);
        environment
                .getMetrics()
                .registerCounter(
                        "deferred_summarized_items",
                        "Processed outputs whose summary replaced the read of the body.",
                        () -> (double) summarizedCount,
                        "stage",
                        name);
        environment
                .getMetrics()
                .registerCounter(
                        "deferred_failed_items",
                        "Outputs that took the fallback after an exception.",
                        () -> (double) failedCount,
                        "stage",
                        name);
        environment
                .getMetrics()
                .registerGauge(
                        "deferred_item_cost_seconds",
                        "The estimated CPU time of one output on all nodes, from which the backlog's cap follows.",
                        this::getOutputCostSeconds,
                        "stage",
                        name);
    }

    /** Returns this node's rate if the stage had all of its CPU. */
    double getOutputsPerSecond() {
        return context.getAvailableCores() / getOutputCostSeconds();
    }

    /** The credits shrink as ranges queue, so that a backlog waits at its scheduler for the first free node. */
    private int countCredits() {
        return Math.max(1, context.getCreditCount() - waitingJobs.size());
    }

    private double getOutputCostSeconds() {
        return COST_FACTOR * Math.max(1, outputCost.getNanosPerUnit()) / 1e9;
    }

    CompletableFuture<ProcessRangeResponse> processRange(ProcessRangeRequest request) {
        if (waitingBytes > maxWaitingBytes) {
            throw new UnavailableException("waitingBytes=" + waitingBytes + " exceeds " + maxWaitingBytes);
        }
        context.recordPush().addReceivedRecords(request.getPushedRecordsList());
        Job job = new Job(request.toBuilder().clearPushedRecords().build());
        waitingBytes += job.request.getSerializedSize();
        CompletableFuture<SequenceSet> earlySequences = request.getHasEarlyResults()
                ? new EarlyResultClient(context, request.getTarget())
                        .findCommonSequences(
                                request.getHolderNodeIdsList(),
                                new SequenceSet.Range(request.getStartSequence(), request.getEndSequence()))
                : CompletableFuture.completedFuture(new SequenceSet());
        return earlySequences.thenCompose(sequences -> {
            job.omittedSequences.addAll(sequences);
            waitingJobs.add(job);
            startJobs();
            return job.response;
        });
    }

    private void startJobs() {
        while (runningJobCount < context.getCreditCount() && !waitingJobs.isEmpty()) {
            Job job = waitingJobs.remove();
            waitingBytes -= job.request.getSerializedSize();
            runningJobCount++;
            // A job that waits for a holder must not keep the workers idle. The schedulers' credits bound its results.
            CompletableFuture<ProcessRangeResponse> result = job.start()
                    .whenComplete((_, _) -> {
                        runningJobCount--;
                        environment.getEventLoop().execute(this::startJobs);
                    })
                    .thenCompose(job::sendResults);
            Futures.handleResult(environment, result, job.response::complete, job.response::completeExceptionally);
        }
    }

    /** An output with its body or its summary. It has neither if the body has been reclaimed. */
    private record Item(
            KeyedOutput output,
            @Nullable Body body,
            @Nullable ByteBuffer summary) {}

    /** One range. The event loop and one task at a time use its fields in turn. */
    private final class Job {
        final ProcessRangeRequest request;
        final int partitionId;
        final Priority priority;
        final long arrivalNanos = context.getNanoTime();
        final CompletableFuture<ProcessRangeResponse> response = new CompletableFuture<>();
        final SequenceSet omittedSequences = new SequenceSet();
        private final List<KeyedOutput> outputs = new ArrayList<>();
        private final Map<Long, ByteBuffer> summariesBySequence = new HashMap<>();

        private final ArrayDeque<Item> readItems = new ArrayDeque<>();
        private final List<Throwable> failures = new ArrayList<>();
        private byte[] lastReference = new byte[0];
        private @Nullable CompletableFuture<Body> lastRead;
        private int lastPrefixBytes;
        private int addedCount;
        private int addedSummaryCount;
        private long endSequence;
        private boolean isFatal;
        private long deadlineNanos;
        private long costNanos;

        Job(ProcessRangeRequest request) {
            this.request = request;
            this.partitionId = request.getTarget().getPartitionId();
            this.priority = switch (request.getUrgency()) {
                case CAPPED -> Priority.ACCEPTED;
                case REPAIR -> Priority.REPAIR;
                case DUE -> Priority.DUE;
                case NORMAL, UNRECOGNIZED -> Priority.DEFERRED;
            };
        }

        /** Waiting jobs start in the order of this time. */
        long getRankNanos() {
            double urgency = switch (request.getUrgency()) {
                case CAPPED, DUE -> 3;
                case NORMAL, UNRECOGNIZED -> 2 * Math.min(1, request.getFillRatio());
                case REPAIR -> -1;
            };
            return arrivalNanos - (long) (urgency * URGENCY_STEP_NANOS);
        }

        CompletableFuture<List<DeferredStore.Result>> start() {
            long startCostNanos = readCostClock();
            if (context.getNanoTime() - arrivalNanos > ProcessorTable.PROCESS_TIMEOUT.toNanos()) {
                return CompletableFuture.failedFuture(new UnavailableException(
                        "the range at startSequence=" + request.getStartSequence() + " has expired"));
            }
            AttemptJournal attempts = context.attempts();
            long startSequence = request.getStartSequence();
            String scope = "deferred " + context.vertex().name() + " " + partitionId + " "
                    + request.getTarget().getLossGeneration();
            endSequence = attempts.selectEndSequence(scope, startSequence, request.getEndSequence());
            isFatal = attempts.isFatal(scope, startSequence);
            for (RangeOutput encoded : request.getOutputsList()) {
                KeyedOutput output = RangeOutputs.decodeOutput(encoded);
                if (output.sequence() < endSequence
                        && !omittedSequences.contains(output.sequence())
                        && stage.findRetractedSequence(output) == 0) {
                    outputs.add(output);
                    recordSummary(output, encoded.getSummaryNumber());
                }
            }
            costNanos += readCostClock() - startCostNanos;
            // A process that ends while it waits for a suspect output's body was not killed by the stage.
            CompletableFuture<?> prefetch = !outputs.isEmpty() && attempts.isSuspect(scope, startSequence)
                    ? readItem(outputs.getFirst())
                    : CompletableFuture.allOf();
            return prefetch.thenCompose(_ -> attempts.runAttempt(scope, startSequence, endSequence, _ -> runBatch()));
        }

        private void recordSummary(KeyedOutput output, int summaryNumber) {
            if (summaryNumber > 0) {
                ByteBuffer summary = request.getSummaries(summaryNumber - 1).asReadOnlyByteBuffer();
                if (stage.acceptsSummary(output, summary.slice())) {
                    summariesBySequence.put(output.sequence(), summary.slice());
                }
            }
        }

        private CompletableFuture<List<DeferredStore.Result>> runBatch() {
            deadlineNanos = context.getNanoTime() + MAX_JOB_NANOS;
            return runNextStep(stage.startBatch(partitionId));
        }

        private CompletableFuture<List<DeferredStore.Result>> runNextStep(DeferredBatch batch) {
            PeerHealth health = context.membership().getPeerHealth();
            if (health.isLocalCpuSlow()
                    && !request.getHolderNodeIdsList().stream().allMatch(health::isAvoided)) {
                return CompletableFuture.failedFuture(
                        new UnavailableException("this node lacks the CPU for a range of partitionId=" + partitionId));
            }
            if (addedCount == outputs.size()
                    || !hasRoom(batch, outputs.get(addedCount), readItems.isEmpty() ? 1 : 2)
                    || (readItems.isEmpty() && context.getNanoTime() - deadlineNanos > 0)) {
                return selectExecutor(stage.isBlocking()).submit(selectTaskPriority(), () -> {
                    long startNanos = readCostClock();
                    List<DeferredStore.Result> results = finishBatch(batch);
                    costNanos += readCostClock() - startNanos;
                    return results;
                });
            }
            if (readItems.isEmpty()) {
                List<CompletableFuture<Item>> reads = outputs.stream()
                        .skip(addedCount)
                        .limit(selectReadBatchSize())
                        .takeWhile(output -> hasRoom(batch, output, 1))
                        .map(this::readItem)
                        .toList();
                return Futures.awaitAll(reads).thenCompose(_ -> {
                    reads.forEach(read -> readItems.add(read.resultNow()));
                    return runNextStep(batch);
                });
            }
            boolean isBlocking = mayBlock(readItems.element());
            return selectExecutor(isBlocking)
                    .submit(selectTaskPriority(), () -> processItems(batch, isBlocking))
                    .thenCompose(elapsedNanos -> {
                        costNanos += elapsedNanos;
                        return runNextStep(batch);
                    });
        }

        /** A job that keeps a due one waiting inherits its priority. A late one with summaries is due itself. */
        private Priority selectTaskPriority() {
            boolean isLate = priority == Priority.DEFERRED
                    && 2 * summariesBySequence.size() > outputs.size()
                    && context.getNanoTime() - arrivalNanos > MAX_LOW_PRIORITY_SUMMARY_NANOS;
            return isLate || waitingJobs.stream().anyMatch(job -> job.priority == Priority.DUE)
                    ? Priority.DUE
                    : priority;
        }

        private static boolean hasRoom(DeferredBatch batch, KeyedOutput output, double maxFillRatio) {
            return batch.getFillRatio() < maxFillRatio || batch.repeatsLastOutput(output);
        }

        /** The more bodies one step reads, the more of them share a request. They stay compressed until their turn. */
        private int selectReadBatchSize() {
            int count = 0;
            long memoryBytes = 0;
            while (count < outputs.size() - addedCount
                    && memoryBytes + 2L * Body.CHUNK_SIZE_BYTES <= maxReadBatchBytes) {
                KeyedOutput output = outputs.get(addedCount + count++);
                if (summariesBySequence.containsKey(output.sequence())) {
                    continue;
                }
                long sizeBytes = stage.findBodySizeBytes(output);
                memoryBytes += Math.min(
                        Math.min(Body.CHUNK_SIZE_BYTES, stage.findPrefixSizeBytes(output)),
                        sizeBytes == 0 ? Long.MAX_VALUE : sizeBytes);
            }
            return Math.max(1, count);
        }

        private CompletableFuture<Item> readItem(KeyedOutput output) {
            ByteBuffer summary = summariesBySequence.get(output.sequence());
            if (summary != null) {
                return CompletableFuture.completedFuture(new Item(output, null, summary));
            }
            int prefixBytes = stage.findPrefixSizeBytes(output);
            // The outputs of a request with several keys in this partition are adjacent.
            if (lastRead == null
                    || prefixBytes > lastPrefixBytes
                    || !Arrays.equals(lastReference, output.body().encoded())) {
                lastReference = output.body().encoded();
                lastPrefixBytes = prefixBytes;
                lastRead = bodyReader.openPrefix(output.body(), prefixBytes, priority);
            }
            return lastRead.handle((body, failure) -> {
                if (failure != null && !requiresFallback(failure)) {
                    throw new CompletionException(Futures.unwrapFailure(failure));
                }
                return new Item(output, body, null);
            });
        }

        /** Only a stage that needs every body waits for the end of a read error. */
        private boolean requiresFallback(Throwable readFailure) {
            return UnavailableException.isPermanentLoss(readFailure)
                    || (BodyUnreadableException.isUnreadable(readFailure)
                            && !context.vertex().stage().needsReleasedBodies());
        }

        private TaskExecutor selectExecutor(boolean isBlocking) {
            return isBlocking ? blockingExecutor : environment.getWorkers();
        }

        private boolean mayBlock(Item item) {
            Body body = item.body();
            return stage.isBlocking() || (body != null && body.getSizeBytes() > Body.CHUNK_SIZE_BYTES);
        }

        /** Runs off the event loop, and returns its cost. */
        private long processItems(DeferredBatch batch, boolean isBlocking) throws IOException {
            long startNanos = context.getNanoTime();
            long startCostNanos = readCostClock();
            do {
                processItem(batch, readItems.remove());
                addedCount++;
            } while (!readItems.isEmpty()
                    && mayBlock(readItems.element()) == isBlocking
                    && hasRoom(batch, readItems.element().output(), 2)
                    && context.getNanoTime() - startNanos
                            < (priority == Priority.ACCEPTED ? TASK_NANOS : LOW_PRIORITY_TASK_NANOS));
            return readCostClock() - startCostNanos;
        }

        /** A thread of low priority waits for the CPU most of the time, which is not a cost of its stage. */
        private long readCostClock() {
            return stage.isBlocking() ? context.getNanoTime() : environment.getThreadCpuNanos();
        }

        private void processItem(DeferredBatch batch, Item item) throws IOException {
            Body body = item.body();
            try {
                if (isFatal) {
                    throw new StageFailureException("the process ended in three attempts at the output");
                }
                if (item.summary() != null) {
                    batch.addSummary(item.output(), item.summary());
                    addedSummaryCount++;
                    return;
                }
                if (body != null) {
                    batch.addOutput(item.output(), body);
                    return;
                }
                if (context.vertex().stage().needsReleasedBodies()) {
                    failures.add(new BodyReclaimedException("the output's body no longer exists"));
                }
            } catch (Throwable failure) {
                ApplicationFailures.rethrowIfFatal(failure);
                // A stage that waits for a future, such as that of Body.readRange, gets the failure in a wrapper.
                Throwable cause = Futures.unwrapFailure(failure);
                if (cause instanceof IOException
                        || (cause instanceof UnavailableException && !requiresFallback(cause))) {
                    throw reportRetry(cause);
                }
                failures.add(failure);
            }
            try {
                batch.addFallback(item.output());
            } catch (Throwable failure) {
                ApplicationFailures.rethrowIfFatal(failure);
                if (failure instanceof UnavailableException) {
                    throw reportRetry(failure);
                }
                LOGGER.error(
                        "The output with sequence={} of partitionId={} has no result, because the fallback of stage={} threw {}",
                        item.output().sequence(),
                        partitionId,
                        context.vertex().name(),
                        failure.getClass().getName());
            }
        }

        /** The effects of a batch that fails here may not be durable, so its range is retried whatever the cause. */
        private List<DeferredStore.Result> finishBatch(DeferredBatch batch) throws IOException {
            try {
                return batch.finishBatch();
            } catch (Throwable failure) {
                ApplicationFailures.rethrowIfFatal(failure);
                throw reportRetry(failure);
            }
        }

        /** Logs {@code cause}, and returns the exception after which the scheduler assigns the range again. */
        private IOException reportRetry(Throwable cause) {
            long count = retryCount.incrementAndGet();
            if (Long.bitCount(count) == 1) {
                LOGGER.warn(
                        "A range of stage={} in partitionId={} is retried after {}: retryCount={}",
                        context.vertex().name(),
                        partitionId,
                        cause.getClass().getName(),
                        count);
            }
            return new IOException(
                    "stage=" + context.vertex().name() + " threw "
                            + cause.getClass().getName(),
                    cause);
        }

        private CompletableFuture<ProcessRangeResponse> sendResults(List<DeferredStore.Result> results) {
            processedCount += addedCount;
            summarizedCount += addedSummaryCount;
            for (Throwable failure : failures) {
                if (Long.bitCount(++failedCount) == 1) {
                    LOGGER.warn(
                            "An output of stage={} took the fallback after {}: failedCount={}",
                            context.vertex().name(),
                            failure.getClass().getName(),
                            failedCount);
                }
            }
            StoreResultsRequest.Builder builder = StoreResultsRequest.newBuilder()
                    .setTarget(request.getTarget())
                    .setUrgency(request.getUrgency());
            builder.setStartSequence(request.getStartSequence())
                    .setEndSequence(
                            addedCount < outputs.size()
                                    ? outputs.get(addedCount).sequence()
                                    : endSequence);
            builder.addAllOmittedSequences(omittedSequences.toDeltas());
            SequenceSet ordinarySequences = omittedSequences.copy();
            outputs.forEach(output -> ordinarySequences.add(output.sequence()));
            builder.addAllOrdinarySequences(ordinarySequences.toDeltas());
            results.forEach(result -> builder.addSequences(result.sequence()).addKeys(result.key()));
            Packet<StoreResultsRequest> packet = new Packet<>(
                    builder.build(),
                    results.stream().map(DeferredStore.Result::value).toList());
            ProcessRangeResponse.Builder outcomes = ProcessRangeResponse.newBuilder()
                    .addAllOrdinarySequences(builder.getOrdinarySequencesList())
                    .setOutputCount((int) (builder.getEndSequence() - builder.getStartSequence()));
            return Futures.awaitAll(request.getHolderNodeIdsList().stream()
                            .map(nodeId -> sendToHolder(nodeId, packet, outcomes))
                            .toList())
                    .thenApply(_ -> {
                        // The cap bounds the time in which a backlog drains, and a backlog has no summaries.
                        double costRatio = 1 - (1 - 1 / READ_COST_FACTOR) * addedSummaryCount / Math.max(1, addedCount);
                        outputCost.recordCost(outcomes.getOutputCount(), (long) (costNanos / costRatio));
                        return outcomes.setCreditCount(countCredits()).build();
                    });
        }

        private CompletableFuture<?> sendToHolder(
                int nodeId, Packet<StoreResultsRequest> packet, ProcessRangeResponse.Builder outcomes) {
            long startNanos = context.getNanoTime();
            return context.rpc()
                    .call(nodeId, DeferredMethods.STORE_RESULTS, packet, STORE_TIMEOUT)
                    .handle((reply, _) -> {
                        HolderOutcome.Builder outcome = HolderOutcome.newBuilder()
                                .setNodeId(nodeId)
                                .setLatencyNanos(context.getNanoTime() - startNanos);
                        if (reply != null) {
                            outcome.setStatus(reply.message().getStatus());
                            costNanos += reply.message().getCostNanos();
                        }
                        return outcomes.addOutcomes(outcome);
                    });
        }
    }
}

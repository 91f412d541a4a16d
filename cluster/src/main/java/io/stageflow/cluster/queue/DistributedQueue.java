package io.stageflow.cluster.queue;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.execution.proto.ItemResult;
import io.stageflow.cluster.execution.proto.StageItem;
import io.stageflow.cluster.execution.proto.StageRequest;
import io.stageflow.cluster.execution.proto.StageResponse;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.queue.ConsumerSelector.ConsumerQueue;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.control.ControlSettings;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.control.peer.Resource;
import io.stageflow.control.retry.RetryBudget;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.stage.StageResult;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The producer side of a stateless stage: sends each item to the consumer with the earliest expected completion, hedges
 * late batches, and applies the stage's fallback to an item that keeps failing. The consumers are this node and its
 * partners. Owned by the event loop; the admission window and the takeover window bound its items.
 */
public final class DistributedQueue<I, O> {
    static final RpcMethod<StageRequest, StageResponse> PROCESS =
            new RpcMethod<>(81, "process-items", StageRequest.parser(), StageResponse.parser()).asReplaceable();

    private static final Logger LOGGER = LoggerFactory.getLogger(DistributedQueue.class);

    private static final int MAX_FAILURE_COUNT = 2;

    /** An item that this many outages of a service have interrupted is taken for their cause. */
    private static final int MAX_INTERRUPTION_COUNT = 3;

    /** Lets all nodes notice one outage, so that it interrupts an item once. */
    private static final long MIN_INTERRUPTION_DELAY_NANOS =
            Duration.ofSeconds(2).toNanos();

    /**
     * The hedges of a blocking stage per item, and at once. Its calls cost far more than the other requests, which fill
     * the node's shared budget. See journal/scanner-load.md.
     */
    private static final double BLOCKING_HEDGE_SHARE = 0.02;

    private static final int BLOCKING_HEDGE_BURST_COUNT = 32;

    /** The tolerable wait for a service is two of its calls, so that its concurrency can grow, within these bounds. */
    private static final double MIN_SERVICE_WAIT_NANOS = 1e9;

    private static final double MAX_SERVICE_WAIT_NANOS = 4e9;

    private static final int MAX_BATCH_SIZE_BYTES = 256 * 1024;

    /** How much longer than the stage's timeout a producer waits for a response. */
    private static final Duration RESPONSE_TIMEOUT_MARGIN = Duration.ofSeconds(50);

    private final class Task {
        final I input;
        final RecordContent content;
        final BooleanSupplier isFinished;
        final CompletableFuture<O> output = new CompletableFuture<>();
        int failureCount;
        int interruptionCount;

        /** The attempts up to this batch number had started when the last failure or interruption was counted. */
        long countedBatchNumber;

        int failedNodeId = -1;
        boolean hasFailedOnSeveralNodes;
        int runningCount;
        int unansweredCount;
        int lastNodeId = -1;

        Task(I input, RecordContent content, BooleanSupplier isFinished) {
            this.input = input;
            this.content = content;
            this.isFinished = isFinished;
        }
    }

    private final NodeEnvironment environment;
    private final EventLoop eventLoop;
    private final Rpc rpc;
    private final Membership membership;
    private final PeerHealth health;
    private final RetryBudget hedgeBudget;
    private final ServiceBacklog backlog;
    private final Graph.StatelessVertex<I, O> vertex;
    private final StageConsumer<I, O> localConsumer;
    private final ConsumerSelector consumers;
    private final List<BiConsumer<I, O>> outputListeners = new CopyOnWriteArrayList<>();
    private final Queue<Task> interruptedTasks = new ArrayDeque<>();
    private final List<Task> runningInterruptedTasks = new ArrayList<>();
    private int interruptedConcurrencyLimit = 1;
    private List<Task> pendingTasks = new ArrayList<>();
    private EventLoop.Timer retryTimer = () -> {};
    private boolean isDispatchScheduled;
    private long lastBatchNumber;
    private long remoteCount;
    private long hedgedCount;
    private long fallbackCount;

    DistributedQueue(
            NodeEnvironment environment,
            Rpc rpc,
            Membership membership,
            Graph.StatelessVertex<I, O> vertex,
            StageConsumer<I, O> localConsumer) {
        this.environment = environment;
        this.eventLoop = environment.getEventLoop();
        this.rpc = rpc;
        this.membership = membership;
        this.health = membership.getPeerHealth();
        this.hedgeBudget = vertex.stage().isBlocking()
                ? new RetryBudget(BLOCKING_HEDGE_SHARE, /* initialCount= */ 2, BLOCKING_HEDGE_BURST_COUNT)
                : rpc.getRetryBudget();
        this.backlog = new ServiceBacklog(eventLoop.getNanoTime());
        this.vertex = vertex;
        this.localConsumer = localConsumer;
        this.consumers = new ConsumerSelector(environment, membership, vertex.stage());
        Metrics metrics = environment.getMetrics();
        metrics.registerCounter(
                "stage_remote_items",
                "Items that this node sent to other consumers",
                () -> (double) remoteCount,
                "stage",
                vertex.name());
        metrics.registerCounter(
                "stage_hedged_items",
                "Late items that were sent to a second consumer",
                () -> (double) hedgedCount,
                "stage",
                vertex.name());
        metrics.registerCounter(
                "stage_fallback_items",
                "Items that took the stage's fallback",
                () -> (double) fallbackCount,
                "stage",
                vertex.name());
    }

    Graph.StatelessVertex<I, O> getVertex() {
        return vertex;
    }

    StageConsumer<I, O> getLocalConsumer() {
        return localConsumer;
    }

    public void addOutputListener(BiConsumer<I, O> listener) {
        outputListeners.add(listener);
    }

    /**
     * Returns the first output or the fallback, and fails only if {@code createFallback} throws. Once
     * {@code isFinished}, every partition ignores the output as a duplicate, so the item gets no further attempt.
     */
    CompletableFuture<O> submitItem(I input, RecordContent content, BooleanSupplier isFinished) {
        hedgeBudget.recordRequests(1);
        Task task = new Task(input, content, isFinished);
        if (vertex.stage().isBlocking()) {
            backlog.recordSubmission();
            task.output.whenComplete((_, _) -> backlog.recordCompletion());
        }
        enqueueTask(task);
        return task.output;
    }

    CompletableFuture<O> createFallback(I input) {
        fallbackCount++;
        return completeWithFallback(new CompletableFuture<>(), input);
    }

    private CompletableFuture<O> completeWithFallback(CompletableFuture<O> output, I input) {
        return output.completeAsync(() -> vertex.stage().createFallback(input), Runnable::run);
    }

    /** Returns the expected wait of a new item for the service of a blocking stage, divided by the tolerable one. */
    double updateServiceOccupancy() {
        if (!vertex.stage().isBlocking()) {
            return 0;
        }
        double waitNanos = (double) localConsumer.getQueueDelayNanos() + consumers.getDrainNanos(pendingTasks.size());
        double queueOccupancy = waitNanos
                / Math.clamp(
                        2.0 * (double) localConsumer.getBlockingNanos(),
                        MIN_SERVICE_WAIT_NANOS,
                        MAX_SERVICE_WAIT_NANOS);
        return Math.max(queueOccupancy, backlog.updateOccupancy(eventLoop.getNanoTime()));
    }

    ConsumerSelector getConsumers() {
        return consumers;
    }

    private void enqueueTask(Task task) {
        pendingTasks.add(task);
        scheduleDispatch();
    }

    /**
     * After each interruption, interrupted tasks run one at a time, so that its cause does not interrupt the others
     * again. Each completed one raises that limit by one. A task with several interruptions always runs alone.
     */
    private void retryInterruptedTask(Task task) {
        eventLoop.schedule(MIN_INTERRUPTION_DELAY_NANOS + selectJitterNanos(), () -> {
            interruptedTasks.add(task);
            startInterruptedTasks();
        });
        endInterruptedTask(task);
    }

    private void startInterruptedTasks() {
        interruptedTasks.removeIf(task -> task.output.isDone());
        while (!interruptedTasks.isEmpty() && canStartInterruptedTask(interruptedTasks.element())) {
            Task task = interruptedTasks.remove();
            runningInterruptedTasks.add(task);
            enqueueTask(task);
        }
    }

    private boolean canStartInterruptedTask(Task task) {
        return runningInterruptedTasks.isEmpty()
                || (runningInterruptedTasks.size() < interruptedConcurrencyLimit
                        && task.interruptionCount == 1
                        && runningInterruptedTasks.stream().allMatch(running -> running.interruptionCount == 1));
    }

    private void endInterruptedTask(Task task) {
        if (runningInterruptedTasks.removeIf(task::equals)) {
            if (task.output.isDone() && task.interruptionCount == 1) {
                interruptedConcurrencyLimit++;
            }
            startInterruptedTasks();
        }
    }

    /** Separates the interrupted tasks of different nodes. */
    private long selectJitterNanos() {
        return environment.getRandom().nextLong(MIN_INTERRUPTION_DELAY_NANOS);
    }

    private void scheduleDispatch() {
        if (!isDispatchScheduled && !pendingTasks.isEmpty()) {
            isDispatchScheduled = true;
            eventLoop.execute(this::dispatchTasks);
        }
    }

    private void dispatchTasks() {
        isDispatchScheduled = false;
        retryTimer.cancel();
        List<Task> tasks = pendingTasks;
        pendingTasks = new ArrayList<>();
        tasks.forEach(this::completeIfFinished);
        tasks.removeIf(task -> task.output.isDone() || task.failureCount >= MAX_FAILURE_COUNT);
        consumers.updateLocalReport(localConsumer.createReport());
        Map<Integer, Batch> batches = new TreeMap<>();

        for (Task task : tasks) {
            ConsumerQueue consumer = consumers.selectConsumer(task.lastNodeId, task.unansweredCount);
            if (consumer == null && task.interruptionCount > 0) {
                eventLoop.schedule(selectJitterNanos(), () -> enqueueTask(task));
                continue;
            }
            if (consumer == null) {
                pendingTasks.add(task);
                continue;
            }
            // The partial response to a batch would repeat the slow calls of a blocking stage.
            boolean needsOwnBatch = vertex.stage().isBlocking()
                    || task.lastNodeId >= 0
                    || !task.content.chunks().isEmpty();
            Batch batch = needsOwnBatch
                    ? new Batch(consumer)
                    : batches.computeIfAbsent(consumer.nodeId, _ -> new Batch(consumer));
            batch.addTask(task);
            if (needsOwnBatch || batch.sizeBytes >= MAX_BATCH_SIZE_BYTES) {
                batches.remove(consumer.nodeId, batch);
                batch.start();
            }
        }
        batches.values().forEach(Batch::start);
        if (!pendingTasks.isEmpty()) {
            retryTimer =
                    eventLoop.schedule(ControlSettings.FOREGROUND_RETRY.getBackoffNanos(1), this::scheduleDispatch);
        }
    }

    /** The fallback only fills the duplicate delivery, so it is not counted. */
    private void completeIfFinished(Task task) {
        if (!task.output.isDone() && task.isFinished.getAsBoolean()) {
            completeWithFallback(task.output, task.input);
        }
    }

    /** Tasks that went to one consumer together. */
    private final class Batch {
        private final long batchNumber = ++lastBatchNumber;
        private final ConsumerQueue consumer;
        private final List<Task> tasks = new ArrayList<>();

        /** The tasks for which this batch is the current attempt: it has neither answered nor hedged them. */
        private final BitSet awaitedIndexes = new BitSet();

        private EventLoop.Timer hedgeTimer = () -> {};
        private long sizeBytes;

        Batch(ConsumerQueue consumer) {
            this.consumer = consumer;
        }

        void addTask(Task task) {
            awaitedIndexes.set(tasks.size());
            tasks.add(task);
            task.runningCount++;
            task.lastNodeId = consumer.nodeId;
            sizeBytes +=
                    task.content.tail().length + (long) task.content.chunks().size() * Body.CHUNK_SIZE_BYTES;
            consumer.outstandingCount++;
        }

        void start() {
            if (isRemote() || vertex.stage().isBlocking()) {
                // A body is allowed 50 ns per byte, since the estimate describes small items.
                scheduleHedge(
                        ControlSettings.FOREGROUND_RETRY.getTimeoutNanos(consumers.getCompletionNanos(consumer), 0)
                                + localConsumer.getBlockingNanos()
                                + 50 * sizeBytes);
            }
            if (isRemote()) {
                sendRequest();
                return;
            }
            for (int index = 0; index < tasks.size(); index++) {
                int taskIndex = index;
                localConsumer.processItem(
                        tasks.get(index).input, tasks.get(index).content, result -> handleResult(taskIndex, result));
            }
        }

        private boolean isRemote() {
            return consumer.nodeId != environment.getNodeId();
        }

        private void sendRequest() {
            tasks.forEach(task -> task.unansweredCount++);
            remoteCount += tasks.size();
            long startNanos = eventLoop.getNanoTime();
            Futures.handleResult(
                    environment,
                    callConsumer().whenComplete((_, _) -> consumer.outstandingCount -= tasks.size()),
                    response -> {
                        health.recordLatency(consumer.nodeId, Resource.STAGE, (double)
                                (eventLoop.getNanoTime() - startNanos - consumer.report.getCompletionNanos()));
                        consumer.report = response.message().getReport();
                        for (int index = 0; index < tasks.size(); index++) {
                            handleResult(
                                    index,
                                    decodeResult(
                                            tasks.get(index), response.message().getResults(index)));
                        }
                    },
                    _ -> IntStream.range(0, tasks.size())
                            .forEach(index -> handleResult(index, new StageResult.Unavailable<>())));
        }

        private CompletableFuture<Packet<StageResponse>> callConsumer() {
            StageRequest.Builder request = StageRequest.newBuilder().setStageName(vertex.name());
            for (Task task : tasks) {
                StageItem.Builder item =
                        request.addItemsBuilder().setNeedsSummary(task.content.summaryConsumer() != null);
                try {
                    item.setInput(localConsumer.encodeInput(task.input));
                } catch (UnavailableException failure) {
                    return CompletableFuture.failedFuture(failure);
                }
                task.content.chunks().forEach(chunk -> item.addChunkReferences(ByteString.copyFrom(chunk.encoded())));
            }
            List<byte[]> tails = tasks.stream().map(task -> task.content.tail()).toList();
            return rpc.call(
                    consumer.nodeId,
                    PROCESS,
                    new Packet<>(request.build(), tails),
                    vertex.stage().getTimeout().plus(RESPONSE_TIMEOUT_MARGIN));
        }

        /** A result that the codec rejects leaves {@code task} unanswered, so its next attempt is local. */
        private StageResult<O> decodeResult(Task task, ItemResult encoded) {
            try {
                StageResult<O> result = localConsumer.decodeResult(encoded);
                task.unansweredCount--;
                Consumer<byte[]> summaryConsumer = task.content.summaryConsumer();
                if (summaryConsumer != null && !encoded.getSummary().isEmpty()) {
                    summaryConsumer.accept(encoded.getSummary().toByteArray());
                }
                return result;
            } catch (UnavailableException _) {
                return new StageResult.Unavailable<>();
            }
        }

        /** A busy service makes its node late too, so that is no failure for a blocking stage. */
        private boolean hasConsumerFailed() {
            if (!vertex.stage().isBlocking()) {
                return isRemote() && health.isAvoided(consumer.nodeId);
            }
            return isRemote()
                    ? membership.isSuspected(consumer.nodeId) || consumer.report.getCredits() == 0
                    : !vertex.stage().isAvailable();
        }

        private void scheduleHedge(long delayNanos) {
            hedgeTimer = eventLoop.schedule(delayNanos, () -> {
                int lateCount = awaitedIndexes.cardinality();
                if (!hedgeBudget.tryAcquire(lateCount) && !hasConsumerFailed()) {
                    scheduleHedge(delayNanos);
                    return;
                }
                hedgedCount += lateCount;
                health.recordFailure(consumer.nodeId, Resource.STAGE);
                awaitedIndexes.stream().forEach(index -> enqueueTask(tasks.get(index)));
                awaitedIndexes.clear();
            });
        }

        /**
         * One fault of an external service can end all hedged attempts of an item, so those that overlap count once.
         */
        private void countFailure(Task task, StageResult<O> result) {
            if (result instanceof StageResult.Unavailable<O>
                    || (vertex.stage().isBlocking() && batchNumber <= task.countedBatchNumber)) {
                return;
            }
            task.countedBatchNumber = lastBatchNumber;
            if (result instanceof StageResult.Failed<O>) {
                task.hasFailedOnSeveralNodes |= task.failureCount++ > 0 && task.failedNodeId != consumer.nodeId;
                task.failedNodeId = consumer.nodeId;
                return;
            }
            interruptedConcurrencyLimit = 1;
            if (task.interruptionCount++ == 0) {
                task.output.whenComplete((_, _) -> endInterruptedTask(task));
            }
        }

        /** The failures on one node may be those of its service, so the running attempts then decide. */
        private boolean needsFallback(Task task) {
            boolean awaitsAttempts =
                    vertex.stage().isBlocking() && !task.hasFailedOnSeveralNodes && task.runningCount > 0;
            return task.interruptionCount >= MAX_INTERRUPTION_COUNT
                    || (task.failureCount >= MAX_FAILURE_COUNT && !awaitsAttempts);
        }

        private void handleResult(int taskIndex, StageResult<O> result) {
            scheduleDispatch(); // A consumer has room again.
            Task task = tasks.get(taskIndex);
            task.runningCount--;
            boolean wasAwaited = awaitedIndexes.get(taskIndex);
            awaitedIndexes.clear(taskIndex);
            if (awaitedIndexes.isEmpty()) {
                hedgeTimer.cancel();
            }
            if (!(result instanceof StageResult.Completed<O>)) {
                completeIfFinished(task);
            }
            if (task.output.isDone()) {
                return;
            }
            if (result instanceof StageResult.Completed<O>(O output)) {
                outputListeners.forEach(listener -> listener.accept(task.input, output));
                task.output.complete(output);
                return;
            }
            countFailure(task, result);
            if (needsFallback(task)) {
                if (Long.bitCount(fallbackCount) <= 1) {
                    LOGGER.warn(
                            "An item takes the fallback of stage={} (earlier fallbackCount={}): {}",
                            vertex.name(),
                            fallbackCount,
                            result instanceof StageResult.Failed<O>(String cause)
                                    ? cause
                                    : "its service stopped or failed");
                }
                fallbackCount++;
                completeWithFallback(task.output, task.input);
            } else if (wasAwaited && task.failureCount < MAX_FAILURE_COUNT) {
                if (isRemote()) {
                    health.recordFailure(consumer.nodeId, Resource.STAGE);
                }
                if (task.interruptionCount > 0) {
                    retryInterruptedTask(task);
                } else {
                    eventLoop.schedule(ControlSettings.FOREGROUND_RETRY.getBackoffNanos(1), () -> enqueueTask(task));
                }
            }
        }
    }
}

package io.stageflow.cluster.archive;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.repair.CopyGroup;
import io.stageflow.cluster.log.repair.CopyLister;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * What the background work of one node's archive uses.
 *
 * @param executor one thread of low priority, for the store's requests and for encryption
 */
record ArchiveContext(
        NodeEnvironment environment,
        ArchiveSettings settings,
        Catalog catalog,
        ArchiveObjects objects,
        TaskExecutor executor) {
    private static final int MAX_PACK_SIZE_BYTES = 64 << 20;
    private static final int MAX_STEP_SIZE_BYTES = 1 << 20;
    private static final int MAX_STEP_RECORD_COUNT = 256;
    private static final double BUSY_CPU_UTILIZATION = 0.8;

    /** On a busy node, a step is followed by a pause of this many times its duration. */
    private static final int PAUSE_FACTOR = 2;

    /** Runs on the executor. */
    interface RecordConsumer {
        void acceptRecord(CopyGroup copies, byte[] record);
    }

    <T> CompletableFuture<T> runBlocking(Callable<T> task) {
        return executor.submit(Priority.REPAIR, task);
    }

    /** A node holds one pack in memory while it archives. */
    int getMaxPackSizeBytes() {
        return (int) Math.min(MAX_PACK_SIZE_BYTES, environment.getMemoryBudgetBytes() / 8);
    }

    /** Divides {@code records} into runs of at most {@code maxSizeBytes}, or of one record. */
    static List<List<CopyGroup>> divideRecords(List<CopyGroup> records, int maxSizeBytes, int maxCount) {
        List<List<CopyGroup>> runs = new ArrayList<>();
        long sizeBytes = 0;
        for (CopyGroup record : records) {
            sizeBytes += record.getSizeBytes();
            if (runs.isEmpty() || sizeBytes > maxSizeBytes || runs.getLast().size() == maxCount) {
                runs.add(new ArrayList<>());
                sizeBytes = record.getSizeBytes();
            }
            runs.getLast().add(record);
        }
        return runs;
    }

    /** Reads the nodes' copies in small steps, and passes the readable ones to {@code consumer}. */
    CompletableFuture<Void> readCopies(CopyLister lister, List<CopyGroup> records, RecordConsumer consumer) {
        return Futures.runSequentially(
                environment, divideRecords(records, MAX_STEP_SIZE_BYTES, MAX_STEP_RECORD_COUNT), step -> {
                    long startNanos = environment.getEventLoop().getNanoTime();
                    return Futures.collectResults(
                                    step.stream().map(lister::readRecord).toList())
                            .thenCompose(copies -> runBlocking(() -> {
                                for (int index = 0; index < step.size(); index++) {
                                    CopyGroup group = step.get(index);
                                    copies.get(index).ifPresent(record -> consumer.acceptRecord(group, record));
                                }
                                return true;
                            }))
                            .thenCompose(_ -> pauseIfBusy(startNanos));
                });
    }

    /** Yields to requests after a step that began at {@code startNanos}. */
    CompletableFuture<Void> pauseIfBusy(long startNanos) {
        return environment.getLoadMonitor().getLoad().cpuUtilization() < BUSY_CPU_UTILIZATION
                ? CompletableFuture.completedFuture(null)
                : Futures.awaitDelay(
                        environment,
                        Duration.ofNanos(Math.min(
                                TimeUnit.SECONDS.toNanos(1),
                                PAUSE_FACTOR * (environment.getEventLoop().getNanoTime() - startNanos))));
    }
}

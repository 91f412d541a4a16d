package io.stageflow.mail.backup;

import io.stageflow.mail.proto.MessageImage;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one job per mailbox, a few at a time, and counts the results. A failed job stops no other, unless the cluster is
 * unavailable.
 */
public final class TransferJobs {
    /** {@code transferredCount} counts the messages that were read from the cluster or sent to it. */
    public record Totals(
            long mailboxCount, long messageCount, long sizeBytes, long transferredCount, long errorCount) {}

    interface Job {
        void runJob() throws IOException;
    }

    private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();

    private final int jobCount;
    private final Semaphore permits;
    private final Consumer<String> reporter;
    private final LongAdder mailboxCount = new LongAdder();
    private final LongAdder messageCount = new LongAdder();
    private final LongAdder sizeBytes = new LongAdder();
    private final LongAdder transferredCount = new LongAdder();
    private final LongAdder errorCount = new LongAdder();
    private volatile @Nullable Throwable fatalFailure;
    private long lastProgressNanos = System.nanoTime();

    /** {@code reporter} receives progress, warnings and errors, on any thread. */
    public TransferJobs(int jobCount, Consumer<String> reporter) {
        if (jobCount < 1) {
            throw new TransferException("--jobs " + jobCount + ": expected at least 1");
        }
        this.jobCount = jobCount;
        this.permits = new Semaphore(jobCount);
        this.reporter = reporter;
    }

    public Totals getTotals() {
        return new Totals(
                mailboxCount.sum(), messageCount.sum(), sizeBytes.sum(), transferredCount.sum(), errorCount.sum());
    }

    void startJob(String name, Job job) throws InterruptedException {
        acquirePermits(1);
        Thread.startVirtualThread(() -> {
            try {
                job.runJob();
                mailboxCount.increment();
            } catch (IOException | TransferException failure) {
                reportFailure(name, failure);
            } catch (RuntimeException | Error defect) {
                fatalFailure = defect;
            } finally {
                permits.release();
            }
        });
    }

    void awaitJobs() throws InterruptedException {
        acquirePermits(jobCount);
        permits.release(jobCount);
    }

    void countMessage(MessageImage message) {
        messageCount.increment();
        sizeBytes.add(message.getContent().getSizeBytes());
    }

    void countTransfers(long count) {
        transferredCount.add(count);
    }

    void reportFailure(String name, Exception failure) {
        reportError(name + ": " + (failure instanceof FileSystemException ? failure.toString() : failure.getMessage()));
        if (failure instanceof TransferException error && error.isClusterUnavailable()) {
            fatalFailure = failure;
        }
    }

    void reportError(String text) {
        errorCount.increment();
        reporter.accept("stageflow: " + text);
    }

    void reportWarning(String text) {
        reporter.accept("Warning: " + text);
    }

    private void acquirePermits(int count) throws InterruptedException {
        do {
            if (System.nanoTime() - lastProgressNanos > PROGRESS_INTERVAL_NANOS) {
                lastProgressNanos = System.nanoTime();
                reporter.accept("%d mailboxes done, %d messages transferred"
                        .formatted(mailboxCount.sum(), transferredCount.sum()));
            }
        } while (!permits.tryAcquire(count, 1, TimeUnit.SECONDS));
        if (fatalFailure != null) {
            throw new CompletionException(fatalFailure);
        }
    }
}

package io.stageflow.cluster.io;

import io.stageflow.cluster.graph.proto.StageAttempt;
import io.stageflow.cluster.graph.proto.StageAttempts;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits how often one stored item can kill this node's process. Owned by the event loop.
 *
 * <p>A file lists the running attempts, and a start moves those that it finds to a file of interrupted ones. A sequence
 * in two of them runs in isolation from all other attempts. If the process ends then too, the sequence is fatal.
 */
public final class AttemptJournal {
    private static final Logger LOGGER = LoggerFactory.getLogger(AttemptJournal.class);
    private static final String DIRECTORY = "attempts";
    private static final String RUNNING_FILE_NAME = "running-v1";
    private static final String INTERRUPTED_FILE_NAME = "interrupted-v1";
    private static final int SUSPECT_ATTEMPT_COUNT = 2;
    private static final int MAX_INTERRUPTED_COUNT = 4096;

    /** An attempt that runs longer delays no other one. */
    private static final Duration MAX_EXCLUSION_DURATION = Duration.ofSeconds(5);

    /** An attempt that has started. */
    public final class Attempt {
        private final StageAttempt entry;
        private boolean isSuspended;

        private Attempt(StageAttempt entry) {
            this.entry = entry;
        }

        /** The end of the process does not count against a suspended attempt. */
        public void setSuspended(boolean isSuspended) {
            if (this.isSuspended != isSuspended) {
                this.isSuspended = isSuspended;
                Futures.handleResult(environment, writeRunningAttempts(entry.getIsIsolated()), _ -> {}, _ -> {});
            }
        }
    }

    private final NodeEnvironment environment;
    private final TaskExecutor writer;
    private final Map<String, List<StageAttempt>> interruptedByScope;
    private final List<Attempt> runningAttempts = new ArrayList<>();
    private boolean isStopping;

    /** These complete when the earlier attempts, and the earlier isolated ones, exclude no later one. */
    private CompletableFuture<Void> allEnded = CompletableFuture.allOf();

    private CompletableFuture<Void> isolatedEnded = CompletableFuture.allOf();

    public AttemptJournal(NodeEnvironment environment) {
        this.environment = environment;
        this.writer = environment.createBlockingExecutor("attempts", 1);
        this.interruptedByScope = loadInterruptedAttempts(environment.getDisk()).stream()
                .collect(Collectors.groupingBy(StageAttempt::getScope));
    }

    /** Returns the end of the next attempt in {@code [startSequence, endSequence)}. A suspect sequence has its own. */
    public long selectEndSequence(String scope, long startSequence, long endSequence) {
        return LongStream.range(startSequence, interruptedByScope.containsKey(scope) ? endSequence : startSequence)
                .filter(sequence -> isSuspect(scope, sequence))
                .map(sequence -> Math.max(sequence, startSequence + 1))
                .findFirst()
                .orElse(endSequence);
    }

    public boolean isSuspect(String scope, long sequence) {
        return streamInterrupted(scope, sequence).count() >= SUSPECT_ATTEMPT_COUNT;
    }

    /** Whether the caller must take its fallback instead of running application code on {@code sequence}. */
    public boolean isFatal(String scope, long sequence) {
        return streamInterrupted(scope, sequence).anyMatch(StageAttempt::getIsIsolated);
    }

    /** Runs {@code task} once the attempt is in the file, or the write has failed. */
    public <T> CompletableFuture<T> runAttempt(
            String scope, long startSequence, long endSequence, Function<Attempt, CompletableFuture<T>> task) {
        StageAttempt attempt = StageAttempt.newBuilder()
                .setScope(scope)
                .setStartSequence(startSequence)
                .setEndSequence(endSequence)
                .setIsIsolated(isSuspect(scope, startSequence))
                .build();
        CompletableFuture<Void> admitted = attempt.getIsIsolated() ? allEnded : isolatedEnded;
        CompletableFuture<Void> ended = new CompletableFuture<>();
        allEnded = CompletableFuture.allOf(allEnded, ended);
        isolatedEnded = attempt.getIsIsolated() ? ended : isolatedEnded;
        return admitted.thenCompose(_ -> {
            EventLoop.Timer timer =
                    environment.getEventLoop().schedule(MAX_EXCLUSION_DURATION.toNanos(), () -> ended.complete(null));
            Attempt running = new Attempt(attempt);
            runningAttempts.add(running);
            return writeRunningAttempts(false)
                    .thenCompose(_ -> task.apply(running))
                    .whenComplete((_, failure) -> {
                        if (failure != null && Futures.unwrapFailure(failure) instanceof Error) {
                            return; // The caller halts the node, so the next start must find the attempt in the file.
                        }
                        timer.cancel();
                        runningAttempts.remove(running);
                        // Without an fsync, a later power loss could make a completed sequence fatal.
                        Futures.handleResult(
                                environment, writeRunningAttempts(attempt.getIsIsolated()), _ -> {}, _ -> {});
                        ended.complete(null);
                    });
        });
    }

    /** Before an orderly stop: the end of this process counts against no attempt, not even one that starts later. */
    public CompletableFuture<Void> withdrawAttempts() {
        isStopping = true;
        return writeRunningAttempts(true);
    }

    private Stream<StageAttempt> streamInterrupted(String scope, long sequence) {
        return interruptedByScope.getOrDefault(scope, List.of()).stream()
                .filter(attempt -> attempt.getStartSequence() <= sequence && sequence < attempt.getEndSequence());
    }

    /** The page cache outlives the process, so the start of an attempt needs no fsync. */
    private CompletableFuture<Void> writeRunningAttempts(boolean isDurable) {
        StageAttempts attempts = StageAttempts.newBuilder()
                .addAllAttempts(runningAttempts.stream()
                        .filter(attempt -> !attempt.isSuspended && !isStopping)
                        .map(attempt -> attempt.entry)
                        .toList())
                .build();
        CompletableFuture<Boolean> written = writer.submit(Priority.ACCEPTED, () -> {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            attempts.writeDelimitedTo(bytes);
            try (DiskFile file = environment.getDisk().openFile(DIRECTORY + "/" + RUNNING_FILE_NAME)) {
                file.write(0, ByteBuffer.wrap(bytes.toByteArray()));
                if (isDurable) {
                    file.sync();
                }
            }
            return true;
        });
        return Futures.recoverFromOperatingError(CompletableFuture.allOf(written), () -> {});
    }

    /** Returns the attempts during which earlier processes have ended, as the last start has recorded them. */
    public static List<StageAttempt> readInterruptedAttempts(Disk disk) throws IOException {
        ByteBuffer payload = new ChecksummedFile(disk, DIRECTORY, INTERRUPTED_FILE_NAME).readPayload();
        return payload == null ? List.of() : StageAttempts.parseFrom(payload).getAttemptsList();
    }

    /** A damaged file only allows further attempts. */
    private static List<StageAttempt> loadInterruptedAttempts(Disk disk) {
        List<StageAttempt> attempts = new ArrayList<>();
        try {
            attempts.addAll(readInterruptedAttempts(disk));
            StageAttempts running = StageAttempts.parseDelimitedFrom(
                    new ByteArrayInputStream(new ChecksummedFile(disk, DIRECTORY, RUNNING_FILE_NAME)
                            .readRawBytes()
                            .array()));
            if (running != null && running.getAttemptsCount() > 0) {
                running.getAttemptsList()
                        .forEach(attempt -> attempts.add(attempt.toBuilder()
                                .setIsIsolated(attempt.getIsIsolated() && running.getAttemptsCount() == 1)
                                .build()));
                attempts.subList(0, Math.max(0, attempts.size() - MAX_INTERRUPTED_COUNT))
                        .clear();
                disk.deleteFile(DIRECTORY + "/" + RUNNING_FILE_NAME);
                new ChecksummedFile(disk, DIRECTORY, INTERRUPTED_FILE_NAME)
                        .writePayload(StageAttempts.newBuilder()
                                .addAllAttempts(attempts)
                                .build()
                                .toByteArray());
            }
        } catch (IOException failure) {
            LOGGER.warn("Cannot update directory={}: {}", DIRECTORY, failure.toString());
        }
        return attempts;
    }
}

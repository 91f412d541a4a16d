package io.stageflow.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ThreadPrioritiesTest {
    private final Callable<Integer> readPolicy = () -> readStatus().policy();

    @Test
    void keepsThePriorityOfClientSessionsAndTheirQueries() throws Exception {
        ThreadPriorities priorities = new ThreadPriorities();
        assumeTrue(priorities.canRestorePriorities, "RLIMIT_NICE is below 20");
        for (Thread.Builder builder : List.of(
                Thread.ofVirtual(),
                Thread.ofPlatform().name("index-query"),
                Thread.ofPlatform().name("log-read"))) {
            try (ExecutorService executor = Executors.newSingleThreadExecutor(builder.factory())) {
                int policy = executor.submit(readPolicy).get();

                priorities.updatePriorities(true);

                assertThat(executor.submit(readPolicy).get()).isEqualTo(policy);
            } finally {
                priorities.updatePriorities(false);
            }
        }
    }

    @Test
    void batchesAWorkerButNoThreadForWhichClientsWait() throws Exception {
        ThreadPriorities priorities = new ThreadPriorities();
        Callable<Integer> updatePolicy = () -> {
            priorities.updateBatchThreads(Map.of(ThreadStatus.readCurrentThreadId(), readStatus()));
            return readPolicy.call();
        };
        try (ExecutorService worker = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("worker").factory());
                ExecutorService child = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("log-read").factory())) {
            assertThat(worker.submit(updatePolicy).get()).isEqualTo(ThreadPriorities.SCHED_BATCH);
            assertThat(worker.submit(() -> child.submit(readPolicy).get()).get())
                    .isEqualTo(ThreadPriorities.SCHED_BATCH);
            assertThat(child.submit(updatePolicy).get()).isEqualTo(ThreadPriorities.SCHED_OTHER);
        }
    }

    private static ThreadStatus readStatus() throws IOException {
        return ThreadStatus.readStatus(Path.of("/proc/thread-self"));
    }

    @Test
    void lowersOnlyNonessentialThreadsAndRestoresThem() throws Exception {
        ThreadPriorities priorities = new ThreadPriorities();
        assumeTrue(priorities.canRestorePriorities, "RLIMIT_NICE is below 20");
        try (ExecutorService executor = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("worker-low").factory());
                ExecutorService childExecutor = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("worker-low").factory())) {
            int policy = executor.submit(readPolicy).get();

            priorities.updatePriorities(true);
            assertThat(executor.submit(readPolicy).get()).isEqualTo(ThreadPriorities.SCHED_IDLE);
            assertThat(readPolicy.call()).isEqualTo(policy);

            assertThat(executor.submit(() -> childExecutor.submit(readPolicy).get())
                            .get())
                    .isEqualTo(ThreadPriorities.SCHED_IDLE);

            priorities.updatePriorities(false);
            assertThat(childExecutor.submit(readPolicy).get()).isEqualTo(policy);
            assertThat(executor.submit(readPolicy).get()).isEqualTo(policy);
        }
    }
}

package io.stageflow.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class ThreadPrioritiesTest {
    private final Callable<Integer> readNiceValue =
            () -> ThreadStatus.readStatus(Path.of("/proc/thread-self")).niceValue();

    @Test
    void keepsThePriorityOfClientSessionsAndTheirQueries() throws Exception {
        ThreadPriorities priorities = new ThreadPriorities();
        assumeTrue(priorities.canRestorePriorities, "RLIMIT_NICE is below 20");
        for (Thread.Builder builder : List.of(
                Thread.ofVirtual(),
                Thread.ofPlatform().name("index-query"),
                Thread.ofPlatform().name("log-read"))) {
            try (ExecutorService executor = Executors.newSingleThreadExecutor(builder.factory())) {
                int niceValue = executor.submit(readNiceValue).get();

                priorities.updatePriorities(true);

                assertThat(executor.submit(readNiceValue).get()).isEqualTo(niceValue);
            } finally {
                priorities.updatePriorities(false);
            }
        }
    }

    @Test
    void lowersOnlyNonessentialThreadsAndRestoresThem() throws Exception {
        ThreadPriorities priorities = new ThreadPriorities();
        assumeTrue(priorities.canRestorePriorities, "RLIMIT_NICE is below 20");
        try (ExecutorService executor = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("worker-low").factory());
                ExecutorService childExecutor = Executors.newSingleThreadExecutor(
                        Thread.ofPlatform().name("worker-low").factory())) {
            int niceValue = executor.submit(readNiceValue).get();

            priorities.updatePriorities(true);
            assertThat(executor.submit(readNiceValue).get()).isEqualTo(19);
            assertThat(readNiceValue.call()).isEqualTo(niceValue);

            assertThat(executor.submit(() -> childExecutor.submit(readNiceValue).get())
                            .get())
                    .isEqualTo(19);

            priorities.updatePriorities(false);
            assertThat(childExecutor.submit(readNiceValue).get()).isEqualTo(niceValue);
            assertThat(executor.submit(readNiceValue).get()).isEqualTo(niceValue);
        }
    }
}

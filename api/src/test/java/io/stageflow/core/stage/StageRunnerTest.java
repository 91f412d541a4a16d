package io.stageflow.core.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.ManualEventLoop;
import io.stageflow.core.scheduler.ThreadPool;
import java.io.IOException;
import java.io.InputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StageRunnerTest {
    private final ManualEventLoop eventLoop = new ManualEventLoop();
    private final CountDownLatch hangStarted = new CountDownLatch(1);
    private final Map<String, StageResult<String>> results = new HashMap<>();
    private boolean isStageAvailable = true;
    private Duration stageTimeout = StatelessStage.DEFAULT_TIMEOUT;

    private StageRunner<String, String> createRunner(long capacityBytes) {
        StatelessStage<String, String> stage = new StatelessStage<>() {
            @Override
            public String processItem(String input, Body body) throws InterruptedException, IOException {
                switch (input) {
                    case "throw" -> throw new StackOverflowError("private text");
                    case "unavailable" -> throw new UnavailableException("scanner is down");
                    case "hang" -> {
                        hangStarted.countDown();
                        new CountDownLatch(1).await();
                    }
                    case "read" -> {
                        try (InputStream stream = body.openStream()) {
                            stream.readAllBytes();
                        }
                    }
                    default -> {}
                }
                return input + "!";
            }

            @Override
            public Duration getTimeout() {
                return stageTimeout;
            }

            @Override
            public boolean isAvailable() {
                return isStageAvailable;
            }

            @Override
            public String createFallback(String input) {
                return "fallback";
            }
        };
        var executors = new StageRunner.Executors(
                eventLoop,
                new ThreadPool("worker", 1, eventLoop),
                new ThreadPool("blocking", 4, eventLoop),
                defect -> eventLoop.execute(() -> {
                    throw new AssertionError(defect);
                }));
        return new StageRunner<>("test", stage, executors, capacityBytes, new Metrics());
    }

    private void submitItems(StageRunner<String, String> runner, String... inputs) {
        for (String input : inputs) {
            runner.submitItem(input, Body.wrap(new byte[100]), result -> results.put(input, result));
        }
    }

    @Test
    void reportsEachOutcomeWithoutExceptionText() throws Exception {
        submitItems(createRunner(1000), "throw", "unavailable", "a");
        eventLoop.runUntil(() -> results.size() == 3);
        assertThat(results.get("a")).isEqualTo(new StageResult.Completed<>("a!"));
        assertThat(results.get("unavailable")).isInstanceOf(StageResult.Unavailable.class);
        assertThat(results.get("throw").toString())
                .contains("StackOverflowError")
                .doesNotContain("private text");
    }

    @Test
    void cyclingLoopHandsOverABurstThatStillCountsAsWaiting() throws Exception {
        eventLoop.cycleNanos = 10_000_000;
        StageRunner<String, String> runner = createRunner(1 << 20);
        submitItems(runner, "hang");
        submitItems(runner, IntStream.range(1, 80).mapToObj(String::valueOf).toArray(String[]::new));
        eventLoop.runPendingTasks();
        assertThat(eventLoop.suspensionCount).isZero();
        assertThat(runner.getExpectedWaitNanos()).isEqualTo((80 - 16) * runner.getDrainNanosPerItem());

        submitItems(runner, IntStream.range(80, 100).mapToObj(String::valueOf).toArray(String[]::new));
        eventLoop.runPendingTasks();
        assertThat(eventLoop.suspensionCount).isPositive();
    }

    @Test
    void refusesItemsBeyondByteBound() throws Exception {
        submitItems(createRunner(200), "a", "b", "c");
        eventLoop.runUntil(() -> results.size() == 3);
        assertThat(results.get("b")).isEqualTo(new StageResult.Completed<>("b!"));
        assertThat(results.get("c")).isInstanceOf(StageResult.Unavailable.class);
    }

    @Test
    void waitingForASlowReplicaIsNoTimeout() throws Exception {
        PipedOutputStream replica = new PipedOutputStream();
        InputStream stream = new PipedInputStream(replica) {
            @Override
            public synchronized int read(byte[] buffer, int offset, int length) throws IOException {
                hangStarted.countDown();
                return super.read(buffer, offset, length);
            }
        };
        Body body = new Body() {
            @Override
            public long getSizeBytes() {
                return 1;
            }

            @Override
            public byte[] getBytesIfInMemory() {
                return null;
            }

            @Override
            public CompletableFuture<byte[]> readRange(long offset, int length) {
                throw new UnsupportedOperationException();
            }

            @Override
            public InputStream openStream() {
                return stream;
            }
        };
        createRunner(1000).submitItem("read", body, result -> results.put("read", result));
        eventLoop.runPendingTasks();
        hangStarted.await();
        IntStream.range(0, 100).forEach(_ -> eventLoop.advanceTime(Duration.ofMillis(500)));
        replica.write(1);
        replica.close();
        eventLoop.runUntil(() -> results.size() == 1);
        assertThat(results.get("read")).isEqualTo(new StageResult.Completed<>("read!"));
    }

    @Test
    void timeoutAfterOutageOfServiceIsNoFailure() throws Exception {
        submitItems(createRunner(1000), "hang");
        eventLoop.runPendingTasks();
        hangStarted.await();
        for (int checkIndex = 0; checkIndex < 25; checkIndex++) {
            isStageAvailable = checkIndex < 8 || checkIndex > 16;
            eventLoop.advanceTime(Duration.ofMillis(500));
        }
        assertThat(results.get("hang")).isNotNull().isNotInstanceOf(StageResult.Failed.class);
    }

    @Test
    void stageSetsItsTimeout() throws Exception {
        stageTimeout = Duration.ofSeconds(30);
        submitItems(createRunner(1000), "hang");
        eventLoop.runPendingTasks();
        hangStarted.await();
        IntStream.range(0, 59).forEach(_ -> eventLoop.advanceTime(Duration.ofMillis(500)));
        assertThat(results).isEmpty();
        IntStream.range(0, 4).forEach(_ -> eventLoop.advanceTime(Duration.ofMillis(500)));
        assertThat(results.get("hang")).isEqualTo(new StageResult.Failed<>("timeout"));
    }

    @Test
    void hungItemOnOnlyWorkerStopsNoOtherItem() throws Exception {
        submitItems(createRunner(1000), "a", "hang", "b", "c", "d", "e");
        eventLoop.runPendingTasks();
        hangStarted.await();
        eventLoop.advanceTime(Duration.ofMillis(500));
        eventLoop.advanceTime(Duration.ofMillis(500));
        eventLoop.runUntil(() -> results.size() == 5);
        assertThat(results.values()).allMatch(StageResult.Completed.class::isInstance);

        eventLoop.advanceTime(Duration.ofHours(1));
        assertThat(results).as("a process pause is not a timeout").doesNotContainKey("hang");
        IntStream.range(0, 20).forEach(_ -> eventLoop.advanceTime(Duration.ofMillis(500)));
        assertThat(results.get("hang")).isEqualTo(new StageResult.Failed<>("timeout"));
    }
}

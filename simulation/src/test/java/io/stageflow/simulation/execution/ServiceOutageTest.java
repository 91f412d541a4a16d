package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.core.graph.ServiceCrashException;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.simulation.SimulatedProcess;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes share the external service of a blocking stage. They notice its pause after a delay. */
class ServiceOutageTest {
    private static final long DETECTION_NANOS = Duration.ofSeconds(3).toNanos();
    private static final long CALL_NANOS = Duration.ofMillis(50).toNanos();
    private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
    private static final List<Integer> REQUEST_IDS =
            IntStream.rangeClosed(1, 15).boxed().toList();

    private final StageCluster cluster = new StageCluster(3);
    private long pauseStartNanos;
    private long pauseEndNanos;

    ServiceOutageTest() {
        cluster.work = (environment, _) -> awaitService(environment);
        cluster.isStageAvailable = () -> getNanoTime() < pauseStartNanos + DETECTION_NANOS || !isPaused();
    }

    @ParameterizedTest
    @ValueSource(ints = {11_500, 16_000, 40_000})
    void pauseCausesNoFallback(int pauseMillis) {
        pauseService(Duration.ofMillis(pauseMillis));
        sendRequests();
        cluster.awaitItemCount(REQUEST_IDS.size());
        assertThat(cluster.appliedItems).containsExactlyInAnyOrderElementsOf(REQUEST_IDS);
    }

    @Test
    void oneRestartThatFailsAllAttemptsCausesNoFallback() {
        long restartNanos = getNanoTime() + Duration.ofSeconds(2).toNanos();
        cluster.work = (environment, _) -> {
            if (getNanoTime() < restartNanos) {
                SimulatedProcess.blockTask(environment, restartNanos - getNanoTime());
                throw new IllegalStateException("the connection was reset");
            }
        };
        sendRequests();
        cluster.awaitItemCount(REQUEST_IDS.size());
        assertThat(cluster.appliedItems).containsExactlyInAnyOrderElementsOf(REQUEST_IDS);
    }

    @Test
    void onlyRequestThatBlocksTheServiceTakesFallback() {
        cluster.work = (environment, requestId) -> {
            if (requestId == 100) {
                if (!isPaused()) {
                    pauseService(Duration.ofSeconds(12));
                }
                SimulatedProcess.blockTask(environment, CALL_TIMEOUT_NANOS);
                throw new IllegalStateException("the call timed out");
            }
            awaitService(environment);
        };
        cluster.sendRequest(cluster.openSession(0), 100);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        sendRequests();
        cluster.awaitItemCount(REQUEST_IDS.size() + 1);
        assertThat(cluster.appliedItems).containsAll(REQUEST_IDS).contains(-100);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void onlyRequestThatCrashesTheServiceTakesFallback(int restartSeconds) {
        AtomicInteger crashCount = new AtomicInteger();
        cluster.isStageAvailable = () -> !isPaused() || getNanoTime() - pauseStartNanos < CALL_NANOS;
        cluster.work = (environment, requestId) -> {
            if (isPaused()) {
                // A task runs atomically, so calls that start just after the crash stand for concurrent ones.
                throw getNanoTime() - pauseStartNanos < CALL_NANOS
                        ? new ServiceCrashException("the connection was reset")
                        : new UnavailableException("the connection was refused");
            }
            if (requestId == 100) {
                crashCount.incrementAndGet();
                pauseService(Duration.ofSeconds(restartSeconds));
                throw new ServiceCrashException("the connection was reset");
            }
        };
        cluster.sendRequest(cluster.openSession(0), 100);
        sendRequests();
        cluster.awaitItemCount(REQUEST_IDS.size() + 1);
        assertThat(cluster.appliedItems).containsAll(REQUEST_IDS).contains(-100);
        assertThat(crashCount).hasValue(3);
    }

    @Test
    void oneCrashDuringManySlowCallsDelaysNoRequestBeyondThirtySeconds() {
        assertPromptDeliveryAfterCrashes(1);
    }

    @Test
    @ExpectedFailure(issue = "WI6", message = "time until all requests are applied")
    void twoCrashesDuringManySlowCallsDelayNoRequestBeyondThirtySeconds() {
        assertPromptDeliveryAfterCrashes(2);
    }

    private void assertPromptDeliveryAfterCrashes(int crashCount) {
        long startNanos = getNanoTime();
        long slowCallNanos = Duration.ofSeconds(3).toNanos();
        Map<Integer, Integer> callCounts = new HashMap<>();
        cluster.work = (environment, requestId) -> {
            if (callCounts.merge(requestId, 1, Integer::sum) <= crashCount) {
                throw new ServiceCrashException("the connection was reset");
            }
            SimulatedProcess.blockTask(environment, slowCallNanos);
        };
        REQUEST_IDS.forEach(requestId -> cluster.sendRequest(cluster.openSession(0), requestId));
        cluster.awaitItemCount(REQUEST_IDS.size());
        assertThat(cluster.appliedItems).containsExactlyInAnyOrderElementsOf(REQUEST_IDS);
        assertThat(Duration.ofNanos(getNanoTime() - startNanos))
                .as("time until all requests are applied")
                .isLessThan(Duration.ofSeconds(30));
    }

    @Test
    void oneFailingServiceCausesNoFallbackWhileOthersAreSlow() {
        cluster.work = (environment, _) -> {
            if (environment.getNodeId() == 0) {
                throw new IllegalStateException("the service cannot write its temporary file");
            }
            SimulatedProcess.blockTask(environment, Duration.ofSeconds(2).toNanos());
        };
        sendRequests();
        cluster.awaitItemCount(REQUEST_IDS.size());
        assertThat(cluster.appliedItems).containsExactlyInAnyOrderElementsOf(REQUEST_IDS);
    }

    /** The timeouts are those of a scanner with the default {@code score.scan_timeout}. */
    @Test
    @ExpectedFailure(issue = "SC2", message = "delay of the request after the hanging one")
    void hangingCallDelaysNoLaterRequestOfItsSessionBeyondThirtySeconds() {
        Duration scanTimeout = Duration.ofSeconds(130);
        cluster.stageTimeout = scanTimeout.plus(StatelessStage.DEFAULT_TIMEOUT);
        cluster.work = (environment, requestId) -> {
            if (requestId == 100) {
                SimulatedProcess.blockTask(environment, scanTimeout.toNanos());
                throw new IllegalStateException("the call timed out");
            }
        };
        var session = cluster.openSession(0);
        cluster.sendRequest(session, 100);
        cluster.sendRequest(session, 1);
        long startNanos = getNanoTime();
        cluster.simulation.runUntil(() -> cluster.appliedItems.contains(1), Duration.ofSeconds(270));
        assertThat(Duration.ofNanos(getNanoTime() - startNanos))
                .as("delay of the request after the hanging one")
                .isLessThan(Duration.ofSeconds(30));
    }

    private void sendRequests() {
        REQUEST_IDS.forEach(requestId -> cluster.sendRequest(cluster.openSession(requestId % 3), requestId));
    }

    private void pauseService(Duration duration) {
        pauseStartNanos = getNanoTime();
        pauseEndNanos = pauseStartNanos + duration.toNanos();
    }

    private void awaitService(NodeEnvironment environment) {
        long waitNanos = Math.clamp(pauseEndNanos - getNanoTime(), 1_000_000, CALL_TIMEOUT_NANOS);
        SimulatedProcess.blockTask(environment, waitNanos);
        if (waitNanos == CALL_TIMEOUT_NANOS) {
            throw new IllegalStateException("the call timed out");
        }
    }

    private boolean isPaused() {
        return getNanoTime() < pauseEndNanos;
    }

    private long getNanoTime() {
        return cluster.simulation.getNanoTime();
    }
}

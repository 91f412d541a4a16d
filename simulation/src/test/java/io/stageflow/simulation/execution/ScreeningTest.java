package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedProcess;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A blocking stage that runs before the commit, and the load that a cluster puts on its service. */
class ScreeningTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final StageCluster cluster = new StageCluster(3);
    private long serviceIdleNanos;
    private long callNanos = 10 * MILLISECOND_NANOS;
    private int callCount;
    private int entryNodeCount = 1;

    @ParameterizedTest
    @ValueSource(ints = {0, 3 * Body.CHUNK_SIZE_BYTES})
    void appliesOnlyTheCommittedRequestAndReleasesBoth(int sizeBytes) {
        for (int requestId = 1; requestId <= 2; requestId++) {
            Upload<Integer> upload = cluster.startUpload(cluster.openSession(0));
            upload.writeBody(ByteBuffer.allocate(sizeBytes));
            assertThat(cluster.simulation.awaitResult(upload.<Integer, Integer>screenRequest("work", requestId)))
                    .isEqualTo(requestId);
            assertThat(cluster.machines.sumMetric("admission_in_flight_requests"))
                    .isOne();
            if (requestId == 1) {
                upload.abort();
            } else {
                cluster.simulation.awaitResult(upload.commit(List.of("key"), requestId));
            }
            assertNothingIsHeld();
        }
        cluster.machines.getMachine(0).kill();
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        assertThat(cluster.appliedItems).as("after a takeover (I3)").containsExactly(2);
    }

    @Test
    void abortEndsTheWaitForAnUnavailableStage() {
        Upload<Integer> upload = cluster.startUpload(cluster.openSession(0));
        cluster.isStageAvailable = () -> false;
        cluster.work = (_, _) -> {
            throw new UnavailableException("the service is down");
        };
        CompletableFuture<Integer> output = upload.screenRequest("work", 1);
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        assertThat(output).isNotDone();

        upload.abort();
        assertNothingIsHeld();
    }

    @Test
    void avoidsASlowService() {
        List<Integer> nodeIds = new ArrayList<>();
        cluster.work = (environment, _) -> {
            nodeIds.add(environment.getNodeId());
            SimulatedProcess.blockTask(environment, (environment.getNodeId() == 0 ? 100 : 10) * MILLISECOND_NANOS);
        };
        offerRequests(100, Duration.ofSeconds(10), new LongSummaryStatistics());
        assertThat(nodeIds.stream().filter(nodeId -> nodeId == 0).count()).isLessThan(nodeIds.size() / 10);
    }

    /** The service has one thread and a queue, as a scanner has. Every request is refused after its call. */
    @Test
    void refusesAtEntryAndRepeatsFewCallsWhenTheServiceLosesItsSpeed() {
        cluster.work = (environment, _) -> {
            callCount++;
            serviceIdleNanos = Math.max(serviceIdleNanos, getNanoTime()) + callNanos;
            SimulatedProcess.blockTask(environment, serviceIdleNanos - getNanoTime());
        };
        LongSummaryStatistics waitNanos = new LongSummaryStatistics();
        assertThat(offerRequests(80, Duration.ofSeconds(5), waitNanos)).isZero();
        callNanos *= 10;
        assertThat(offerRequests(80, Duration.ofSeconds(40), waitNanos)).isPositive();
        assertNothingIsHeld();

        assertThat(waitNanos.getCount()).as("screened requests").isGreaterThan(400 + 320);
        assertThat(Duration.ofNanos(waitNanos.getMax())).isLessThan(Duration.ofSeconds(20));
        assertThat((double) callCount / waitNanos.getCount())
                .as("calls per request")
                .isLessThanOrEqualTo(1.05);
    }

    /** The stage's concurrency suits the former capacity, so the requests wait inside the service. */
    @Test
    void boundsTheWaitWhenASlowServiceLosesItsThreads() {
        entryNodeCount = 3;
        cluster.work = (environment, _) -> SimulatedProcess.blockTask(environment, 500 * MILLISECOND_NANOS);
        LongSummaryStatistics waitNanos = new LongSummaryStatistics();
        assertThat(offerRequests(30, Duration.ofSeconds(15), waitNanos)).isZero();
        cluster.work = (environment, _) -> {
            serviceIdleNanos = Math.max(serviceIdleNanos, getNanoTime()) + 500 * MILLISECOND_NANOS / 3;
            SimulatedProcess.blockTask(environment, serviceIdleNanos - getNanoTime());
        };
        offerRequests(30, Duration.ofSeconds(60), waitNanos);
        assertNothingIsHeld();

        assertThat(waitNanos.getCount()).as("screened requests").isGreaterThan(450 + 290);
        assertThat(Duration.ofNanos(waitNanos.getMax())).isLessThan(Duration.ofSeconds(30));
    }

    /** Returns the number of requests that admission refused. */
    private int offerRequests(int requestsPerSecond, Duration duration, LongSummaryStatistics waitNanos) {
        int refusedCount = 0;
        for (int index = 0; index < requestsPerSecond * duration.toSeconds(); index++) {
            if (cluster.openSession(index % entryNodeCount).admitRequest(0, 1)
                    instanceof Admission.Admitted<Integer>(var upload)) {
                long startNanos = getNanoTime();
                upload.screenRequest("work", index).thenRun(() -> {
                    waitNanos.accept(getNanoTime() - startNanos);
                    upload.abort();
                });
            } else {
                refusedCount++;
            }
            cluster.simulation.advanceTime(Duration.ofSeconds(1).dividedBy(requestsPerSecond));
        }
        return refusedCount;
    }

    private void assertNothingIsHeld() {
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        assertThat(cluster.machines.sumMetric("admission_in_flight_requests")).isZero();
        assertThat(cluster.machines.sumMetric("source_memory_bytes")).isZero();
    }

    private long getNanoTime() {
        return cluster.simulation.getNanoTime();
    }
}

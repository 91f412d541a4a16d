package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.Copyset;
import io.stageflow.core.graph.Upload;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stopped writer has left {@link #REQUEST_COUNT} requests, and a round trip takes 40 ms. */
class InterruptedTakeoverTest {
    private static final int NODE_COUNT = 6;
    private static final int REQUEST_COUNT = 100;
    private static final Duration ROUND_TRIP_TIME = Duration.ofMillis(40);
    private static final Duration MAX_TAKEOVER_DURATION = Duration.ofSeconds(3);

    private final StageCluster cluster = new StageCluster(NODE_COUNT);

    /** The node of each call of the stage since the writer stopped. */
    private final List<Integer> callerIds = new ArrayList<>();

    @BeforeEach
    void stopWriter() {
        Copyset copyset = cluster.map.getGroupCopyset(cluster.map.findPartitionId("key"));
        int writerId = IntStream.range(0, NODE_COUNT)
                .filter(nodeId -> !copyset.holdsData(nodeId))
                .findFirst()
                .orElseThrow();
        StreamChangeTest.holdRequests(cluster);
        // All are admitted first, because a stage that completes nothing for seconds causes refusals.
        List<Upload<Integer>> uploads = IntStream.range(0, REQUEST_COUNT)
                .mapToObj(_ -> cluster.startUpload(cluster.openSession(writerId)))
                .toList();
        for (int index = 0; index < REQUEST_COUNT; index++) {
            cluster.simulation.awaitResult(uploads.get(index).commit(List.of("key"), index + 1));
        }
        cluster.machines.getMachine(writerId).kill();
        // A request that the writer has offloaded may still arrive, and is no part of a takeover.
        cluster.simulation.advanceTime(ROUND_TRIP_TIME);
        IntStream.range(0, NODE_COUNT)
                .forEach(nodeId -> cluster.machines.getNetwork().setNodeDelay(nodeId, Duration.ofMillis(10)));
        cluster.work = (environment, _) -> callerIds.add(environment.getNodeId());
    }

    @Test
    void uninterruptedTakeoverEndsInTime() {
        assertThat(measureTakeover()).isLessThan(MAX_TAKEOVER_DURATION);
    }

    @Test
    @ExpectedFailure(issue = "KB29", message = "duration of the second takeover")
    void takeoverAfterAnInterruptedOneEndsInTime() {
        assertThat(measureSecondTakeover())
                .as("duration of the second takeover")
                .isLessThan(MAX_TAKEOVER_DURATION);
    }

    @Test
    void takeoverAfterAnInterruptedOneAwaitsOnlyTheRegistrations() {
        assertThat(measureSecondTakeover())
                .isLessThan(ROUND_TRIP_TIME.multipliedBy(REQUEST_COUNT).plus(MAX_TAKEOVER_DURATION));
    }

    private Duration measureSecondTakeover() {
        cluster.simulation.runUntil(() -> !callerIds.isEmpty(), StageCluster.TIMEOUT);
        cluster.machines.getMachine(callerIds.getFirst()).kill();
        cluster.machines.getMachine(callerIds.getFirst()).start();
        callerIds.clear();

        return measureTakeover();
    }

    /** Returns the time from the first call of the stage to the last delivery. */
    private Duration measureTakeover() {
        cluster.simulation.runUntil(() -> !callerIds.isEmpty(), StageCluster.TIMEOUT);
        long startNanos = cluster.simulation.getNanoTime();
        cluster.awaitItemCount(REQUEST_COUNT);
        return Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos);
    }
}

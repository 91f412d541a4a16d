package io.stageflow.bench.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The faults of {@link ZoneOutageScenario}, in their order. Each method blocks until its fault has taken effect. */
interface ZoneFaults {
    List<Integer> SLOW_NODE_IDS = List.of(0);
    int CRASHED_NODE_ID = 1;
    Duration CRASH_DURATION = Duration.ofSeconds(15);

    void cutPower() throws IOException, InterruptedException;

    /** Keeps {@link #SLOW_NODE_IDS} slow for the duration of a phase. */
    void slowDownSurvivor() throws IOException, InterruptedException;

    /** Keeps {@link #CRASHED_NODE_ID} down and the other survivor slow for {@link #CRASH_DURATION}. */
    void crashSurvivor() throws IOException, InterruptedException;

    void restartZone() throws IOException, InterruptedException;

    /** The benchmark applies the faults to the processes that it has started. */
    record Local(BenchRun run, List<Integer> zoneNodeIds, Duration phaseDuration) implements ZoneFaults {
        /** As after a power loss, the peers of a stopped process get no reset. */
        @Override
        public void cutPower() throws IOException {
            run.getLocalCluster().suspendNodes(zoneNodeIds);
        }

        @Override
        public void slowDownSurvivor() throws IOException, InterruptedException {
            SlowNodeScenarios.slowDownNodes(run, SLOW_NODE_IDS, phaseDuration);
        }

        @Override
        public void crashSurvivor() throws IOException, InterruptedException {
            run.getLocalCluster().killNodes(List.of(CRASHED_NODE_ID));
            SlowNodeScenarios.slowDownNodes(run, SLOW_NODE_IDS, CRASH_DURATION);
            run.getLocalCluster().restartNode(CRASHED_NODE_ID);
        }

        @Override
        public void restartZone() throws IOException {
            run.getLocalCluster().killNodes(zoneNodeIds);
            for (int nodeId : zoneNodeIds) {
                run.getLocalCluster().restartNode(nodeId);
            }
        }
    }
}

package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterMonitor;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Faults that something outside applies to a running cluster, at fixed times after {@code --start-at}. A real power
 * loss needs that, because it would end a benchmark on the same machine. The run is invalid unless the nodes' uptimes
 * show the outages.
 */
final class ScheduledZoneFaults implements ZoneFaults {
    /** The phases before a fault take slightly longer than their durations. */
    private static final Duration PHASE_MARGIN = Duration.ofSeconds(3);

    private final BenchRun run;
    private final List<Integer> zoneNodeIds;
    private final Instant start;
    private final Instant powerLossTime;
    private final Instant slowTime;
    private final Instant crashTime;
    private final Instant restartTime;
    private final Instant returnTime;

    ScheduledZoneFaults(BenchRun run, List<Integer> zoneNodeIds, Duration phaseDuration) throws IOException {
        if (run.options.startEpochSeconds == 0) {
            throw new IOException("With --cluster, zone-outage needs --start-at, from which its faults are scheduled");
        }
        this.run = run;
        this.zoneNodeIds = zoneNodeIds;
        start = Instant.ofEpochSecond(run.options.startEpochSeconds);
        Instant outageTime = start.plus(ZoneOutageScenario.FAULT_FREE_DURATION);
        // Clients must still be sending to the zone.
        powerLossTime = outageTime.minusSeconds(1);
        slowTime = outageTime
                .plus(ZoneOutageScenario.POWER_LOSS_TIMEOUT)
                .plus(phaseDuration)
                .plus(PHASE_MARGIN);
        crashTime = slowTime.plus(phaseDuration);
        restartTime = crashTime.plus(CRASH_DURATION);
        returnTime = restartTime
                .plus(ZoneOutageScenario.RESTART_TIMEOUT)
                .plus(phaseDuration)
                .plus(PHASE_MARGIN);
        printFault(powerLossTime, "cut the power of nodeIds=" + zoneNodeIds);
        printFault(slowTime, "limit nodeIds=" + SLOW_NODE_IDS + " to a tenth of their CPU");
        printFault(crashTime, "kill nodeId=" + CRASHED_NODE_ID);
        printFault(restartTime, "start nodeId=" + CRASHED_NODE_ID + ", and end the limit");
        printFault(returnTime, "start nodeIds=" + zoneNodeIds);
        run.finalMeasurements.add(this::verifyOutages);
    }

    void awaitStart() throws IOException, InterruptedException {
        if (Instant.now().isAfter(start)) {
            throw new IOException("The peak was measured only after --start-at=" + start.getEpochSecond());
        }
        sleepUntil(start);
    }

    @Override
    public void cutPower() throws InterruptedException {
        sleepUntil(powerLossTime);
    }

    @Override
    public void slowDownSurvivor() throws InterruptedException {
        sleepUntil(crashTime);
    }

    @Override
    public void crashSurvivor() throws InterruptedException {
        sleepUntil(restartTime);
    }

    @Override
    public void restartZone() throws InterruptedException {
        sleepUntil(returnTime);
    }

    private void verifyOutages() {
        verifyStart(CRASHED_NODE_ID, restartTime);
        zoneNodeIds.forEach(nodeId -> verifyStart(nodeId, returnTime));
    }

    private void verifyStart(int nodeId, Instant scheduledTime) {
        List<Integer> otherIds =
                run.listNodeIds().stream().filter(id -> id != nodeId).toList();
        double uptimeSeconds = new ClusterMonitor(run.monitor.cluster().withoutNodes(otherIds))
                .takeSample()
                .findMaxMetric("node_uptime_seconds");
        run.report.requireValid(
                uptimeSeconds
                        < (double) Duration.between(scheduledTime.minus(PHASE_MARGIN), Instant.now())
                                .toSeconds(),
                "nodeId=%d was running before its scheduled start".formatted(nodeId));
    }

    private void printFault(Instant time, String action) {
        System.out.printf(
                "At --start-at + %d s: %s%n", Duration.between(start, time).toSeconds(), action);
    }

    private static void sleepUntil(Instant time) throws InterruptedException {
        Thread.sleep(Duration.between(Instant.now(), time));
    }
}

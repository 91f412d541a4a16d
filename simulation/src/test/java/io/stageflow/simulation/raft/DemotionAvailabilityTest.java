package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.raft.group.PartnerAbsences;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the time without a leader while two members are up, with and without demotion, over random schedules of two
 * outages. {@code -Draft.seedCount=N -Draft.delaySeconds=1,10,30 -Draft.firstOutageSeconds=S} prints the table of
 * {@code journal/voter-demotion.md}.
 */
class DemotionAvailabilityTest {
    private static final int GROUP_ID = 0;
    private static final double MAX_OUTAGE_SECONDS = 300;
    private static final double MAX_FIRST_OUTAGE_SECONDS = Long.getLong("raft.firstOutageSeconds", 300);
    private static final double RECOVERY_SECONDS = 5;
    private static final double ELECTION_SECONDS = 3;
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

    enum Arrival {
        /** At a constant rate, so it meets a first outage in proportion to the duration of that. */
        INDEPENDENT,
        /** Within 30 s of the first outage, as after a common cause. */
        CORRELATED
    }

    enum Kind {
        CRASH(2),
        POWER_LOSS(30),
        PAUSE(1),
        ISOLATION(1);

        final double minSeconds;

        Kind(double minSeconds) {
            this.minSeconds = minSeconds;
        }
    }

    private record Outage(int nodeId, Kind kind, double startSeconds, double endSeconds) {}

    private record Schedule(long seed, List<Outage> outages) {}

    /** A paused or isolated member returns without a restart, so its demotion can cost the second outage. */
    @ParameterizedTest
    @CsvSource({
        "INDEPENDENT, CRASH, true",
        "INDEPENDENT, POWER_LOSS, true",
        "INDEPENDENT, ISOLATION, false",
        "CORRELATED, CRASH, true",
        "CORRELATED, POWER_LOSS, true",
        "CORRELATED, ISOLATION, false"
    })
    void demotionCostsTimeOnlyIfTheMemberKeepsRunning(Arrival arrival, Kind firstKind, boolean isGain) {
        List<Schedule> schedules = LongStream.range(0, Long.getLong("raft.seedCount", 20))
                .mapToObj(seed -> drawSchedule(seed, arrival, firstKind))
                .toList();
        double[] baselineSeconds = measureSchedules(schedules, Optional.empty());
        double baselineMean = computeMean(baselineSeconds);
        System.out.printf(
                "arrival=%s firstKind=%s without demotion: meanSeconds=%.2f%n", arrival, firstKind, baselineMean);
        String defaultSeconds = String.valueOf(PartnerAbsences.DEFAULT_DEMOTION_DELAY.toSeconds());
        for (Duration delay : Stream.of(
                        System.getProperty("raft.delaySeconds", defaultSeconds).split(",", -1))
                .map(seconds -> Duration.ofSeconds(Long.parseLong(seconds)))
                .toList()) {
            double[] seconds = measureSchedules(schedules, Optional.of(delay));
            double[] addedSeconds = IntStream.range(0, seconds.length)
                    .mapToDouble(index -> Math.max(0, seconds[index] - baselineSeconds[index]))
                    .toArray();
            System.out.printf(
                    "arrival=%s firstKind=%s delaySeconds=%d meanSeconds=%.2f addedMeanSeconds=%.2f betterCount=%d worseCount=%d%n",
                    arrival,
                    firstKind,
                    delay.toSeconds(),
                    computeMean(seconds),
                    computeMean(addedSeconds),
                    countLonger(baselineSeconds, seconds),
                    countLonger(seconds, baselineSeconds));
            if (delay.equals(PartnerAbsences.DEFAULT_DEMOTION_DELAY)) {
                if (isGain) {
                    assertThat(computeMean(seconds)).isLessThan(baselineMean);
                }
                for (int index = 0; index < schedules.size(); index++) {
                    Outage second = schedules.get(index).outages().getLast();
                    double maxAddedSeconds = isGain ? 0 : second.endSeconds() - second.startSeconds();
                    assertThat(addedSeconds[index])
                            .as("seconds that demotion adds to %s", schedules.get(index))
                            .isLessThan(maxAddedSeconds + ELECTION_SECONDS);
                }
            }
        }
    }

    private static Schedule drawSchedule(long seed, Arrival arrival, Kind firstKind) {
        SplittableRandom random = new SplittableRandom(seed);
        boolean isIndependent = arrival == Arrival.INDEPENDENT;
        double firstSeconds = isIndependent
                ? random.nextDouble(firstKind.minSeconds, MAX_FIRST_OUTAGE_SECONDS)
                : drawSeconds(random, firstKind);
        Outage first = new Outage(random.nextInt(3), firstKind, 0, firstSeconds);
        Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
        double startSeconds = random.nextDouble(isIndependent ? firstSeconds + RECOVERY_SECONDS : 30);
        int nodeId = (first.nodeId() + random.nextInt(1, 3)) % 3;
        return new Schedule(
                seed, List.of(first, new Outage(nodeId, kind, startSeconds, startSeconds + drawSeconds(random, kind))));
    }

    /** Each order of magnitude of an outage's duration is equally likely. */
    private static double drawSeconds(SplittableRandom random, Kind kind) {
        return kind.minSeconds * StrictMath.pow(MAX_OUTAGE_SECONDS / kind.minSeconds, random.nextDouble());
    }

    private static double[] measureSchedules(List<Schedule> schedules, Optional<Duration> demotionDelay) {
        return schedules.parallelStream()
                .mapToDouble(schedule -> measureSecondsWithoutLeader(schedule, demotionDelay))
                .toArray();
    }

    private static double measureSecondsWithoutLeader(Schedule schedule, Optional<Duration> demotionDelay) {
        ClusterMap map = SimulatedCluster.createMap(3);
        RaftCluster cluster = new RaftCluster(
                schedule.seed(),
                demotionDelay.isPresent() ? map : map.withFormatVersion(FormatVersions.FORMAT_2),
                _ -> {},
                /* hasChecksums= */ false);
        demotionDelay.ifPresent(cluster::setDemotionDelay);
        cluster.waitUntilHealthy();
        List<Integer> availableIds = new ArrayList<>(List.of(0, 1, 2));
        double endSeconds = 0;
        for (Outage outage : schedule.outages()) {
            cluster.simulation.schedule(toDuration(outage.startSeconds()), () -> {
                availableIds.remove(Integer.valueOf(outage.nodeId()));
                beginOutage(cluster, outage);
            });
            cluster.simulation.schedule(toDuration(outage.endSeconds()), () -> {
                availableIds.add(outage.nodeId());
                // This also unblocks the link to the other node, which may still be isolated.
                cluster.nodes.getNetwork().setNodeIsolated(outage.nodeId(), false);
                schedule.outages().stream()
                        .filter(other -> other.kind() == Kind.ISOLATION && !availableIds.contains(other.nodeId()))
                        .forEach(other -> beginOutage(cluster, other));
                SimulatedMachine<RaftCluster.Node> machine = cluster.nodes.getMachine(outage.nodeId());
                machine.resume();
                if (!machine.isRunning()) {
                    machine.start();
                }
            });
            endSeconds = Math.max(endSeconds, outage.endSeconds() + RECOVERY_SECONDS);
        }
        long leaderlessCount = 0;
        for (long sample = toDuration(endSeconds).dividedBy(SAMPLE_INTERVAL); sample > 0; sample--) {
            cluster.simulation.advanceTime(SAMPLE_INTERVAL);
            if (availableIds.size() >= 2
                    && availableIds.stream()
                            .noneMatch(id -> cluster.nodes.getNode(id).groups().isLocalLeader(GROUP_ID))) {
                leaderlessCount++;
            }
        }
        cluster.waitUntilHealthy();
        return leaderlessCount * SAMPLE_INTERVAL.toMillis() / 1000.0;
    }

    private static void beginOutage(RaftCluster cluster, Outage outage) {
        SimulatedMachine<RaftCluster.Node> machine = cluster.nodes.getMachine(outage.nodeId());
        switch (outage.kind()) {
            case CRASH -> machine.kill();
            case POWER_LOSS -> machine.cutPower();
            case PAUSE -> machine.pause();
            case ISOLATION -> cluster.nodes.getNetwork().setNodeIsolated(outage.nodeId(), true);
        }
    }

    private static Duration toDuration(double seconds) {
        return Duration.ofMillis(Math.round(1000 * seconds));
    }

    private static double computeMean(double[] seconds) {
        return Arrays.stream(seconds).average().orElseThrow();
    }

    /** Ignores the differences that one election explains. */
    private static long countLonger(double[] seconds, double[] otherSeconds) {
        return IntStream.range(0, seconds.length)
                .filter(index -> seconds[index] > otherSeconds[index] + ELECTION_SECONDS)
                .count();
    }
}

package io.stageflow.mail.sender;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.mail.sender.SimulatedSenders.Mix;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Admission, sender priority, linger and deferral together, on a {@link MailCluster}. */
class ClosedLoopTest {
    private static final String SCORED = "stage_processed_items";
    private static final String DELIVERED = "source_delivered_requests";

    /** The delays apply to each frame between nodes, so a round trip takes twice as long. */
    @ParameterizedTest
    @CsvSource({"0, 200", "0, 400", "70, 0", "200, 0", "400, 0"})
    void servesOneAddressThroughACongestedNetwork(int delayMillis, int maxJitterMillis) {
        MailCluster cluster = new MailCluster(6);
        double peak = SimulatedSenders.computePeak(cluster, Mix.INBOUND);
        cluster.machines
                .listMachines()
                .forEach(machine -> cluster.machines
                        .getNetwork()
                        .setNodeDelay(machine.getNodeId(), Duration.ofMillis(delayMillis / 2)));
        if (maxJitterMillis > 0) {
            cluster.machines.getNetwork().setReordering(1, Duration.ofMillis(maxJitterMillis));
        }
        new SimulatedSenders(cluster, Mix.INBOUND, 10 * peak).hasOneAddress = true;
        cluster.measureRate(DELIVERED, 10);
        assertThat(cluster.measureRate(DELIVERED, 10)).isGreaterThan(0.8 * peak);
    }

    @Test
    void servesOneAddressThroughACongestedNetworkForTwoMinutes() {
        MailCluster cluster = new MailCluster(6);
        double peak = SimulatedSenders.computePeak(cluster, Mix.INBOUND);
        cluster.machines.getNetwork().setReordering(1, Duration.ofMillis(200));
        new SimulatedSenders(cluster, Mix.INBOUND, 2 * peak).hasOneAddress = true;
        cluster.measureRate(DELIVERED, 20);
        assertThat(cluster.measureRate(DELIVERED, 100)).isGreaterThan(0.8 * peak);
    }

    @Test
    void acceptsHalfOfPeakDuringAFlood() {
        assertAcceptsHalfOfPeakDuringAFlood(Mix.LEGITIMATE);
    }

    @Test
    @ExpectedFailure(issue = "T27", message = "accepted share of the ordinary mail")
    void acceptsHalfOfPeakWithItsSpamDuringAFlood() {
        assertAcceptsHalfOfPeakDuringAFlood(Mix.INBOUND);
    }

    private static void assertAcceptsHalfOfPeakDuringAFlood(Mix mix) {
        MailCluster cluster = new MailCluster(6);
        double peak = SimulatedSenders.computePeak(cluster, Mix.INBOUND);
        SimulatedSenders ordinary = new SimulatedSenders(cluster, mix, peak / 2);
        ordinary.measureAcceptedShare(60);
        new SimulatedSenders(cluster, Mix.INBOUND, 3 * peak).isFlood = true;
        assertThat(ordinary.measureAcceptedShare(60))
                .as("accepted share of the ordinary mail")
                .isGreaterThan(0.99);
    }

    @Test
    void acceptsOtherMailDuringAFlood() {
        MailCluster cluster = new MailCluster(6);
        double peak = SimulatedSenders.computePeak(cluster, Mix.INBOUND);
        SimulatedSenders ordinary = new SimulatedSenders(cluster, Mix.LEGITIMATE, peak / 4);
        ordinary.measureAcceptedShare(30);
        new SimulatedSenders(cluster, Mix.INBOUND, 9.5 * peak).isFlood = true;
        assertThat(ordinary.measureAcceptedShare(30)).isGreaterThan(0.99);
    }

    @Test
    void refusesASurgeFromAFewGoodSendersFirst() {
        MailCluster cluster = new MailCluster(2);
        double peak = SimulatedSenders.computePeak(cluster, Mix.LEGITIMATE);
        SimulatedSenders ordinary = new SimulatedSenders(cluster, Mix.LEGITIMATE, peak / 4);
        ordinary.measureAcceptedShare(20);
        ordinary.firstLegitimateAddress = 4;
        new SimulatedSenders(cluster, Mix.LEGITIMATE, 5 * peak).legitimateAddressCount = 4;
        // The connections that are refused in the first second would have carried mail for up to 20 s.
        assertThat(ordinary.measureAcceptedShare(15)).isGreaterThan(0.9);
        assertThat(ordinary.measureAcceptedShare(10)).isGreaterThan(0.99);
        assertThat(cluster.measureRate(DELIVERED, 5)).isGreaterThan(0.5 * peak);
    }

    @Test
    void acceptsLegitimateMailDuringAStorm() {
        MailCluster cluster = new MailCluster(2);
        double peak = SimulatedSenders.computePeak(cluster, Mix.INBOUND);
        SimulatedSenders legitimate = new SimulatedSenders(cluster, Mix.LEGITIMATE, peak / 2);
        assertThat(legitimate.measureAcceptedShare(20)).isEqualTo(1);
        var _ = new SimulatedSenders(cluster, Mix.SPAM, 9.5 * peak);
        assertThat(legitimate.measureAcceptedShare(10)).isGreaterThan(0.99);
        assertThat(cluster.measureRate(DELIVERED, 5)).isGreaterThan(0.8 * peak);
    }

    @Test
    void acceptsLegitimateMailDuringAStormWhileTheCpuSpeedVaries() {
        MailCluster cluster = new MailCluster(2);
        double peak = SimulatedSenders.computePeak(cluster, Mix.INBOUND);
        SimulatedSenders legitimate = new SimulatedSenders(cluster, Mix.LEGITIMATE, peak / 2);
        legitimate.measureAcceptedShare(20);
        var _ = new SimulatedSenders(cluster, Mix.SPAM, 9.5 * peak);
        assertThat(legitimate.measureAcceptedShare(10)).isGreaterThan(0.99);
        for (int cycle = 0; cycle < 10; cycle++) {
            cluster.machines.listMachines().forEach(machine -> machine.setCpuSlowdown(1 / 0.55));
            assertThat(legitimate.measureAcceptedShare(1))
                    .as("accepted share at speed=0.55")
                    .isGreaterThan(0.99);
            cluster.machines.listMachines().forEach(machine -> machine.setCpuSlowdown(1 / 0.8));
            assertThat(legitimate.measureAcceptedShare(4))
                    .as("accepted share at speed=0.8")
                    .isGreaterThan(0.99);
        }
    }

    @Test
    void acceptsLegitimateMailDuringAStormOnEqualMachines() {
        assertAcceptsLegitimateMailDuringAStorm(1);
    }

    @Test
    @ExpectedFailure(issue = "KB33", message = "accepted share in the storm")
    void acceptsLegitimateMailDuringAStormWithAHalfSpeedMachine() {
        assertAcceptsLegitimateMailDuringAStorm(0.5);
    }

    /** The rates follow the sum of the machines' speeds. */
    private static void assertAcceptsLegitimateMailDuringAStorm(double firstMachineSpeed) {
        MailCluster cluster = MailCluster.createWithIndexOnWorkers(2);
        cluster.machines.getMachine(0).setCpuSlowdown(1 / firstMachineSpeed);
        double meanSpeed = (MailCluster.MACHINE_COUNT - 1 + firstMachineSpeed) / MailCluster.MACHINE_COUNT;
        double peak = meanSpeed * SimulatedSenders.computePeak(cluster, Mix.INBOUND);
        SimulatedSenders legitimate = new SimulatedSenders(cluster, Mix.LEGITIMATE, peak / 2);
        assertThat(legitimate.measureAcceptedShare(20)).isEqualTo(1);
        var _ = new SimulatedSenders(cluster, Mix.SPAM, 9.5 * peak);
        assertThat(legitimate.measureAcceptedShare(10))
                .as("accepted share in the storm")
                .isGreaterThan(0.99);
    }

    /** The control of the next two tests. */
    @Test
    void holdsGoodputInASurgeWithTheIndexOnTheWorkers() {
        assertHoldsGoodputInASurge(MailCluster.createWithIndexOnWorkers(6));
    }

    /** A backlog at its cap allows no further deferral. Filling it would take 15 minutes. */
    @Test
    void holdsGoodputInASurgeWhileTheWorkersIndexAllMail() {
        assertHoldsGoodputInASurge(MailCluster.createWithIndexOnWorkers(6, Mechanism.DEFERRAL));
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 400})
    void holdsGoodputInASurgeWithDelayOnEveryLink(int delayMillis) {
        MailCluster cluster = MailCluster.createWithIndexOnWorkers(6);
        // A frame has the delays of its sender and of its receiver.
        cluster.machines
                .listMachines()
                .forEach(machine -> cluster.machines
                        .getNetwork()
                        .setNodeDelay(machine.getNodeId(), Duration.ofMillis(delayMillis / 2)));
        assertHoldsGoodputInASurge(cluster);
    }

    private static void assertHoldsGoodputInASurge(MailCluster cluster) {
        double peak = SimulatedSenders.computePeak(cluster, Mix.INBOUND);
        SimulatedSenders senders = new SimulatedSenders(cluster, Mix.INBOUND, peak / 2);
        senders.measureAcceptedShare(15);
        senders.setRate(10 * peak);
        senders.measureAcceptedShare(10);
        assertThat(cluster.measureRate(DELIVERED, 20) / peak)
                .as("goodput in the surge")
                .isGreaterThan(0.8);
    }

    /** The index has threads of its own here, so this checks only that its backlog does not limit admission. */
    @Test
    void holdsGoodputInASurgeWithoutDeferral() {
        MailCluster cluster = new MailCluster(6, Mechanism.DEFERRAL);
        double peak = SimulatedSenders.computePeak(cluster, Mix.INBOUND);
        SimulatedSenders senders = new SimulatedSenders(cluster, Mix.INBOUND, peak / 2);
        senders.measureAcceptedShare(15);
        senders.setRate(10 * peak);
        senders.measureAcceptedShare(10);
        assertThat(cluster.measureRate(DELIVERED, 15) / peak)
                .as("goodput without deferral")
                .isGreaterThan(0.8);
    }

    @Test
    void prefersLegitimateMailInASurgeAndIndexesItAfterwards() {
        MailCluster cluster = new MailCluster(6);
        double peak = SimulatedSenders.computePeak(cluster, Mix.INBOUND);
        SimulatedSenders senders = new SimulatedSenders(cluster, Mix.INBOUND, peak / 2);
        senders.measureAcceptedShare(15);
        senders.setRate(10 * peak);
        senders.measureAcceptedShare(15);
        assertThat(senders.acceptedCount / 15.0).isGreaterThan(0.8 * peak);
        assertThat(senders.acceptedSpamCount).isLessThan(senders.acceptedCount / 10);
        senders.setRate(peak / 2);
        senders.measureAcceptedShare(4);
        assertThat(senders.measureAcceptedShare(15)).isGreaterThan(0.99);
        assertThat(cluster.machines.readMetric("deferred_backlog_age_seconds")).allMatch(seconds -> seconds < 5);
    }

    @Test
    void settlesWithinASecondOfEachStepOfASquareWave() {
        MailCluster cluster = new MailCluster(2);
        double peak = SimulatedSenders.computePeak(cluster, Mix.CORPUS);
        SimulatedSenders senders = new SimulatedSenders(cluster, Mix.CORPUS, peak);
        senders.measureAcceptedShare(5);
        for (int cycle = 0; cycle < 3; cycle++) {
            senders.setRate(peak / 2);
            senders.measureAcceptedShare(15);
            senders.setRate(10 * peak);
            senders.measureAcceptedShare(1);
            DoubleSummaryStatistics goodput = IntStream.range(0, 14)
                    .mapToDouble(_ -> cluster.measureRate(SCORED, 1))
                    .summaryStatistics();
            assertThat(goodput.getMin())
                    .isGreaterThan(0.9 * goodput.getAverage())
                    .isGreaterThan(1.25 * peak);
            assertThat(cluster.machines.readMetric("source_oldest_undelivered_seconds"))
                    .allMatch(seconds -> seconds < 3);
        }
    }
}

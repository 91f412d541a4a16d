package io.stageflow.mail.sender;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sender admission and the admission controller together, on a {@link NodeModel}. */
class OverloadModelTest {
    private static final double INBOUND_PEAK = 1300;
    private static final double CORPUS_PEAK = 2900;

    private final NodeModel node = new NodeModel();
    private final SenderRegistry registry = new SenderRegistry(List.of(), InstantSource.fixed(Instant.EPOCH));
    private final SenderAdmission admission = new SenderAdmission(
            registry, new LoadEstimator(node, node::getEventLoopDelayNanos), 4096, false, node::getNanoTime);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<TrafficModel> trafficModels = new ArrayList<>();

    @Test
    void servesOneAddressThroughACongestedNetwork() {
        node.networkDelayMillis = () -> random.nextInt(400);
        addTraffic(TrafficModel.Mix.INBOUND, 2 * INBOUND_PEAK).hasOneAddress = true;
        measureGoodput(20);
        assertThat(measureGoodput(100)).isGreaterThan(0.8 * INBOUND_PEAK);
    }

    @Test
    void acceptsOtherMailDuringAFlood() {
        TrafficModel ordinary = addTraffic(TrafficModel.Mix.INBOUND, INBOUND_PEAK / 2);
        measureGoodput(60);
        addTraffic(TrafficModel.Mix.INBOUND, 3 * INBOUND_PEAK).isFlood = true;
        assertThat(measureAcceptedShare(ordinary, 60)).isGreaterThan(0.99);
    }

    @Test
    void acceptsLegitimateMailDuringAStorm() {
        TrafficModel legitimate = addTraffic(TrafficModel.Mix.LEGITIMATE, INBOUND_PEAK / 2);
        measureGoodput(600);
        addTraffic(TrafficModel.Mix.SPAM, 9.5 * INBOUND_PEAK);
        assertThat(measureAcceptedShare(legitimate, 20)).isGreaterThan(0.99);
        assertThat(measureGoodput(5)).isGreaterThan(0.8 * INBOUND_PEAK);
        for (int cycle = 0; cycle < 10; cycle++) {
            node.cpuSpeed = 0.55;
            assertThat(measureAcceptedShare(legitimate, 1)).isGreaterThan(0.99);
            node.cpuSpeed = 0.8;
            assertThat(measureAcceptedShare(legitimate, 4)).isGreaterThan(0.99);
        }
    }

    @Test
    void exceedsThePeakFromTheSecondSecondOfEachStep() {
        TrafficModel traffic = addTraffic(TrafficModel.Mix.CORPUS, CORPUS_PEAK);
        measureGoodput(300);
        for (int cycle = 0; cycle < 3; cycle++) {
            traffic.setRate(CORPUS_PEAK / 2);
            measureGoodput(15);
            traffic.setRate(10 * CORPUS_PEAK);
            measureGoodput(1);
            IntStream.range(0, 14).forEach(_ -> assertThat(measureGoodput(1)).isGreaterThan(CORPUS_PEAK));
        }
    }

    private TrafficModel addTraffic(TrafficModel.Mix mix, double messagesPerSecond) {
        TrafficModel traffic = new TrafficModel(node, registry, admission, mix, random.split());
        traffic.setRate(messagesPerSecond);
        trafficModels.add(traffic);
        return traffic;
    }

    private double measureGoodput(int seconds) {
        node.deliveredCount = 0;
        for (int millis = 0; millis < 1000 * seconds; millis++) {
            trafficModels.forEach(TrafficModel::addDueArrivals);
            node.advanceTime();
        }
        return (double) node.deliveredCount / seconds;
    }

    private double measureAcceptedShare(TrafficModel traffic, int seconds) {
        traffic.offeredCount = 0;
        traffic.refusedCount = 0;
        measureGoodput(seconds);
        return 1 - (double) traffic.refusedCount / traffic.offeredCount;
    }
}

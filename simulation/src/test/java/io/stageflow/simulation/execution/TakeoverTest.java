package io.stageflow.simulation.execution;

import static io.stageflow.simulation.execution.LoadFixture.computePercentile;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.delivery.UndeliveredRequest;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TakeoverTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deliversRequestsOfStoppedWriterWithinThreeSeconds(boolean isKilled) {
        LoadFixture fixture =
                new LoadFixture(5, false, (environment, _) -> SimulatedProcess.consumeCpu(environment, 2_000_000));
        fixture.runLoad(1600, 2);
        fixture.entryNodeCount = 4;
        if (isKilled) {
            fixture.cluster.getMachine(4).kill();
        } else {
            fixture.cluster.getMachine(4).pause();
        }
        LoadFixture.Period period = fixture.runLoad(1300, 5);
        fixture.simulation.advanceTime(Duration.ofSeconds(1));
        assertThat(fixture.undeliveredAcknowledgmentNanos).isEmpty();
        assertThat(computePercentile(period.deliveryMillis, 1)).isLessThan(3000);
        assertThat(computePercentile(period.acknowledgmentMillis, 0.999)).isLessThan(250);
        assertThat(period.getAdmittedShare(_ -> true)).isEqualTo(1);
    }

    @Test
    void partnersListUndeliveredRequestsOfStoppedWriter() {
        LoadFixture fixture =
                new LoadFixture(5, false, (environment, _) -> SimulatedProcess.consumeCpu(environment, 20_000_000));
        fixture.runLoad(300, 1);
        fixture.cluster.getMachine(4).kill();
        Supplier<Stream<UndeliveredRequest>> listing = () -> IntStream.range(0, 4)
                .mapToObj(fixture.cluster::getNode)
                .flatMap(node ->
                        node.listUndeliveredRequests(request -> request.id().startsWith("4-"), 1).stream());

        fixture.simulation.runUntil(
                () -> listing.get().anyMatch(request -> !request.keys().isEmpty()), Duration.ofSeconds(3));
        fixture.simulation.advanceTime(Duration.ofSeconds(5));

        assertThat(listing.get()).isEmpty();
    }

    @Test
    void partitionThatIsSlowForEveryNodeCausesNoTakeover() {
        LoadFixture fixture = new LoadFixture(6, false, (_, _) -> {});
        List<Integer> slowNodeIds = fixture.map.getGroupCopyset(0).nodeIds().subList(0, 2);
        slowNodeIds.forEach(
                nodeId -> fixture.cluster.getMachine(nodeId).getDisk().setSlowdown(10_000));

        LoadFixture.Period period = fixture.runLoad(200, 25);

        assertThat(computePercentile(period.deliveryMillis, 1)).isGreaterThan(5000);
        assertThat(fixture.cluster.sumMetric("takeover_passes")).isZero();
    }

    @Test
    void acknowledgesEveryRequestWhileCopysetsChange() {
        LoadFixture fixture = new LoadFixture(5, false, (_, _) -> {});
        fixture.entryNodeCount = 4;
        fixture.reusesSessions = true;
        List<StreamId> earlierStreamIds = fixture.cluster.listRunningNodes().stream()
                .map(node -> node.getLog().getCurrentStream())
                .toList();
        fixture.cluster.getNode(0).getAdministration().drainNode(4);
        LoadFixture.Period period = fixture.runLoad(400, 20);
        fixture.simulation.advanceTime(Duration.ofSeconds(5));
        assertThat(IntStream.range(0, 4)
                        .mapToObj(nodeId ->
                                fixture.cluster.getNode(nodeId).getLog().getCurrentStream()))
                .anyMatch(streamId -> !earlierStreamIds.contains(streamId));
        assertThat(period.acknowledgmentMillis.size())
                .isEqualTo(period.admittedCounts.values().stream()
                        .mapToInt(Integer::intValue)
                        .sum());
        assertThat(fixture.undeliveredAcknowledgmentNanos).isEmpty();
    }

    @Test
    void requestThatKillsProcessesTakesFallbackAlone() {
        int fatalRequestId = 500;
        AtomicReference<LoadFixture> reference = new AtomicReference<>();
        AtomicInteger killCount = new AtomicInteger();
        LoadFixture fixture = new LoadFixture(5, false, (environment, requestId) -> {
            if (requestId == fatalRequestId) {
                killCount.incrementAndGet();
                var machine = reference.get().cluster.getMachine(environment.getNodeId());
                reference.get().simulation.schedule(Duration.ZERO, machine::kill);
                reference.get().simulation.schedule(Duration.ofSeconds(3), machine::start);
            }
            SimulatedProcess.consumeCpu(environment, 1_000_000);
        });
        reference.set(fixture);
        fixture.runLoad(1000, 1);
        fixture.simulation.runUntil(fixture.undeliveredAcknowledgmentNanos::isEmpty, Duration.ofMinutes(2));
        fixture.simulation.advanceTime(Duration.ofMinutes(1));
        assertThat(fixture.fallbackIds).containsExactly(fatalRequestId);
        assertThat(killCount.get()).isLessThanOrEqualTo(4);
    }
}

package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.control.ControlSettings;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedProcess;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three nodes whose stateless stage takes nearly all of their CPU. */
class CycleTest {
    private static final int NODE_COUNT = 3;
    private static final double CAPACITY = NODE_COUNT * 500;

    @Test
    void cyclesStartWithSaturationAndEndWithIt() {
        LoadFixture fixture = createFixture();

        fixture.runLoad(0.7 * CAPACITY, 10);
        assertThat(getCycleNanos(fixture)).isZero();

        fixture.runLoad(2 * CAPACITY, 10);
        assertThat(getCycleNanos(fixture))
                .isBetween(2 * ControlSettings.MAX_CYCLE_NANOS, ControlSettings.MAX_OVERLOAD_CYCLE_NANOS);

        fixture.runLoad(0.5 * CAPACITY, 5);
        assertThat(getCycleNanos(fixture)).isZero();
    }

    @Test
    void lastingOverloadSavesSyncsWithoutLosingGoodput() {
        LoadFixture batching = createFixture();
        LoadFixture control = createFixture(Mechanism.OVERLOAD_BATCHING);

        assertThat(measureGoodput(batching)).isGreaterThan(0.98 * measureGoodput(control));
        assertThat(getCycleNanos(control)).isEqualTo(ControlSettings.MAX_CYCLE_NANOS);
        assertThat(batching.cluster.sumMetric("log_syncs")).isLessThan(0.7 * control.cluster.sumMetric("log_syncs"));
    }

    @Test
    void workersDoNotIdleBetweenCycles() {
        LoadFixture withCycles = createFixture();
        LoadFixture withoutCycles = createFixture(Mechanism.CYCLES);

        assertThat(measureGoodput(withCycles)).isGreaterThan(0.98 * measureGoodput(withoutCycles));
        assertThat(getCycleNanos(withCycles)).isGreaterThan(ControlSettings.MAX_CYCLE_NANOS);
        assertThat(getCycleNanos(withoutCycles)).isZero();
    }

    @Test
    void chunksOfAnUploadShareTheAppendsOfALastingOverload() {
        assertThat(countChunksBeforeBackpressure(createFixture())).isEqualTo(6);
        assertThat(countChunksBeforeBackpressure(createFixture(Mechanism.OVERLOAD_BATCHING)))
                .isEqualTo(2);
    }

    private static int countChunksBeforeBackpressure(LoadFixture fixture) {
        fixture.runLoad(2 * CAPACITY, 10);
        SourceSession<Integer> session = fixture.cluster.getNode(0).getSource().openSession();
        Upload<Integer> upload =
                ((Admission.Admitted<Integer>) session.admitRequest(0, SourceSession.MAX_LOAD)).upload();
        CompletableFuture<Void> capacity = upload.writeBody(ByteBuffer.allocate(1));
        int chunkCount = 0;
        for (; capacity.isDone(); chunkCount++) {
            capacity = upload.writeBody(ByteBuffer.allocate(Body.CHUNK_SIZE_BYTES));
        }
        fixture.simulation.awaitResult(upload.commit(List.of("key"), 0));
        return chunkCount;
    }

    private static double measureGoodput(LoadFixture fixture) {
        fixture.runLoad(2 * CAPACITY, 12);
        return fixture.runLoad(2 * CAPACITY, 6).goodput;
    }

    private static long getCycleNanos(LoadFixture fixture) {
        return fixture.cluster.getMachine(0).getProcess().getLoadMonitor().getCycleNanos();
    }

    private static LoadFixture createFixture(Mechanism... disabledMechanisms) {
        return new LoadFixture(
                NODE_COUNT,
                false,
                (environment, _) -> SimulatedProcess.consumeCpu(environment, (long) (1e9 * NODE_COUNT / CAPACITY)),
                machine -> {
                    machine.setSharesCores(true);
                    Stream.of(disabledMechanisms).forEach(machine::disableMechanism);
                });
    }
}

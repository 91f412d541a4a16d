package io.stageflow.simulation.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.keyed.proto.PushedRecord;
import io.stageflow.cluster.log.read.RecordPush;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecordPushTest {
    private static final int RECORD_SIZE_BYTES = 16 << 10;
    private static final int OVERFLOWING_RECORD_COUNT = 2048;

    private final LoadFixture fixture = new LoadFixture(3, false, (_, _) -> {});
    private final SimulatedMachine<ClusterNode<Integer>> machine = fixture.cluster.getMachine(0);
    private final RecordPush recordPush = machine.getNode().getLog().getRecordPush();

    @Test
    void backlogBeyondTheMemoryIsSpooledUntilItIsProcessed() {
        addRecords(Duration.ofSeconds(10));
        for (int index : new int[] {0, 501, OVERFLOWING_RECORD_COUNT - 1}) {
            assertThat(takeRecord(index)).containsExactly(createRecord(index));
            assertThat(takeRecord(index)).isEmpty();
        }
        assertThat(machine.getDisk().listFiles("spool")).isNotEmpty();

        fixture.simulation.advanceTime(Duration.ofSeconds(20));
        assertThat(machine.getDisk().listFiles("spool")).isEmpty();
        assertThat(takeRecord(1)).isEmpty();
    }

    @Test
    void nothingIsSpooledWithoutBacklog() {
        addRecords(Duration.ZERO);
        assertThat(machine.getDisk().listFiles("spool")).isEmpty();
    }

    @Test
    void restartDeletesTheSpool() {
        addRecords(Duration.ofSeconds(10));
        machine.kill();
        machine.start();
        assertThat(machine.getDisk().listFiles("spool")).isEmpty();
    }

    private void addRecords(Duration backlogAge) {
        for (int index = 0; index < OVERFLOWING_RECORD_COUNT; index++) {
            recordPush.setBacklogAgeNanos(backlogAge.toNanos());
            recordPush.addReceivedRecords(List.of(createRecord(index)));
            fixture.simulation.advanceTime(Duration.ofMillis(1));
        }
    }

    private static PushedRecord createRecord(int index) {
        byte[] record = new byte[RECORD_SIZE_BYTES - index];
        new SplittableRandom(index).nextBytes(record);
        return RecordPush.wrapRecord(ByteString.copyFromUtf8("record" + index), record);
    }

    private List<PushedRecord> takeRecord(int index) {
        return fixture.simulation.awaitResult(
                recordPush.takeReceivedRecords(List.of(new BodyReference(("record" + index).getBytes(UTF_8)))));
    }
}

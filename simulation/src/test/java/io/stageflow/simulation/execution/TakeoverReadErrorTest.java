package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedDisk;
import io.stageflow.simulation.SimulatedMachine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both copies of an accepted, undelivered request fail to read for 120 s, and are then intact again. */
class TakeoverReadErrorTest {
    private static final String SEGMENT_PATH = "log/00000001.segment";
    private static final int BODY_SIZE_BYTES = 20_000;

    private final StageCluster cluster = new StageCluster(3);

    @BeforeEach
    void sendWaitingRequests() {
        SourceSession<Integer> session = cluster.openSession(0);
        StreamChangeTest.holdRequests(cluster);
        byte[] body = new byte[BODY_SIZE_BYTES];
        cluster.simulation.getRandom().nextBytes(body);
        Upload<Integer> upload = cluster.startUpload(session);
        upload.writeBody(ByteBuffer.wrap(body));
        cluster.simulation.awaitResult(upload.commit(List.of("key"), 1));
        cluster.sendRequest(session, 2);
        cluster.simulation.advanceTime(Duration.ofSeconds(3));
    }

    @Test
    void takeoverWaitsForAnUnreadableRecord() {
        restartWithReadError(BODY_SIZE_BYTES / 2);

        assertThat(cluster.appliedItems).containsExactly(1, 2);
    }

    @Test
    void entryHeaderThatIsUnreadableAtTheStartIsIndexedLater() {
        restartWithReadError(0);

        assertThat(cluster.appliedItems)
                .as("deliveries after a read error at the start")
                .containsExactly(1, 2);
    }

    private void restartWithReadError(int offset) {
        cluster.machines.listMachines().forEach(SimulatedMachine::kill);
        List<SimulatedDisk> disks = cluster.machines.listMachines().stream()
                .map(SimulatedMachine::getDisk)
                .filter(disk -> disk.getFileSizeBytes(SEGMENT_PATH) > BODY_SIZE_BYTES)
                .toList();
        assertThat(disks).hasSize(2);
        disks.forEach(disk -> disk.makeSectorUnreadable(SEGMENT_PATH, offset));
        cluster.work = (_, _) -> {};
        cluster.machines.startNodes();
        cluster.simulation.advanceTime(Duration.ofMinutes(2));
        disks.forEach(SimulatedDisk::endReadErrors);
        cluster.simulation.advanceTime(Duration.ofSeconds(20));
    }
}

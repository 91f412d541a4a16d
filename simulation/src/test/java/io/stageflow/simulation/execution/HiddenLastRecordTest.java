package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.log.StreamRecovery.OpenStream;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedDisk;
import io.stageflow.simulation.SimulatedMachine;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All nodes stop right after an acknowledgement, so no checkpoint says that the record is durable. */
class HiddenLastRecordTest {
    private static final String SEGMENT_PATH = "log/00000001.segment";
    private static final int BODY_SIZE_BYTES = 20_000;

    @Test
    void streamStaysOpenWhileAReadErrorHidesItsLastRecord() {
        StageCluster cluster = new StageCluster(3);
        SourceSession<Integer> session = cluster.openSession(0);
        StreamChangeTest.holdRequests(cluster);
        byte[] body = new byte[BODY_SIZE_BYTES];
        cluster.simulation.getRandom().nextBytes(body);
        Upload<Integer> upload = cluster.startUpload(session);
        upload.writeBody(ByteBuffer.wrap(body));
        cluster.simulation.awaitResult(upload.commit(List.of("key"), 1));
        cluster.machines.listMachines().forEach(SimulatedMachine::kill);
        List<SimulatedDisk> disks = cluster.machines.listMachines().stream()
                .map(SimulatedMachine::getDisk)
                .filter(disk -> disk.getFileSizeBytes(SEGMENT_PATH) > BODY_SIZE_BYTES)
                .toList();
        assertThat(disks).hasSize(2);
        disks.forEach(disk -> disk.makeSectorUnreadable(SEGMENT_PATH, 0));
        cluster.work = (_, _) -> {};
        cluster.machines.startNodes();
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
        assertThat(cluster.appliedItems).isEmpty();

        disks.forEach(SimulatedDisk::endReadErrors);
        cluster.simulation.advanceTime(Duration.ofSeconds(30));

        assertThat(cluster.appliedItems).containsExactly(1);
        assertThat(cluster.machines.sumMetric("takeover_unsealed_streams")).isZero();
        // That metric omits a stream that only an index gap keeps open.
        assertThat(cluster.machines.listRunningNodes())
                .flatMap(node -> node.getLog().getRecovery().listOpenStreams())
                .noneMatch(OpenStream::isSuperseded);
    }
}

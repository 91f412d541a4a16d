package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.testsupport.ExpectedFailure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DamagedPredecessorTest {
    /** Unlike in {@link StreamChangeTest}, the nodes stop before their indexes hold the record durably. */
    @Test
    @ExpectedFailure(issue = "DR1", message = "delivered successors of the damaged record")
    void recentRecordWithTwoDamagedCopiesLosesNoSuccessor() {
        StageCluster cluster = new StageCluster(3);
        SourceSession<Integer> session = cluster.openSession(0);
        StreamChangeTest.holdRequests(cluster);
        byte[] body = new byte[1000];
        cluster.simulation.getRandom().nextBytes(body);
        Upload<Integer> upload = cluster.startUpload(session);
        upload.writeBody(ByteBuffer.wrap(body));
        cluster.simulation.awaitResult(upload.commit(List.of("key"), 1));
        cluster.sendRequest(session, 2);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        cluster.machines.listMachines().forEach(SimulatedMachine::kill);
        assertThat(cluster.machines.listMachines().stream()
                        .filter(machine -> StreamChangeTest.damageBody(machine, body))
                        .count())
                .isEqualTo(2);
        cluster.work = (_, _) -> {};
        cluster.machines.startNodes();

        cluster.simulation.advanceTime(Duration.ofMinutes(3));

        assertThat(cluster.appliedItems)
                .as("delivered successors of the damaged record")
                .containsExactly(2);
    }
}

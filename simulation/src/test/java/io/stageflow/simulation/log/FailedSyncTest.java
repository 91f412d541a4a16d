package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.DiskFile;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedDisk;
import io.stageflow.simulation.SimulatedMachine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FailedSyncTest {
    @Test
    void recordsThatARestartFindsInThePageCacheSurviveAPowerLoss() throws IOException {
        LogCluster cluster = new LogCluster(1, 3);
        SimulatedMachine<ClusterNode<Integer>> machine = cluster.machines.getMachine(0);
        Upload<Integer> upload =
                cluster.uploadBody(0, machine.getNode().getSource().openSession(), 20_000);
        machine.getDisk().setSyncFailureProbability(1);
        CompletableFuture<?> commit = cluster.startCall(0, _ -> upload.commit(List.of("a"), 0));
        cluster.simulation.runUntil(() -> cluster.getLogSizeBytes(0) > 20_000, LogCluster.TIMEOUT);
        cluster.machines.listMachines().forEach(SimulatedMachine::kill);
        assertThat(commit).isNotDone();

        machine.getDisk().setSyncFailureProbability(0);
        machine.start();
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        ByteBuffer indexedBytes = readFirstSegment(machine.getDisk());
        machine.cutPower();

        assertThat(readFirstSegment(machine.getDisk()).mismatch(indexedBytes)).isEqualTo(-1);
    }

    private static ByteBuffer readFirstSegment(SimulatedDisk disk) throws IOException {
        try (DiskFile file = disk.openFile("log/00000001.segment")) {
            ByteBuffer bytes = ByteBuffer.allocate((int) file.getSizeBytes());
            file.read(0, bytes);
            return bytes.flip();
        }
    }
}

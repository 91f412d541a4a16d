package io.stageflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.cluster.io.Disk;
import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.core.scheduler.Priority;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SimulatedMachineTest {
    private static final int SEED_COUNT = 100;
    private static final int BLOCK_SIZE_BYTES = 2000;

    @Test
    void powerLossKeepsSyncedBytesAndDropsKeepsOrTearsTheOthers() throws IOException {
        Set<String> outcomes = new TreeSet<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SimulatedMachine<NodeEnvironment> machine = startCluster(seed).getMachine(0);
            writeBlock(machine.getDisk(), 0).sync();
            writeBlock(machine.getDisk(), 1);
            machine.cutPower();
            assertThat(countIntactBytes(machine, 0)).isEqualTo(BLOCK_SIZE_BYTES);
            long intactBytes = countIntactBytes(machine, 1);
            outcomes.add(intactBytes == 0 ? "dropped" : intactBytes == BLOCK_SIZE_BYTES ? "kept" : "torn");
        }
        assertThat(outcomes).containsExactly("dropped", "kept", "torn");
    }

    @Test
    void syncAfterFailedSyncDoesNotRestoreTheWrite() throws IOException {
        SimulatedMachine<NodeEnvironment> machine = startCluster(0).getMachine(0);
        writeBlock(machine.getDisk(), 0);
        DiskFile file = writeBlock(machine.getDisk(), 1);
        machine.getDisk().setSyncFailureProbability(1);
        assertThatThrownBy(file::sync).isInstanceOf(IOException.class);
        machine.getDisk().setSyncFailureProbability(0);
        file.sync();
        machine.kill();
        assertThat(countIntactBytes(machine, 0) + countIntactBytes(machine, 1)).isEqualTo(2 * BLOCK_SIZE_BYTES);
        machine.cutPower();
        assertThat(countIntactBytes(machine, 0) + countIntactBytes(machine, 1)).isLessThan(2 * BLOCK_SIZE_BYTES);
    }

    @Test
    void rollbackRestoresFilesAndFlushedEntries() throws IOException {
        SimulatedMachine<NodeEnvironment> machine = startCluster(0).getMachine(0);
        writeBlock(machine.getDisk(), 0).sync();
        SimulatedMachine.StorageImage image = machine.snapshotStorage();
        writeBlock(machine.getDisk(), 1).sync();
        machine.getKeyValueStore().write(List.of(new KeyValueStore.Mutation(new byte[1], new byte[1])));
        machine.getKeyValueStore().flush();
        machine.restoreStorage(image);
        assertThat(machine.getDisk().getUsedBytes()).isEqualTo(BLOCK_SIZE_BYTES);
        assertThat(machine.getKeyValueStore().getEntryCount()).isZero();
        machine.wipeStorage();
        assertThat(machine.getDisk().listPaths()).isEmpty();
    }

    @Test
    void fullDiskFailsTheWrite() {
        SimulatedDisk disk = startCluster(0).getMachine(0).getDisk();
        disk.setCapacityBytes(BLOCK_SIZE_BYTES - 1);
        assertThatThrownBy(() -> writeBlock(disk, 0)).hasMessage("No space left on device");
        assertThat(disk.getFreeBytes()).isZero();
    }

    @Test
    void powerLossInterruptsATaskBetweenWriteAndSync() {
        SimulatedCluster<NodeEnvironment> cluster = startCluster(0);
        NodeEnvironment environment = cluster.getNode(0);
        List<String> steps = new ArrayList<>();
        cluster.getMachine(0).cutPowerAfterDiskOperations(3);
        CompletableFuture<Boolean> task = environment
                .createBlockingExecutor("test", 1)
                .submit(Priority.ACCEPTED, () -> {
                    DiskFile file = writeBlock(environment.getDisk(), 0);
                    steps.add("written");
                    file.sync();
                    return steps.add("synced");
                });
        cluster.getSimulation().advanceTime(Duration.ofSeconds(1));
        assertThat(steps).containsExactly("written");
        assertThat(task).isNotDone();
        assertThat(cluster.getMachine(0).isRunning()).isFalse();
    }

    @Test
    void slowCpuStretchesTasksAndPauseDefersThem() {
        SimulatedCluster<NodeEnvironment> cluster = startCluster(0);
        NodeEnvironment environment = cluster.getNode(0);
        cluster.getMachine(0).setCpuSlowdown(10);
        cluster.getMachine(0).pause();
        CompletableFuture<Boolean> task = environment.getWorkers().submit(Priority.ACCEPTED, () -> {
            SimulatedProcess.consumeCpu(environment, 100_000_000);
            return true;
        });
        cluster.getSimulation().schedule(Duration.ofSeconds(5), cluster.getMachine(0)::resume);
        cluster.getSimulation().awaitResult(task);
        assertThat(cluster.getSimulation().getNanoTime() / 1_000_000).isEqualTo(6000);
    }

    @Test
    void exceptionOnTheEventLoopFailsTheRunWithItsSeed() {
        SimulatedCluster<NodeEnvironment> cluster = startCluster(42);
        cluster.getNode(0).getEventLoop().execute(() -> {
            throw new IllegalStateException("defect");
        });
        assertThatThrownBy(() -> cluster.getSimulation().advanceTime(Duration.ofSeconds(1)))
                .hasMessageContainingAll("seed=42", "defect");
    }

    private static SimulatedCluster<NodeEnvironment> startCluster(long seed) {
        SimulatedCluster<NodeEnvironment> cluster = new SimulatedCluster<>(seed, 1, Function.identity());
        cluster.startNodes();
        return cluster;
    }

    private static DiskFile writeBlock(Disk disk, long blockIndex) throws IOException {
        byte[] block = new byte[BLOCK_SIZE_BYTES];
        Arrays.fill(block, (byte) 1);
        DiskFile file = disk.openFile("data/file");
        disk.syncDirectory("data");
        file.write(blockIndex * BLOCK_SIZE_BYTES, ByteBuffer.wrap(block));
        return file;
    }

    private static long countIntactBytes(SimulatedMachine<?> machine, long blockIndex) throws IOException {
        ByteBuffer block = ByteBuffer.allocate(BLOCK_SIZE_BYTES);
        machine.getDisk().openFile("data/file").read(blockIndex * BLOCK_SIZE_BYTES, block);
        return IntStream.range(0, BLOCK_SIZE_BYTES)
                .filter(index -> block.get(index) == 1)
                .count();
    }
}

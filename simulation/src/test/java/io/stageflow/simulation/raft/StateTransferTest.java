package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.SimulatedKeyValueStore;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 returns with an empty disk. Its copy of group 0 takes about 5 s without faults. */
class StateTransferTest {
    private static final String SENT_BYTES = "raft_state_sent_bytes";

    private final RaftCluster cluster = new RaftCluster(1, 3, machine -> machine.setMemoryBudgetBytes(4 << 20));
    private final SimulatedMachine<RaftCluster.Node> receiver = cluster.nodes.getMachine(1);
    private final SimulatedKeyValueStore store = receiver.getKeyValueStore();

    StateTransferTest() {
        cluster.waitUntilHealthy();
        cluster.lastOperationId = 1 << 20;
        cluster.startLoad(Duration.ofMillis(10), 10_000);
        advanceMillis(12_000);
        cluster.stopLoad();
        cluster.nodes.getNetwork().setNodeDelay(1, Duration.ofMillis(30));
    }

    @Test
    void copyEndsBetweenRepeatedWriteStalls() {
        startCopy();
        for (int round = 0; round < 15; round++) {
            stallStore(4_000);
            advanceMillis(1_500);
        }

        assertThat(receiver.getNode().groups().getLocalState(0)).isNotNull();
        cluster.verifyReplicas();
    }

    @Test
    void copyKeepsItsProgressDuringALongStallUnderLoad() {
        startCopy();
        advanceMillis(2_000);
        cluster.startLoad(Duration.ofMillis(100), 10_000);
        int copiedCount = countCopiedEntries();
        stallStore(45_000);
        for (int step = 0; step < 30; step++) {
            advanceMillis(100);
            assertThat(countCopiedEntries()).isGreaterThan(copiedCount - 10);
        }

        assertThat(countCopiedEntries()).isGreaterThan(copiedCount + 10);
        cluster.verifyReplicas();
        assertThat(listSpoolFiles()).isEmpty();
    }

    /** An operation's id is its key, so the bursts precede or follow the stored entries. */
    @ParameterizedTest(name = "firstOperationId={0}")
    @ValueSource(longs = {1, 2 << 20})
    void copyEndsAlthoughBurstsExceedTheChangesInMemory(long firstOperationId) {
        cluster.lastOperationId = firstOperationId;
        startCopy();
        for (int round = 0; round < 12; round++) {
            receiver.pause();
            sendBurst();
            receiver.resume();
            advanceMillis(1_500);
        }

        assertThat(receiver.getNode().groups().getLocalState(0)).isNotNull();
        assertThat(cluster.sumMetric(SENT_BYTES)).isLessThan(2.0 * getStoredBytes());
        cluster.verifyReplicas();
    }

    @Test
    void damagedSpoolFileIsNotCopied() {
        cluster.lastOperationId = 1;
        startCopy();
        advanceMillis(500);
        receiver.pause();
        sendBurst();
        sendBurst();
        assertThat(listSpoolFiles()).isNotEmpty();
        for (SimulatedMachine<RaftCluster.Node> machine : cluster.nodes.listMachines()) {
            machine.getDisk().listPaths().stream()
                    .filter(path -> path.endsWith(".changes"))
                    .forEach(path -> machine.getDisk().flipBit(path, 500_000));
        }
        receiver.resume();

        cluster.verifyReplicas();
    }

    @Test
    void spoolIsDeletedWhenItsReceiverIsGone() {
        startCopy();
        receiver.kill();
        sendBurst();
        assertThat(listSpoolFiles()).isNotEmpty();
        advanceMillis(31_000);

        assertThat(listSpoolFiles()).isEmpty();
    }

    @Test
    void partialCopyIsDeletedWhenItsTransferFails() {
        startCopy();
        advanceMillis(2_000);
        cluster.nodes.getNetwork().setNodeIsolated(1, true);
        assertThat(countCopiedEntries()).isPositive();
        advanceMillis(15_000);

        assertThat(countCopiedEntries()).isZero();
    }

    @Test
    void partialCopyIsDeletedAfterARestart() {
        startCopy();
        advanceMillis(2_000);
        store.flush();
        receiver.kill();
        cluster.nodes.getNetwork().setNodeIsolated(1, true);
        assertThat(countCopiedEntries()).isPositive();
        receiver.start();
        advanceMillis(1_000);

        assertThat(countCopiedEntries()).isZero();
    }

    private void startCopy() {
        receiver.wipeStorage();
        receiver.start();
        cluster.simulation.runUntil(() -> countCopiedEntries() > 0, Duration.ofSeconds(10));
    }

    private void stallStore(int durationMillis) {
        store.setStalled(true);
        advanceMillis(durationMillis);
        store.setStalled(false);
    }

    /** Writes about 1.5 MB to group 0. */
    private void sendBurst() {
        cluster.startLoad(Duration.ofMillis(10), 40_000);
        advanceMillis(1_000);
        cluster.startLoad(Duration.ofHours(1), 100);
    }

    private int countCopiedEntries() {
        return listValueSizes(new byte[] {0, 0, 0, 0, 1}, new byte[] {0, 0, 0, 0, 2})
                .size();
    }

    private int getStoredBytes() {
        return listValueSizes(new byte[0], new byte[] {-1}).stream().reduce(0, Integer::sum);
    }

    private List<Integer> listValueSizes(byte[] startKey, byte[] endKey) {
        List<Integer> sizes = new ArrayList<>();
        store.scan(startKey, endKey, (_, value) -> sizes.add(value.length));
        return sizes;
    }

    private List<String> listSpoolFiles() {
        return cluster.nodes.listMachines().stream()
                .flatMap(machine -> machine.getDisk().listPaths().stream())
                .filter(path -> path.endsWith(".changes"))
                .toList();
    }

    private void advanceMillis(int millis) {
        cluster.simulation.advanceTime(Duration.ofMillis(millis));
    }
}

package io.stageflow.simulation.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.MapCodec;
import io.stageflow.cluster.membership.NodeExcludedException;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.topology.ClusterAdministration;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentityTest {
    private static final List<Integer> FOUNDER_IDS = List.of(0, 1, 2);
    private static final ClusterMap FOUNDING_MAP = SimulatedCluster.createMap(FOUNDER_IDS.size());
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final ScenarioCluster cluster = new ScenarioCluster(1, /* hasRandomSettings= */ false, _ -> {});
    private final Simulation simulation = cluster.simulation;

    @Test
    void createsTheClusterOnlyOnRequestAndWithEveryFounder() {
        FOUNDER_IDS.forEach(_ -> cluster.addMachine(FOUNDING_MAP));
        getMachine(2).kill();
        assertThatThrownBy(() -> simulation.awaitResult(cluster.requestCreation(1)))
                .hasMessageContaining("the founding nodes [2] do not answer");
        getMachine(2).start();
        simulation.advanceTime(Duration.ofSeconds(30));
        assertThat(cluster.machines.listRunningNodes()).isEmpty();

        cluster.createCluster();
        awaitRedundancy();
    }

    @Test
    void concurrentAndInterruptedRequestsCreateOneCluster() {
        for (int seed = 0; seed < 40; seed++) {
            ScenarioCluster seeded = new ScenarioCluster(seed, /* hasRandomSettings= */ false, _ -> {});
            FOUNDER_IDS.forEach(_ -> seeded.addMachine(FOUNDING_MAP));
            seeded.machines.getNetwork().setReordering(0.3, Duration.ofMillis(5));
            for (int round = 0; round < 4; round++) {
                FOUNDER_IDS.forEach(nodeId -> {
                    var _ = seeded.requestCreation(nodeId);
                });
                seeded.simulation.advanceTime(seeded.drawLogUniformDuration(Duration.ofMillis(100)));
                seeded.drawMachine().cutPower();
                seeded.machines.startNodes();
            }
            seeded.createCluster();
            assertThat(seeded.machines.listRunningNodes().stream()
                            .map(client -> client.node.getMembership().getMap().creationId())
                            .distinct())
                    .hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsCopiesOfTwoRunningNodes(boolean isAddressEdited) {
        startCluster();
        replaceNodes(List.of(1));
        List<CloneFault> clones = new ArrayList<>();
        for (int nodeId : List.of(0, 2)) {
            clones.add(new CloneFault(cluster, nodeId, getMachine(nodeId).snapshotStorage(), isAddressEdited));
            clones.getLast().start(_ -> {});
        }
        simulation.advanceTime(Duration.ofSeconds(5));
        assertThat(clones)
                .allSatisfy(clone -> assertThat(clone.getHaltCause().orElseThrow())
                        .hasMessageContaining("another process runs as nodeId="));
        assertThat(cluster.listRedundancyGaps()).isEmpty();
    }

    @Test
    void runsANodeAtAnotherAddressOnlyAfterAnUpdate() {
        startCluster();
        List<Throwable> haltCauses = new ArrayList<>();
        getMachine(2).setHaltHandler(haltCauses::add);
        NodeInfo movedNode = cluster.getBootstrap(2).changeAddress("other:7000");
        assertThatThrownBy(() -> simulation.awaitResult(getAdministration(0).updateNode(movedNode)))
                .hasMessageContaining("stop it first");
        getMachine(2).kill();
        getMachine(2).start();
        waitUntil(() -> !haltCauses.isEmpty());
        assertThat(haltCauses.getFirst())
                .hasMessageContaining(
                        "nodeId=2 has address=" + FOUNDING_MAP.getNode(2).address());

        simulation.awaitResult(getAdministration(0).updateNode(movedNode));
        getMachine(2).start();
        awaitRedundancy();
        assertThat(getMap(2).getNode(2)).isEqualTo(movedNode);
    }

    @Test
    void wipedFoundersWaitForTheClusterInsteadOfFormingAnother() {
        startCluster();
        drainNodes(FOUNDER_IDS);
        long creationId = getMap(3).creationId();
        restartFoundersEmptyAndAlone();
        assertThat(FOUNDER_IDS).noneMatch(nodeId -> getMachine(nodeId).isRunning());

        cluster.machines.listMachines().forEach(SimulatedMachine::resume);
        awaitRedundancy();
        assertThat(getMap(0).creationId()).isEqualTo(creationId);
    }

    @Test
    void aSecondClusterWithTheSameConfigurationStaysSeparate() {
        startCluster();
        drainNodes(FOUNDER_IDS);
        ClusterMap firstMap = getMap(3);
        restartFoundersEmptyAndAlone();
        cluster.createCluster();

        cluster.machines.listMachines().forEach(SimulatedMachine::resume);
        simulation.advanceTime(Duration.ofSeconds(10));
        assertThat(getMap(3)).isEqualTo(firstMap);
        assertThat(FOUNDER_IDS).allMatch(nodeId -> getMap(nodeId).epoch() == 1);
    }

    @Test
    void stopsARemovedFounderThatReturnsWithAnOldOrEmptyDisk() {
        startCluster();
        SimulatedMachine.StorageImage image = getMachine(1).snapshotStorage();
        replaceNodes(List.of(1));
        List<Throwable> haltCauses = new ArrayList<>();
        getMachine(1).setHaltHandler(haltCauses::add);
        getMachine(1).restoreStorage(image);
        getMachine(1).start();
        simulation.advanceTime(Duration.ofSeconds(2));
        getMachine(1).wipeStorage();
        getMachine(1).start();
        simulation.advanceTime(Duration.ofSeconds(2));
        assertThat(haltCauses).hasSize(2).hasOnlyElementsOfType(NodeExcludedException.class);
    }

    @Test
    void joinedNodeWithAnEmptyDiskReturnsWhileTheMapGroupWaitsForIt() {
        startCluster();
        replaceNodes(List.of(2));
        ClusterMap map = getMap(0);
        getMachine(3).wipeStorage();
        getMachine(1).kill();
        getMachine(1).start();
        simulation.advanceTime(Duration.ofSeconds(5));
        assertThat(simulation.awaitResult(getAdministration(0).joinNode(map.getNode(3))))
                .isEqualTo(map);
        getMachine(3).start();
        awaitRedundancy();
    }

    @Test
    void wipedFounderReturnsAfterAllOtherFoundersWereReplaced() {
        startCluster();
        replaceNodes(List.of(1, 2));
        getMachine(0).wipeStorage();
        getMachine(0).start();
        awaitRedundancy();
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "membership/map"})
    void noFlippedBitOfAStoredMapReachesTheCluster(String path) throws IOException {
        startCluster();
        replaceNodes(List.of(1, 2));
        ClusterMap map = getMap(0);
        SimulatedMachine.StorageImage image = getMachine(3).snapshotStorage();
        // These bytes hold the checksum, the version, the ids and the epoch.
        for (int offset = 0; offset < 32; offset++) {
            int byteIndex = offset;
            getMachine(3).restoreStorage(image);
            getMachine(3).start();
            editFile(3, path, bytes -> {
                bytes[byteIndex] ^= 1 << 6;
                return bytes;
            });
            getMachine(3).kill();
            getMachine(3).start();
            awaitRedundancy();
            assertThat(List.of(getMap(0), getMap(3), getMap(4))).containsOnly(map);
        }
    }

    @Test
    void migratesTextIdentitiesWithoutACreationAndIgnoresTheUncheckedMap() throws IOException {
        FOUNDER_IDS.forEach(_ -> cluster.addMachine(FOUNDING_MAP));
        for (int nodeId : FOUNDER_IDS) {
            restartWithTextIdentity(nodeId);
        }
        cluster.addMachine(null);
        waitUntil(() -> getMap(0).holdsData(3));
        awaitRedundancy();
        editFile(
                3,
                "joined-map",
                _ -> MapCodec.encodeMap(getMap(0)).toBuilder()
                        .setEpoch(1000)
                        .build()
                        .toByteArray());
        restartWithTextIdentity(3);

        awaitRedundancy();
        assertThat(getMap(3).epoch()).isLessThan(1000);
        assertThat(getMachine(3).getDisk().listFiles("")).containsExactly("identity");
    }

    private void restartWithTextIdentity(int nodeId) throws IOException {
        String identity = "node_id=%d of cluster_id=%s".formatted(nodeId, MachineBootstrap.CLUSTER_ID);
        editFile(nodeId, "identity", _ -> (identity + "\n" + identity.hashCode() + "\n").getBytes(UTF_8));
        getMachine(nodeId).kill();
        getMachine(nodeId).start();
    }

    /** Only the disk of a machine with a process is writable. */
    private void editFile(int nodeId, String path, UnaryOperator<byte[]> edit) throws IOException {
        try (DiskFile file = getMachine(nodeId).getDisk().openFile(path)) {
            byte[] bytes = new byte[(int) file.getSizeBytes()];
            file.read(0, ByteBuffer.wrap(bytes));
            file.write(0, ByteBuffer.wrap(edit.apply(bytes)));
        }
    }

    private void restartFoundersEmptyAndAlone() {
        cluster.machines.listMachines().forEach(SimulatedMachine::pause);
        simulation.advanceTime(Duration.ofSeconds(1));
        FOUNDER_IDS.forEach(nodeId -> getMachine(nodeId).wipeStorage());
        cluster.machines.startNodes();
        simulation.advanceTime(Duration.ofSeconds(30));
    }

    private void startCluster() {
        FOUNDER_IDS.forEach(_ -> cluster.addMachine(FOUNDING_MAP));
        cluster.createCluster();
        awaitRedundancy();
    }

    /** Joins one node for each of {@code nodeIds}, and moves all their slots away. */
    private void drainNodes(List<Integer> nodeIds) {
        nodeIds.forEach(_ -> cluster.addMachine(null));
        awaitRedundancy();
        nodeIds.forEach(nodeId -> simulation.awaitResult(getAdministration(3).drainNode(nodeId)));
        waitUntil(() -> nodeIds.stream().noneMatch(getMap(3)::holdsData));
        awaitRedundancy();
    }

    private void replaceNodes(List<Integer> nodeIds) {
        drainNodes(nodeIds);
        for (int nodeId : nodeIds) {
            cluster.retireMachine(getMachine(nodeId));
            simulation.awaitResult(getAdministration(3).removeNode(nodeId));
        }
        simulation.advanceTime(Duration.ofSeconds(3));
    }

    private void awaitRedundancy() {
        waitUntil(() -> cluster.listRedundancyGaps().isEmpty());
    }

    private void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = simulation.getNanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(simulation.getNanoTime())
                    .as(() -> "gaps=" + cluster.listRedundancyGaps())
                    .isLessThan(deadlineNanos);
            simulation.advanceTime(Duration.ofMillis(100));
        }
    }

    private SimulatedMachine<Client> getMachine(int nodeId) {
        return cluster.machines.getMachine(nodeId);
    }

    private ClusterAdministration getAdministration(int nodeId) {
        return cluster.machines.getNode(nodeId).node.getAdministration();
    }

    private ClusterMap getMap(int nodeId) {
        return cluster.machines.getNode(nodeId).node.getMembership().getMap();
    }
}

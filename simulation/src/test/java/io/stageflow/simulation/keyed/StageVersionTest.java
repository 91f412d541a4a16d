package io.stageflow.simulation.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.simulation.SimulatedCluster;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StageVersionTest {
    private final LedgerCluster cluster = new LedgerCluster();

    @BeforeEach
    void confirmBalance() {
        cluster.sendAmounts(900);
        assertThat(cluster.readBalances()).containsExactly(900, 900, 900);
    }

    @Test
    void switchesWhenTheLastReplicaHasTheNewVersion() {
        cluster.restartNode(0, new LedgerStage.WithFee());
        cluster.restartNode(1, new LedgerStage.WithFee());
        cluster.sendAmounts(-10, -10);
        assertThat(cluster.readBalances()).containsExactly(880, 880, 880);

        cluster.restartNode(2, new LedgerStage.WithFee());
        cluster.sendAmounts(-10);
        cluster.machines.getMachine(0).wipeStorage();
        cluster.restartNode(0, new LedgerStage.WithFee());

        assertThat(cluster.readBalances()).containsExactly(869, 869, 869);
        assertThat(cluster.machines.sumMetric("keyed_outdated_replicas")).isZero();
        assertThat(cluster.machines.listRunningNodes())
                .allMatch(node -> node.listProblems().isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void switchesNoPartitionWhileANodeMayRunThePreviousRelease(boolean startsAllNodes) {
        LedgerCluster mixedCluster = new LedgerCluster(
                SimulatedCluster.createMap(4).withFormatVersion(FormatVersions.FORMAT_2),
                startsAllNodes,
                new LedgerStage(),
                new LedgerStage(),
                new LedgerStage());
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            mixedCluster.restartNode(nodeId, new LedgerStage.WithFee());
        }

        // The old stage is refused if any partition of the node has switched.
        mixedCluster.restartNode(0, new LedgerStage());
        assertThat(mixedCluster.haltCauses).isEmpty();

        mixedCluster.restartNode(0, new LedgerStage.WithFee());
        mixedCluster.restartNode(3, new LedgerStage.WithFee());
        assertThat(mixedCluster.machines.listRunningNodes()).hasSize(4);
        assertThat(mixedCluster.machines.sumMetric("keyed_outdated_replicas")).isZero();
    }

    @Test
    void startsAPartitionWithTheVersionOfAnOldNodeOutsideItsCopyset() {
        LedgerCluster mixedCluster = new LedgerCluster(
                SimulatedCluster.createMap(4).withFormatVersion(FormatVersions.FORMAT_2),
                true,
                new LedgerStage.WithFee(),
                new LedgerStage.WithFee(),
                new LedgerStage.WithFee());
        int copysetId = SimulatedCluster.createMap(4).copysets().stream()
                .filter(copyset -> !copyset.holdsData(3))
                .findFirst()
                .orElseThrow()
                .copysetId();
        assertThat(mixedCluster.machines.getNode(0).isCopysetComplete(copysetId))
                .isTrue();

        // The old stage is refused if any partition of the node has version 2.
        mixedCluster.restartNode(0, new LedgerStage());

        assertThat(mixedCluster.haltCauses).isEmpty();
    }

    @Test
    void allowsARollbackOnlyBeforeTheSwitch() {
        cluster.restartNode(0, new LedgerStage.WithFee());
        cluster.restartNode(0, new LedgerStage());
        assertThat(cluster.readBalances()).containsExactly(900, 900, 900);

        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.restartNode(nodeId, new LedgerStage.WithFee());
        }
        assertRefused(new LedgerStage(), "runs version=2 of stage=ledger, but this code has version=1");
    }

    @Test
    void refusesAnUndeclaredChangeAlsoWithAnEmptyDisk() {
        LedgerStage changedStage = new LedgerStage() {
            @Override
            public String describeParameters() {
                return "fee=1";
            }
        };
        assertRefused(changedStage, "its code or parameters have changed");
        cluster.machines.getMachine(0).wipeStorage();
        cluster.restartNode(0, changedStage);
        cluster.sendAmounts(-10);

        assertThat(cluster.machines.getNode(0).listProblems()).anyMatch(problem -> problem.contains("have changed"));
        assertThat(cluster.machines.getMachine(0).getProcess().sumMetric("keyed_applied_items"))
                .isZero();
        assertThat(cluster.readBalances()).containsExactly(890, 890, 890);
    }

    @Test
    void startsANewClusterWithTheLowestVersionOfItsNodes() {
        LedgerCluster mixedCluster =
                new LedgerCluster(new LedgerStage.WithFee(), new LedgerStage.WithFee(), new LedgerStage());

        mixedCluster.sendAmounts(10);

        assertThat(mixedCluster.readBalances()).containsExactly(10, 10, 10);
        assertThat(mixedCluster.machines.listRunningNodes())
                .allMatch(node -> node.listProblems().isEmpty());
    }

    @Test
    void refusesAVersionWithoutTheOneInEffect() {
        assertRefused(
                new LedgerStage.WithFee() {
                    @Override
                    public int getOldestVersion() {
                        return 2;
                    }
                },
                "implements only versions from 2");
    }

    @Test
    void refusesAVersionThatChangesConfirmedResults() {
        assertRefused(
                new LedgerStage.WithFee() {
                    @Override
                    int computeBalance(KeyedView state, int balance, int amount) {
                        return balance + amount - 1;
                    }
                },
                "changes the results of items");

        cluster.restartNode(0, new LedgerStage());
        assertThat(cluster.readBalances()).containsExactly(900, 900, 900);
    }

    @Test
    void reportsADivergedReplicaUntilItIsReplaced() {
        cluster.restartNode(0, new LedgerStage() {
            @Override
            int computeBalance(KeyedView state, int balance, int amount) {
                return balance + Math.abs(amount);
            }
        });
        cluster.sendAmounts(-10, 5);
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        assertThat(cluster.machines.getNode(0).listProblems())
                .as("problems after the rebuild")
                .isEmpty();

        cluster.sendAmounts(-10, 10);
        assertThat(cluster.machines.getNode(0).listProblems())
                .singleElement()
                .asString()
                .startsWith("the state of partition %d differs".formatted(cluster.partitionId));

        cluster.machines.getMachine(0).wipeStorage();
        cluster.restartNode(0, new LedgerStage());

        assertThat(cluster.readBalances()).containsExactly(895, 895, 895);
        assertThat(cluster.machines.listRunningNodes())
                .allMatch(node -> node.listStateMismatches().isEmpty());
    }

    private void assertRefused(LedgerStage stage, String expectedMessage) {
        cluster.haltCauses.clear();
        cluster.restartNode(0, stage);
        assertThat(cluster.haltCauses).singleElement().asString().contains(expectedMessage);
        assertThat(cluster.readBalances()).containsExactly(900, 900);
    }
}

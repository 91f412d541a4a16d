package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class GroupCreationTest {
    static IntStream listStopMillis() {
        return IntStream.range(0, 10).map(step -> 100 * step);
    }

    @ParameterizedTest(name = "stopMillis={0}")
    @MethodSource("listStopMillis")
    void memberThatStopsBeforeItsFirstEntryIsNoSecondLoss(int stopMillis) {
        RaftCluster cluster = new RaftCluster(1, 3, _ -> {});
        cluster.simulation.advanceTime(Duration.ofMillis(stopMillis));
        cluster.nodes.getMachine(2).cutPower();
        cluster.startLoad(Duration.ofMillis(50), 100);
        cluster.simulation.advanceTime(Duration.ofSeconds(4));
        cluster.nodes.getMachine(0).kill();
        cluster.nodes.getMachine(1).wipeStorage();
        cluster.nodes.startNodes();
        cluster.waitUntilHealthy();
        cluster.simulation.advanceTime(Duration.ofSeconds(1));

        cluster.verifyReplicas();
        assertThat(cluster.listStates(0)).noneMatch(SequenceStateMachine::hasLostMajority);
    }
}

package io.stageflow.simulation.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.simulation.GraphSimulation;
import io.stageflow.simulation.SimulatedProcess;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Processes end while a deferred stage is in a call for one output. */
class ProcessDeathTest {
    private static final Duration CALL_DURATION = Duration.ofSeconds(1);

    private final Queue<Integer> callerIds = new ArrayDeque<>();
    private final GraphSimulation<String> cluster = new GraphSimulation<>(1, 3, this::createGraph);

    @BeforeEach
    void sendRequest() {
        cluster.runCall(node -> ((Admission.Admitted<String>)
                        node.getSource().openSession().admitRequest(0, 1))
                .upload()
                .commit(List.of("a"), "item"));
    }

    @Test
    void orderlyStopsCauseNoFallback() {
        assertThat(restartCallers(/* isOrderly= */ true)).isEqualTo(10);
        assertThat(countFallbacks()).isZero();
    }

    @Test
    @ExpectedFailure(issue = "TG6", message = "fallbacks after unrelated kills")
    void unrelatedKillsCauseNoFallback() {
        restartCallers(/* isOrderly= */ false);
        assertThat(countFallbacks()).as("fallbacks after unrelated kills").isZero();
    }

    /** The nodes cannot distinguish this case from the previous one. */
    @Test
    @ExpectedFailure(issue = "KB28", message = "processes that the output killed")
    void fatalOutputKillsAtMostOneProcess() {
        assertThat(restartCallers(/* isOrderly= */ false))
                .as("processes that the output killed")
                .isLessThanOrEqualTo(1);
    }

    /**
     * Restarts each node that calls the stage, up to 10 times or until the fallback. Returns the number of restarts.
     */
    private int restartCallers(boolean isOrderly) {
        int restartCount = 0;
        for (; restartCount < 10; restartCount++) {
            for (int pollCount = 0; pollCount < 600 && callerIds.isEmpty() && countFallbacks() == 0; pollCount++) {
                cluster.getSimulation().advanceTime(CALL_DURATION.dividedBy(5));
            }
            if (callerIds.isEmpty()) {
                break;
            }
            int nodeId = callerIds.remove();
            if (isOrderly) {
                cluster.getSimulation()
                        .awaitResult(cluster.getMachines().getNode(nodeId).prepareStop());
            }
            cluster.getMachines().getMachine(nodeId).kill();
            cluster.getMachines().startNodes();
        }
        cluster.waitUntilIdle();
        return restartCount;
    }

    private double countFallbacks() {
        return cluster.getMachines().sumMetric("deferred_failed_items");
    }

    private Graph<String> createGraph(NodeEnvironment environment) {
        return Graph.fromSource("source", Codec.TEXT)
                .addKeyedStage("end", new RecordingStage("end"))
                .addDeferredStage("export", (_, _) -> {
                    callerIds.add(environment.getNodeId());
                    SimulatedProcess.blockTask(environment, CALL_DURATION.toNanos());
                    return new byte[0];
                });
    }
}

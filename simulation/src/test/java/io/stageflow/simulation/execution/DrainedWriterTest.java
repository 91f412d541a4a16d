package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.RequestNotStoredException;
import io.stageflow.core.graph.Upload;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the clients of a node get when it loses its last slot. */
class DrainedWriterTest {
    private static final int NODE_ID = 3;

    private final StageCluster cluster = new StageCluster(4);

    @Test
    void refusesUploadsThatEndAfterTheDrain() {
        Upload<Integer> smallUpload = cluster.startUpload(cluster.openSession(NODE_ID));
        Upload<Integer> chunkedUpload = cluster.startUpload(cluster.openSession(NODE_ID));
        drainNode();

        chunkedUpload.writeBody(ByteBuffer.allocate(2 * Body.CHUNK_SIZE_BYTES));
        List<CompletableFuture<String>> commits =
                List.of(smallUpload.commit(List.of("key"), 1), chunkedUpload.commit(List.of("key"), 2));
        cluster.simulation.advanceTime(Duration.ofSeconds(10));

        assertThat(commits).allMatch(DrainedWriterTest::isRefused);
        assertThat(cluster.appliedItems).isEmpty();
    }

    @Test
    void answersEveryRequestDuringTheDrain() {
        List<CompletableFuture<String>> commits = new ArrayList<>();
        cluster.startCall(0, node -> node.getAdministration().drainNode(NODE_ID));
        for (int stepIndex = 0; stepIndex < 10_000; stepIndex++) {
            if (cluster.openSession(NODE_ID).admitRequest(0, 1) instanceof Admission.Admitted<Integer>(var upload)) {
                commits.add(upload.commit(List.of("key" + stepIndex), commits.size()));
            }
            cluster.simulation.advanceTime(Duration.ofMillis(2));
        }
        cluster.simulation.advanceTime(Duration.ofSeconds(15));

        assertThat(commits.stream().filter(commit -> !isAcknowledged(commit) && !isRefused(commit)))
                .isEmpty();
        assertThat(cluster.appliedItems.stream().sorted().toList())
                .isNotEmpty()
                .isEqualTo(IntStream.range(0, commits.size())
                        .filter(index -> isAcknowledged(commits.get(index)))
                        .boxed()
                        .toList());
        assertThat(cluster.machines.getNode(NODE_ID).getLog().getCurrentStream())
                .isNull();
        assertThat(cluster.machines.sumMetric("takeover_unsealed_streams")).isZero();
    }

    @Test
    void appliesEachCommandOnceWithoutASlot() {
        assertThat(incrementCounter()).isEqualTo(1);
        drainNode();
        assertThat(incrementCounter()).isEqualTo(2);
        restartNode();
        assertThat(incrementCounter()).isEqualTo(3);
        restartNode();
        assertThat(incrementCounter()).isEqualTo(4);
    }

    @Test
    void acceptsRequestsAfterEachUndrain() {
        for (int cycleCount = 1; cycleCount <= 2; cycleCount++) {
            drainNode();
            assertThat(incrementCounter()).isEqualTo(2 * cycleCount - 1);
            cluster.simulation.awaitResult(
                    cluster.startCall(0, node -> node.getAdministration().undrainNode(NODE_ID)));
            cluster.simulation.advanceTime(Duration.ofSeconds(60));

            assertThat(incrementCounter()).isEqualTo(2 * cycleCount);
            cluster.sendRequest(cluster.openSession(NODE_ID), cycleCount);
            cluster.awaitItemCount(cycleCount);
        }
    }

    private int incrementCounter() {
        return cluster.simulation
                .awaitResult(cluster.machines.getNode(NODE_ID).getKeyedClient().executeCommand("key", new byte[] {1}))[
                0];
    }

    private void drainNode() {
        cluster.simulation.awaitResult(
                cluster.startCall(0, node -> node.getAdministration().drainNode(NODE_ID)));
        cluster.simulation.advanceTime(Duration.ofSeconds(30));
    }

    private void restartNode() {
        cluster.machines.getMachine(NODE_ID).kill();
        cluster.machines.getMachine(NODE_ID).start();
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
    }

    private static boolean isAcknowledged(CompletableFuture<String> commit) {
        return commit.isDone() && !commit.isCompletedExceptionally();
    }

    private static boolean isRefused(CompletableFuture<String> commit) {
        return commit.isCompletedExceptionally() && commit.exceptionNow() instanceof RequestNotStoredException;
    }
}

package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Erasure of records whose batch a start could not index. */
class HiddenRecordErasureTest {
    private static final String SEGMENT_PATH = "log/00000001.segment";
    private static final int BODY_SIZE_BYTES = 20_000;

    private final LogCluster cluster = new LogCluster(1, 3);

    @Test
    void restartsDoNotPostponeTheErasureOfASegmentWithAnIndexGap() {
        cluster.sendRequests(1, List.of("a"), 3, BODY_SIZE_BYTES);
        List<Element> elements = cluster.awaitElements("a", 3);
        var holder = cluster.machines.getMachine(listHolderIds(0).getFirst());
        holder.kill();
        holder.replaceKeyValueStore(null);
        holder.getDisk().makeSectorUnreadable(SEGMENT_PATH, 0);
        holder.start();
        cluster.awaitReady();
        Duration erasurePeriod = Duration.ofMinutes(3);
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(erasurePeriod));
        cluster.releaseElements("a", elements.subList(0, 1));

        int restartCount = 8;
        for (int restartIndex = 0; restartIndex < restartCount; restartIndex++) {
            holder.kill();
            holder.start();
            cluster.simulation.advanceTime(erasurePeriod.dividedBy(restartCount));
        }

        assertThat(listHolderIds(0)).isEmpty();
        cluster.assertReadable(elements.subList(1, 3));
    }

    @Test
    void salvagedCopyWithoutAnOriginalIsErased() {
        Upload<Integer> first = uploadBody();
        Upload<Integer> second = uploadBody();
        cluster.runCall(_ -> CompletableFuture.allOf(first.commit(List.of("a"), 0), second.commit(List.of("b"), 1)));
        List<Element> elements = cluster.awaitElements("b", 1);
        cluster.machines.listMachines().forEach(SimulatedMachine::kill);
        listHolderIds(0)
                .forEach(nodeId ->
                        cluster.machines.getMachine(nodeId).getDisk().flipBit(SEGMENT_PATH, BODY_SIZE_BYTES / 2));
        cluster.machines.startNodes();
        cluster.awaitReady();
        cluster.simulation.advanceTime(Duration.ofSeconds(15));
        cluster.assertReadable(elements);

        Duration erasurePeriod = Duration.ofMinutes(1);
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(erasurePeriod));
        cluster.releaseElements("b", elements);
        cluster.simulation.advanceTime(erasurePeriod);

        assertThat(listHolderIds(1)).isEmpty();
    }

    private Upload<Integer> uploadBody() {
        return cluster.uploadBody(0, cluster.machines.getNode(0).getSource().openSession(), BODY_SIZE_BYTES);
    }

    private List<Integer> listHolderIds(int requestId) {
        return cluster.machines.listMachines().stream()
                .map(SimulatedMachine::getNodeId)
                .filter(nodeId -> cluster.hasBodyBytes(nodeId, requestId))
                .toList();
    }
}

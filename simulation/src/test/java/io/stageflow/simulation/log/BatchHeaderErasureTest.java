package io.stageflow.simulation.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.log.ReferenceStage.Element;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchHeaderErasureTest {
    @Test
    @ExpectedFailure(issue = "KB47", message = "logs with the id of the erased message")
    void erasureLeavesNoMessageId() {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.machines.listMachines().forEach(machine -> machine.setErasurePeriod(Duration.ofMinutes(1)));
        cluster.sendRequests(0, List.of("a"), 1, 1000);
        List<Element> elements = cluster.awaitElements("a", 1);
        cluster.releaseElements("a", elements);
        cluster.simulation.advanceTime(Duration.ofMinutes(1));

        assertThat(List.of(0, 1, 2)).noneMatch(nodeId -> cluster.hasBodyBytes(nodeId, 0));
        String location = new String(elements.getFirst().reference().encoded(), ISO_8859_1);
        assertThat(cluster.machines.listMachines())
                .as("logs with the id of the erased message")
                .noneMatch(machine -> new String(machine.getDisk().readFiles("log"), ISO_8859_1).contains(location));
    }
}

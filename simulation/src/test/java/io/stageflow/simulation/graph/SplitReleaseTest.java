package io.stageflow.simulation.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.DeferredStage;
import io.stageflow.core.graph.GraphBuilder;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.simulation.GraphSimulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A split repeats the deferred stages for the moved keys, whose earlier bodies may have been reclaimed. */
class SplitReleaseTest {
    private final Set<String> acceptedItems = new HashSet<>();
    private final Set<String> exportedItems = new HashSet<>();
    private final Set<String> fallbacksBeforeExport = new HashSet<>();
    private final Set<String> fallbacksAfterExport = new HashSet<>();
    private boolean isExportFailing;

    @Test
    void exportsEachOutputWithItsBodyBeforeAnyFallback() {
        GraphSimulation<String> cluster = new GraphSimulation<>(2, 3, _ -> {
            GraphBuilder builder = new GraphBuilder();
            var source = builder.addSource("source", Codec.TEXT);
            var branches = source.branch(item -> item.hashCode() % 3 == 0);
            branches.others()
                    .merge(branches.matching().keyBy(item -> "computed-" + item))
                    .addKeyedStage("end", new RecordingStage("end"));
            return builder.build(source).addDeferredStage("export", new ExportStage());
        });
        int rootCount = countPartitions(cluster);
        scheduleRequests(cluster, "reclaimed", Duration.ofSeconds(1));
        cluster.getSimulation().advanceTime(Duration.ofSeconds(90));
        isExportFailing = true;
        scheduleRequests(cluster, "held", Duration.ofSeconds(1));
        cluster.getSimulation().advanceTime(Duration.ofSeconds(2));

        cluster.getMachines()
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setMinPartitionsPerNode(5));
        cluster.getSimulation().runUntil(() -> countPartitions(cluster) > rootCount, Duration.ofMinutes(1));
        cluster.getSimulation().advanceTime(Duration.ofSeconds(90));
        isExportFailing = false;
        scheduleRequests(cluster, "concurrent", Duration.ofSeconds(30));
        cluster.runFaults(Duration.ofSeconds(30), /* faultCount= */ 6);
        cluster.waitUntilIdle();

        assertThat(fallbacksBeforeExport).isEmpty();
        assertThat(exportedItems).containsAll(acceptedItems).hasSizeGreaterThan(200);
        assertThat(fallbacksAfterExport)
                .as("repeated outputs with a reclaimed body")
                .isNotEmpty();
    }

    private static int countPartitions(GraphSimulation<String> cluster) {
        return cluster.getMachines().getNode(0).getMembership().getMap().getPartitionCount();
    }

    private void scheduleRequests(GraphSimulation<String> cluster, String prefix, Duration duration) {
        for (int index = 0; index < 100; index++) {
            String item = prefix + index;
            cluster.scheduleClient(duration, runtime -> {
                if (runtime.getSource().openSession().admitRequest(10, 1)
                        instanceof Admission.Admitted<String> admitted) {
                    var _ = admitted.upload().writeBody(ByteBuffer.allocate(10));
                    var _ = admitted.upload().commit(List.of(item), item).thenRun(() -> acceptedItems.add(item));
                }
            });
        }
    }

    private final class ExportStage implements DeferredStage {
        @Override
        public byte[] processOutput(KeyedOutput output, Body body) throws IOException {
            if (isExportFailing) {
                throw new IOException("the export's target is down");
            }
            exportedItems.add(parseItem(output));
            return new byte[0];
        }

        @Override
        public byte[] createFallback(KeyedOutput output) {
            String item = parseItem(output);
            (exportedItems.contains(item) ? fallbacksAfterExport : fallbacksBeforeExport).add(item);
            return new byte[0];
        }

        private static String parseItem(KeyedOutput output) {
            String path = new String(output.value(), StandardCharsets.UTF_8);
            return path.substring(0, path.indexOf(' '));
        }
    }
}

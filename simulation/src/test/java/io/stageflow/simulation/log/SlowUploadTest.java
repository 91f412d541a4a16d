package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SlowUploadTest {
    private static final String SPOOL_PATH = "uploads/spool";
    private static final int PREFIX_BYTES = 100_000;

    private final LogCluster cluster = new LogCluster(1, 3);
    private final SimulatedDisk disk = cluster.machines.getMachine(0).getDisk();
    private final List<Upload<Integer>> uploads = new ArrayList<>();

    /** The body of the upload with index {@code n} starts at offset {@code n}. */
    private final byte[] content = new byte[1 << 20];

    @Test
    void thousandStalledUploadsDelayNoOtherBodyAndResumeIntact() throws IOException {
        startStalledUploads(1000);
        double spooledBytes = cluster.machines.sumMetric("source_spooled_bytes");
        long startNanos = cluster.simulation.getNanoTime();
        cluster.sendRequests(0, List.of("fast"), 1, 2_000_000);
        assertThat(Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos))
                .isLessThan(Duration.ofSeconds(1));
        cluster.assertReadable(cluster.awaitElements("fast", 1));
        assertThat(cluster.machines.sumMetric("source_spooled_bytes") - spooledBytes)
                .as("only the stalled buffers that the fast upload displaced")
                .isLessThan(1_000_000);

        int[] bodySizes = {PREFIX_BYTES, 200_000, 256 << 10, (256 << 10) + 1, 900_000};
        for (int index = 0; index < bodySizes.length; index++) {
            cluster.simulation.awaitResult(finishUpload(index, bodySizes[index]));
        }
        assertThat(cluster.awaitElements("slow", bodySizes.length))
                .allMatch(element -> ByteBuffer.wrap(cluster.runCall(node -> LogCluster.readBody(node, element)))
                        .equals(ByteBuffer.wrap(content, element.requestId(), bodySizes[element.requestId()])));

        uploads.forEach(Upload::abort);
        cluster.waitUntil(() -> cluster.machines.sumMetric("source_memory_bytes") == 0);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        assertThat(disk.openFile(SPOOL_PATH).getSizeBytes()).isZero();
    }

    @Test
    void damagedSpoolFailsOnlyItsUploadAndRestartDeletesIt() {
        startStalledUploads(200);
        disk.flipBit(SPOOL_PATH, 10);
        assertThat(cluster.findFailure(_ -> finishUpload(0, 300_000))).isPresent();
        assertThat(cluster.findFailure(_ -> finishUpload(1, 300_000))).isEmpty();
        assertThat(cluster.awaitElements("slow", 1)).singleElement().matches(element -> element.requestId() == 1);

        cluster.machines.getMachine(0).kill();
        cluster.machines.getMachine(0).start();
        cluster.awaitReady();
        assertThat(disk.listPaths()).doesNotContain(SPOOL_PATH);
    }

    @Test
    void erasesAnEndedUploadFromASpoolThatOthersStillUse() throws IOException {
        startStalledUploads(200);
        ByteBuffer firstSlot = ByteBuffer.allocate(PREFIX_BYTES);
        disk.openFile(SPOOL_PATH).read(0, firstSlot);
        assertThat(firstSlot.array()).isEqualTo(Arrays.copyOf(content, PREFIX_BYTES));

        uploads.getFirst().abort();
        cluster.simulation.advanceTime(Duration.ofSeconds(1));

        disk.openFile(SPOOL_PATH).read(0, firstSlot.clear());
        assertThat(firstSlot.array()).isEqualTo(new byte[PREFIX_BYTES]);
    }

    private void startStalledUploads(int uploadCount) {
        cluster.simulation.getRandom().nextBytes(content);
        long capacityBytes = MemoryShare.SOURCE_BODIES.getBytes(
                cluster.machines.getMachine(0).getProcess());
        while (uploads.size() < uploadCount) {
            ByteBuffer prefix = ByteBuffer.wrap(content, uploads.size(), PREFIX_BYTES);
            cluster.waitUntil(
                    () -> cluster.machines.getNode(0).getSource().openSession().admitRequest(content.length, 1)
                                    instanceof Admission.Admitted<Integer>(Upload<Integer> upload)
                            && uploads.add(upload));
            cluster.runCall(_ -> uploads.getLast().writeBody(prefix));
            assertThat(cluster.machines.sumMetric("source_memory_bytes")).isLessThan((double) capacityBytes);
        }
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
    }

    private CompletableFuture<String> finishUpload(int index, int bodySizeBytes) {
        Upload<Integer> upload = uploads.get(index);
        return cluster.startCall(
                0,
                _ -> upload.writeBody(ByteBuffer.wrap(content, index + PREFIX_BYTES, bodySizeBytes - PREFIX_BYTES))
                        .thenCompose(_ -> upload.commit(List.of("slow"), index)));
    }
}

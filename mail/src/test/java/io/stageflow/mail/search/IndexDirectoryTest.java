package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.DeferredBatch;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.util.SequenceSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexDirectoryTest {
    private static final int FILE_SIZE_BYTES = 16 << 20;

    @Test
    void checksumVerificationDoesNotLeaveTheFileResident(@TempDir Path path) throws IOException {
        IndexStage stage = new IndexStage(path, 8 << 20);
        try (DeferredStore store = stage.openStore()) {
            DeferredBatch batch = stage.startBatch(0);
            SplittableRandom random = new SplittableRandom(1);
            for (long sequence = 1; sequence <= 16; sequence++) {
                StringBuilder words = new StringBuilder("\r\n");
                while (words.length() < FILE_SIZE_BYTES / 16) {
                    words.append(random.nextLong(1L << 50))
                            .append(random.nextLong(1L << 50))
                            .append(' ');
                }
                batch.addOutput(
                        SearchFixture.createOutput(sequence, "user0", new byte[0]),
                        Body.wrap(words.toString().getBytes(UTF_8)));
            }
            store.addResults(0, new SequenceSet.Range(1, 17), batch.finishBatch());
            store.commit();
        }
        assertThat(Files.size(path.resolve("_0.pst"))).isGreaterThan(FILE_SIZE_BYTES);
        try (DeferredStore _ = stage.openStore()) {

            String residentLine = Files.readAllLines(Path.of("/proc/self/smaps")).stream()
                    .dropWhile(line -> !line.contains(path.getFileName() + "/_0.pst"))
                    .filter(line -> line.startsWith("Rss:"))
                    .findFirst()
                    .orElseThrow();
            assertThat(Long.parseLong(residentLine.replaceAll("\\D", "")) << 10).isLessThan(FILE_SIZE_BYTES / 4);
        }
    }
}

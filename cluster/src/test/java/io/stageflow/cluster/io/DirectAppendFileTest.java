package io.stageflow.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectAppendFileTest {
    @Test
    void directAndCachedAppendsInAnyOrderLeaveOnlyZerosUntilTheClose(@TempDir Path directory) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        try (DiskFile file = new FileDisk(directory).openAppendFile("log/a", random::nextBoolean)) {
            for (int index = 0; index < 60; index++) {
                byte[] bytes = new byte[index == 30 ? 2_500_000 : index % 7 == 0 ? 4096 : random.nextInt(1, 20_000)];
                random.nextBytes(bytes);
                int splitIndex = random.nextInt(bytes.length);
                file.write(
                        expected.size(),
                        List.of(
                                ByteBuffer.wrap(bytes, 0, splitIndex),
                                ByteBuffer.wrap(bytes, splitIndex, bytes.length - splitIndex)));
                file.sync();
                expected.writeBytes(bytes);

                byte[] actual = Files.readAllBytes(directory.resolve("log/a"));
                assertThat(actual.length - expected.size()).isBetween(0, DirectAppendFile.BLOCK_BYTES - 1);
                assertThat(Arrays.mismatch(actual, Arrays.copyOf(expected.toByteArray(), actual.length)))
                        .isEqualTo(-1);
            }
        }
        assertThat(Arrays.mismatch(Files.readAllBytes(directory.resolve("log/a")), expected.toByteArray()))
                .isEqualTo(-1);
    }
}

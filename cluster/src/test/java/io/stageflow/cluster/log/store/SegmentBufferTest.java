package io.stageflow.cluster.log.store;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Compression;
import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.io.FileDisk;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.log.StreamId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentBufferTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void onlyRecordsWithoutLeadingTextContinueAnAttachment() {
        assertThat(RecordCodec.continuesAttachment(createRecord(""))).isTrue();
        assertThat(RecordCodec.continuesAttachment(createRecord("Subject: a\r\n\r\n")))
                .isFalse();
        assertThat(RecordCodec.continuesAttachment(createBytes(100_000))).isFalse();
    }

    @Test
    void fileHasTheBytesOfCachedAndUncachedRecordsInOrder(@TempDir Path directory) throws IOException {
        SegmentBuffer buffer = new SegmentBuffer();
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        try (DiskFile file = new FileDisk(directory).openFile("segment")) {
            for (int recordCount : new int[] {1, 2, 80, 1, 5, 1, 3}) {
                long fileOffset = expected.size();
                buffer.clear();
                for (int index = 0; index < recordCount; index++) {
                    byte[] record = random.nextInt(5) == 0 ? createBytes(random.nextInt(9_000)) : createRecord("");
                    buffer.putRecord(record);
                    expected.write(record);
                }

                buffer.writeDurably(file, fileOffset);

                assertThat(Arrays.mismatch(Files.readAllBytes(directory.resolve("segment")), expected.toByteArray()))
                        .isNegative();
            }
        }
    }

    private byte[] createRecord(String leadingText) {
        String text =
                leadingText + Base64.getMimeEncoder().encodeToString(createBytes(random.nextInt(100_000, 190_000)));
        return RecordCodec.encodeRecord(
                new MessageId(new StreamId(0, 1), 1),
                new RecordContent(0, List.of(), null, List.of(), text.getBytes(US_ASCII)),
                Compression.ZSTD);
    }

    private byte[] createBytes(int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        random.nextBytes(bytes);
        return bytes;
    }
}

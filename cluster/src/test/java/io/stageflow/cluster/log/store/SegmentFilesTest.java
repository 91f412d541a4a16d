package io.stageflow.cluster.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.FileDisk;
import io.stageflow.cluster.log.proto.SegmentEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentFilesTest {
    @Test
    void groupThatNeedsSeveralSyncsHasEachRecordAtItsPosition(@TempDir Path directory) throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        List<byte[]> records =
                Stream.of(3_000_001, 0, 6_000_003, 17).map(byte[]::new).toList();
        records.forEach(random::nextBytes);
        SegmentFiles segments = new SegmentFiles(new FileDisk(directory), random::nextBoolean, () -> {});
        List<Long> positions = new ArrayList<>();

        long endPosition = segments.appendEntries(
                records.stream()
                        .map(record -> new SegmentFiles.Entry(SegmentEntry.getDefaultInstance(), List.of(record)))
                        .toList(),
                (_, position) -> positions.add(position));
        segments.closeSegment(endPosition >>> 32);

        byte[] segment = Files.readAllBytes(directory.resolve(SegmentFiles.formatPath(endPosition >>> 32)));
        assertThat(segment.length).isEqualTo((int) endPosition);
        for (int index = 0; index < records.size(); index++) {
            byte[] expected = records.get(index);
            int offset = positions.get(index).intValue();
            assertThat(Arrays.mismatch(Arrays.copyOfRange(segment, offset, offset + expected.length), expected))
                    .isEqualTo(-1);
        }
    }
}
